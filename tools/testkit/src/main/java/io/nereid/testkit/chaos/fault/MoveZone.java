package io.nereid.testkit.chaos.fault;

import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.FreePorts;
import io.nereid.cluster.LocalCluster;
import io.nereid.cluster.StatusClient;
import io.nereid.cluster.operator.MoveChecks;
import io.nereid.cluster.operator.MovePlan;
import io.nereid.cluster.operator.ZoneMover;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.Scenario;
import io.nereid.testkit.chaos.ScenarioFailure;
import io.nereid.testkit.chaos.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves one zone back and forth between two groups under load, and at last into a new one. Each
 * move but the first has one kill: of the command after one of its steps, or of a node in one
 * phase.
 */
public final class MoveZone implements Scenario {

  private static final long MAX_STALL_MILLIS = 1_000;
  private static final Duration REQUEST_TIMEOUT = Duration.ofMillis(200);

  /** The phases of the logs. A poll can miss one, so the kill follows that phase or a later one. */
  private static final List<String> PHASES =
      List.of("copying", "handing_over", "handed_over", "adopted");

  private enum Victim {
    SOURCE_LEADER,
    TARGET_LEADER,
    WATCHTOWER,
    GATEWAY
  }

  /** Ends the command, whose only state is in its files. */
  private static final class CommandKilledException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  @Override
  public ClusterOptions configureCluster(ClusterOptions options, Path directory) {

    return ServerFaults.addProcesses(options, 3, 2);
  }

  @Override
  public void run(ChaosRun run) {
    run.waitUntilChecksPass();
    run.waitUntilHealthy();
    List<List<Integer>> groups = getTopology(run).listGroups();
    List<Integer> home = Collections.max(groups, Comparator.comparingInt(List::size));
    if (home.size() == 1) {
      throw new ScenarioFailure("the groups are " + groups + ", expected more zones than servers");
    }
    int zone = home.getLast();
    List<Integer> targets =
        List.of(groups.get((groups.indexOf(home) + 1) % groups.size()).getFirst(), home.getFirst());
    Supplier<MovePlan> planNext =
        () ->
            MovePlan.toGroup(
                getTopology(run),
                zone,
                targets.get(getTopology(run).getGroup(zone).contains(targets.getFirst()) ? 1 : 0));

    measureStall(run, "stall_ms", () -> runCommand(run, planNext.get(), _ -> {}));
    for (ZoneMover.Step step : ZoneMover.Step.values()) {
      measureStall(
          run, "stall_after_command_kill_ms", () -> killCommand(run, planNext.get(), step));
    }
    // Four moves cover each phase and each victim once, and sixteen every pair.
    int offset = run.getRandom().nextInt(Victim.values().length);
    for (int round = 0; round < PHASES.size() || !run.isDurationElapsed(); round++) {
      String phase = PHASES.get(round % PHASES.size());
      Victim victim =
          Victim.values()[(offset + round + round / PHASES.size()) % Victim.values().length];
      killNode(run, planNext.get(), phase, victim);
    }
    MovePlan last = MovePlan.toNewGroup(getTopology(run), zone, List.of(), FreePorts.findRange(6));
    measureStall(run, "stall_ms", () -> runCommand(run, last, _ -> {}));
    run.waitUntilChecksPass();
    LedgerHead head =
        run.getClients().call(network -> network.getLedger().getHead(Waits.RECOVERY_TIMEOUT));
    run.require(
        head.getZone(zone).getGeneration() == 0 && !head.getZone(zone).isKeyRetired(),
        "KeepsKey",
        "zone " + zone + " has the keys " + head.getZone(zone).keys());
  }

  @Override
  public void checkResult(ChaosRun run) {
    run.requireNoMisses();
  }

  private static void killCommand(ChaosRun run, MovePlan plan, ZoneMover.Step lastStep) {
    try (var _ = run.beginReplicaFault("kill-command", lastStep)) {
      runCommand(
          run,
          plan,
          step -> {
            if (step == lastStep) {
              throw new CommandKilledException();
            }
          });
      throw new ScenarioFailure("the move did not reach the step " + lastStep);
    } catch (CommandKilledException e) {
      // The nodes go on with whatever they have learned.
      Waits.sleep(Duration.ofSeconds(1));
    }
    runCommand(run, null, _ -> {});
  }

