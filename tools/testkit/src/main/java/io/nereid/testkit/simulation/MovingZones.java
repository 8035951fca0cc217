package io.nereid.testkit.simulation;

import io.nereid.harness.SimulatedMoves;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves zones between groups, one after another, for as long as the faults last. It posts each
 * revision to only some nodes and does not wait for the others, like a command that is killed.
 */
final class MovingZones {
  private static final Duration POLL_PERIOD = Duration.ofMillis(100);
  private static final Duration MAX_STEP_GAP = Duration.ofMillis(600);

  private final RunContext context;
  private final SimulatedMoves moves;

  /** The zone whose new group runs from the start, and takes it in the first move. */
  private @Nullable Integer stagedZone;

  private BooleanSupplier isEnded = () -> true;
  private boolean isRepublishing;

  /** Must precede the other parts of the run, which list the hosts. */
  MovingZones(RunContext context, SimulatedMoves moves) {
    this.context = context;
    this.moves = moves;
    if (getTopology().listGroups().size() == 1 || context.getSimulation().getSeed() % 2 != 0) {
      int zone = context.drawElement(listMovableZones());
      stagedZone = zone;
      moves.stageGroup(zone);
    }
  }

  /** An incident's script holds one group's replicas, and a move needs the newest rules. */
  static boolean isPossible(Scenario scenario) {
    return scenario.cluster().zoneCount() > 1
        && scenario.cluster().groupSize() > 1
        && !scenario.hasUpgrade()
        && scenario.incidents().stream().allMatch(Scenario.Incident.NONE::equals);
  }

  void start(BooleanSupplier isHealed) {
    isEnded = isHealed;
    scheduleStep(this::announceMove);
  }

  boolean isActive() {
    return getTopology().move() != null;
  }

  private void announceMove() {
    List<Integer> movable = listMovableZones();
    if (isEnded.getAsBoolean() || movable.isEmpty()) {
      return;
    }
    int zone = stagedZone != null ? stagedZone : context.drawElement(movable);
    int target =
        stagedZone != null
            ? zone
            : context
                .drawElement(
                    getTopology().listGroups().stream().filter(it -> !it.contains(zone)).toList())
                .getFirst();
    stagedZone = null;
    context.traceEvent("zone " + zone + " starts to move to the group " + target);
    moves.announceMove(zone, target, 0);
    publishRevision();
    scheduleStep(
        () -> {
          moves.startMove();
          publishRevision();
          awaitArrival(target == zone ? "move.to_new_group" : "move.to_other_group");
        });
  }

  private void awaitArrival(String counter) {
    var _ =
        moves
            .checkArrival()
            .thenAccept(
                hasArrived ->
                    context.schedule(
                        POLL_PERIOD,
                        () -> {
                          if (hasArrived) {
                            finishMove(counter);
                          } else {
                            awaitArrival(counter);
                          }
                        }));
  }

  private void finishMove(String counter) {
    context.traceEvent("the move has finished");
    context.coverage().increment(counter);
    moves.finishMove();
    publishRevision();
    scheduleStep(this::announceMove);
  }

  /** Repeats until one node that the others know has taken it. */
  private void publishRevision() {
    List<NodeId> peers =
        getTopology().listPeerNames().stream()
            .filter(it -> it.role() != NodeId.Role.GATEWAY)
            .toList();
    for (NodeId peer : peers) {
      if (context.getRandom().nextInt(4) > 0) {
        var _ = moves.publishTo(peer);
      }
    }
    NodeId watchtower = context.drawElement(getTopology().listNames(NodeId.Role.WATCHTOWER));
    var _ =
        moves
            .publishTo(watchtower)
            .thenAccept(
                isTaken -> {
                  // Its disk may be lost before a peer has the revision.
                  if (!isTaken || !isEnded.getAsBoolean()) {
                    scheduleRepublication();
                  }
                });
  }

  private void scheduleRepublication() {
    if (!isRepublishing) {
      isRepublishing = true;
      context.schedule(
          Duration.ofSeconds(1),
          () -> {
            isRepublishing = false;
            publishRevision();
          });
    }
  }

  private void scheduleStep(Runnable step) {
    context.schedule(context.drawDuration(MAX_STEP_GAP), step);
  }

  private List<Integer> listMovableZones() {
    return getTopology().listGroups().stream().flatMap(group -> group.stream().skip(1)).toList();
  }

  private Topology getTopology() {
    return context.cluster().getTopology();
  }
}
