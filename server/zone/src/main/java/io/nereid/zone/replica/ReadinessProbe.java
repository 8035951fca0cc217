package io.nereid.zone.replica;

import io.nereid.runtime.EventLoop;
import io.nereid.runtime.metrics.HealthCheck;
import io.nereid.zone.ZoneLimits;
import io.nereid.zone.leader.Leader;
import io.nereid.zone.leader.RouteMonitor;
import io.nereid.zone.leader.ZoneContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Rates, every second, how well this replica could lead. A leader hands over to a follower with a
 * higher rating. First counts the number of zones whose key it holds, and two of whose watchtowers
 * it reaches besides the ledger. Its routes to gateways and other leaders break a tie.
 */
public final class ReadinessProbe {
  /**
   * A follower reports its lowest recent score, since after a heal the leader may reconnect later.
   */
  private static final int ROUTE_SAMPLE_COUNT = 4;

  private static final int ROUTE_SCORE_BITS = 20;

  private final GroupContext group;
  private final RouteMonitor routes;
  private final EventLoop loop;
  private final Supplier<GroupReplica> currentReplica;
  private final Map<Integer, ZoneProbe> probesByZone = new HashMap<>();
  private final long ledgerTimeoutNanos;
  private final Deque<Integer> followerRouteScores = new ArrayDeque<>();
  private long lastHeadNanos;

  private ReadinessProbe(GroupContext group, Supplier<GroupReplica> currentReplica) {
    this.group = group;
    this.routes = group.getFirstContext().routes();
    this.loop = group.env().loop();
    this.currentReplica = currentReplica;
    ledgerTimeoutNanos =
        ZoneLimits.READINESS_PERIOD
            .plusMillis(2L * group.genesis().blockIntervalMillis())
            .toNanos();
    // The ledger counts as unreachable until its first head.
    lastHeadNanos = loop.nanoTime() - ledgerTimeoutNanos;
    listProbes();
  }

  private List<ZoneProbe> listProbes() {
    return group.listServedZones().stream()
        .map(
            zone ->
                probesByZone.computeIfAbsent(
                    zone, _ -> new ZoneProbe(group.contexts().getContext(zone))))
        .toList();
  }

  public static void start(GroupContext group, Supplier<GroupReplica> currentReplica) {
    ReadinessProbe probe = new ReadinessProbe(group, currentReplica);
    group.ledger().followHead(_ -> probe.lastHeadNanos = probe.loop.nanoTime());
    probe.routes.startHeartbeats(() -> probe.isLeader(currentReplica.get()));
    probe.loop.scheduleRepeating(ZoneLimits.READINESS_PERIOD, probe::queryWatchtowers);
  }

  private void queryWatchtowers() {
    GroupReplica replica = currentReplica.get();
    List<ZoneProbe> probes = listProbes();
    int[] remainingCount = {probes.size()};
    for (ZoneProbe probe : probes) {
      probe.queryWatchtowers(
          () -> {
            if (--remainingCount[0] == 0 && replica.getLog().isCaughtUp()) {
              replica.getLog().reportReadiness(computeReadiness(replica));
            }
          });
    }
  }

  private boolean isLeader(GroupReplica replica) {
    return group.env().network().getLocalNode().equals(replica.getLog().getLeader());
  }

  private int computeReadiness(GroupReplica replica) {
    int zoneCount = countReadyZones(replica);
    followerRouteScores.add(scoreRoutes(false));
    if (followerRouteScores.size() > ROUTE_SAMPLE_COUNT) {
      followerRouteScores.remove();
    }
    int routeScore = isLeader(replica) ? scoreRoutes(true) : Collections.min(followerRouteScores);
    return zoneCount == 0 ? 0 : zoneCount << ROUTE_SCORE_BITS | routeScore;
  }

  /** A payment needs a route to its gateway and one to its other group, so the counts multiply. */
  private int scoreRoutes(boolean isLeader) {
    Duration timeout = isLeader ? ZoneLimits.LEADER_ROUTE_TIMEOUT : ZoneLimits.ROUTE_TIMEOUT;
    int gatewayCount = group.getFirstContext().clients().countHeardGateways(timeout);
    int score = (1 + gatewayCount) * (1 + routes.countReachableLeaders(timeout, isLeader));
    return Math.min(score, (1 << ROUTE_SCORE_BITS) - 1);
  }

  private int countReadyZones(GroupReplica replica) {
    long graceNanos = isLeader(replica) ? ZoneLimits.RESIGN_TIMEOUT_NANOS : 0;
    // A conflict in one zone's chain does not disqualify this replica from leading the others.
    boolean isDisqualified =
        replica.getLog().isDivergent()
            || group.env().metrics().getHealthChecks().listFailures().stream()
                .anyMatch(
                    it ->
                        it.disqualifying() && !it.check().equals(HealthCheck.DIVERGED.getLabel()));
    return isDisqualified || loop.nanoTime() - lastHeadNanos >= ledgerTimeoutNanos + graceNanos
        ? 0
        : (int) listProbes().stream().filter(probe -> probe.isReady(graceNanos)).count();
  }

  private final class ZoneProbe {
    private final ZoneContext context;
    private boolean hasQuorum;
    private long lastQuorumNanos = loop.nanoTime();
    private long releasedHeight;

    ZoneProbe(ZoneContext context) {
      this.context = context;
    }

    void queryWatchtowers(Runnable onDone) {
      Replica replica = getReplica();
      if (replica.getMachine() == null || !replica.getLog().isCaughtUp()) {
        recordResult(true);
        onDone.run();
        return;
      }
      context
          .watchtowers()
          .queryRecoveredHeads(
              context.getZone(),
              replica.getGeneration(),
              heads -> {
                recordResult(heads != null);
                onDone.run();
              });
    }

    boolean isReady(long graceNanos) {
      Replica replica = getReplica();
      return replica.hasCurrentKey()
          && !replica.hasChainConflict()
          && (hasQuorum || loop.nanoTime() - lastQuorumNanos < graceNanos);
    }

    private void recordResult(boolean isAnswered) {
      // An overloaded leader's query can time out while its blocks are still released.
      Leader leader = getReplica().getLeader();
      long priorHeight = releasedHeight;
      releasedHeight = leader == null ? priorHeight : leader.getReleasedHeight();
      hasQuorum = isAnswered || releasedHeight > priorHeight;
      if (hasQuorum) {
        lastQuorumNanos = loop.nanoTime();
      }
    }

    private Replica getReplica() {
      return currentReplica.get().getZone(context.getZone());
    }
  }
}