  private static void killNode(ChaosRun run, MovePlan plan, String phase, Victim victim) {
    LocalCluster cluster = run.getCluster();
    Topology topology = getTopology(run);
    NodeId node =
        switch (victim) {
          case SOURCE_LEADER -> cluster.waitForLeader(topology.getGroup(plan.zone()).getFirst());
          case TARGET_LEADER -> cluster.waitForLeader(plan.targetGroup());
          case WATCHTOWER ->
              topology
                  .getWatchtowers(plan.zone())
                  .get(run.getRandom().nextInt(Topology.WATCHTOWERS_PER_ZONE));
          case GATEWAY -> NodeId.ofGateway(run.getRandom().nextInt(2));
        };
    try (var _ = run.beginFault("kill-in-move", victim + " " + node + " in " + phase)) {
      measureStall(
          run,
          "stall_after_node_kill_ms",
          () -> {
            CompletableFuture<?> kill =
                CompletableFuture.runAsync(
                    () -> {
                      waitForPhase(run, topology, plan, phase);
                      cluster.kill(node);
                    },
                    task -> Thread.ofPlatform().daemon().name("move-zone-kill").start(task));
            runCommand(
                run,
                plan,
                step -> {
                  if (step == ZoneMover.Step.ARRIVED) {
                    kill.join();
                  }
                });
          });
      cluster.start(node);
    }
    run.waitUntilChecksPass();
  }

  private static void waitForPhase(ChaosRun run, Topology topology, MovePlan plan, String phase) {
    long priorRevision = run.getCluster().getClientConfig().getRevision();
    boolean isOfSource = phase.startsWith("hand");
    int group = isOfSource ? topology.getGroup(plan.zone()).getFirst() : plan.targetGroup();
    try (StatusClient client =
        new StatusClient(run.getCluster().getClientConfig(), REQUEST_TIMEOUT)) {
      MoveChecks checks = new MoveChecks(client);
      long startNanos = System.nanoTime();
      while (checks.fetchStatuses(topology, group, plan.zone(), 0).values().stream()
          .noneMatch(
              it ->
                  it.number() > priorRevision
                      && PHASES.indexOf(String.valueOf(it.phase())) >= PHASES.indexOf(phase))) {
        if (Waits.measureMillis(startNanos) > Waits.RECOVERY_TIMEOUT.toMillis()) {
          throw new ScenarioFailure("the move did not reach the phase " + phase);
        }
        Waits.sleep(Duration.ofMillis(5));
      }
    }
  }

  /** Continues the unfinished move if {@code plan} is null. */
  private static void runCommand(
      ChaosRun run, @Nullable MovePlan plan, Consumer<ZoneMover.Step> onStep) {
    ZoneMover.Listener listener =
        new ZoneMover.Listener() {
          @Override
          public void onProgress(String text) {
            run.printProgress(text);
          }

          @Override
          public void onStep(ZoneMover.Step step) {
            onStep.accept(step);
          }
        };
    try (ZoneMover mover =
        new ZoneMover(run.getCluster().getDeployment(), Waits.RECOVERY_TIMEOUT, listener)) {
      MovePlan chosen =
          plan != null
              ? plan
              : mover
                  .findUnfinished()
                  .orElseThrow(() -> new ScenarioFailure("the killed command left no move"));
      try (var _ = run.beginReplicaFault("move-zone", chosen.describe())) {
        mover.moveZone(chosen);
      }
    }
    run.getCluster().reloadTopology();
  }

  /** The longest latency of any payment bounds the stall of every zone. */
  private static void measureStall(ChaosRun run, String measurement, Runnable move) {
    run.getPayments().startWatch();
    long startNanos = System.nanoTime();
    move.run();
    run.recordMeasurement("move_ms", Waits.measureMillis(startNanos));
    long endNanos = System.nanoTime();
    for (int zone = 0; zone < run.getOptions().zoneCount(); zone++) {
      run.waitForPayment(endNanos, zone, zone);
      run.waitForPayment(endNanos, zone, (zone + 1) % run.getOptions().zoneCount());
    }
    // A payment that the move has delayed must finish in this window.
    Waits.waitUntil(
        "every payment of the move has a result",
        () -> !run.getPayments().hasOpenPaymentBefore(endNanos));
    long stallMillis = run.getPayments().getMaxWatchedMillis();
    run.printProgress("The slowest payment took " + stallMillis + " ms");
    run.recordMeasurement(measurement, stallMillis);
    run.requireTiming(
        stallMillis <= MAX_STALL_MILLIS,
        "MoveStall",
        "a payment took %d ms, expected at most %d".formatted(stallMillis, MAX_STALL_MILLIS));
  }

  private static Topology getTopology(ChaosRun run) {
    return run.getCluster().getClientConfig().topology();
  }
}
