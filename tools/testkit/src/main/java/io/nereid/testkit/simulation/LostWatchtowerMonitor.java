package io.nereid.testkit.simulation;

import io.nereid.client.rpc.Futures;
import io.nereid.cluster.operator.ZoneOperator;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.SimulatedMetrics;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The operator's answer when one watchtower of a zone is lost, a second has restarted, and no node
 * can tell that from rolled-back disks: the zone is sealed, or two of its replicas have restarted
 * too since its last block. Otherwise the operator does nothing, and a stall is a violation.
 */
final class LostWatchtowerMonitor {
  private static final Duration PERIOD = Duration.ofMillis(100);
  private static final Duration TIMEOUT = Duration.ofSeconds(6);
  private static final int MAX_STALLED_PERIODS = 10;

  private final RunContext context;
  private final DiskLosses disks;
  private final int zone;
  private final ZoneOperator operator;

  /** By replica process, the height at which it was first seen caught up. */
  private final Map<SimulatedMetrics, Long> caughtUpHeights = new HashMap<>();

  private final int firstGroup;
  private boolean hasMoved;
  private int stalledPeriods;

  LostWatchtowerMonitor(RunContext context, DiskLosses disks, int zone) {
    this.context = context;
    this.disks = disks;
    this.zone = zone;
    this.firstGroup = getGroup();
    this.operator =
        new ZoneOperator(
            context.createClient(context.cluster().getClientHost()),
            context.cluster().getOperatorKey(),
            zone,
            context::traceEvent);
  }

  void start() {
    context.schedule(PERIOD, this::sampleZone);
  }

  private int getGroup() {
    return context.cluster().getTopology().getGroup(zone).getFirst();
  }

  private void sampleZone() {
    hasMoved |= getGroup() != firstGroup;
    NodeId lost = disks.findLostWatchtower(zone).orElse(null);
    long continuousCount =
        context.cluster().listReplicas(zone).stream().filter(this::sampleContinuity).count();
    boolean needsOperator = lost != null && (continuousCount < 2 || isSealed()) && isStalled();
    stalledPeriods = needsOperator ? stalledPeriods + 1 : 0;
    if (lost == null || stalledPeriods < MAX_STALLED_PERIODS) {
      start();
    } else if (isSealed() && context.getRandom().nextBoolean()) {
      declareLost(lost);
    } else {
      disks.replaceWatchtower();
    }
  }

  private boolean isStalled() {
    var replicas = context.cluster().listReplicas(zone);
    return (isSealed() || replicas.stream().anyMatch(Host::isRunning))
        && replicas.stream().noneMatch(this::isServing)
        && context.cluster().listWatchtowers(zone).stream()
            .anyMatch(it -> context.isGaugeSet(it, "nereid_watchtower_recovering", zone));
  }

  private boolean isServing(Host replica) {
    return readGauge(replica, "nereid_zone_serving") == 1;
  }

  /** Returns whether {@code replica} has applied a new block since its process caught up. */
  private boolean sampleContinuity(Host replica) {
    if (!replica.isRunning()) {
      return false;
    } else if (readGauge(replica, "nereid_zone_caught_up") == 0) {
      caughtUpHeights.remove(replica.getMetrics());
      return false;
    }
    long height = readGauge(replica, "nereid_zone_height");
    return height > caughtUpHeights.computeIfAbsent(replica.getMetrics(), _ -> height);
  }

  /**
   * A missing gauge fails the run, except that a move's target has none until it knows the move.
   */
  private long readGauge(Host replica, String name) {
    if (!replica.isRunning()) {
      return 0;
    }
    String[] labels = context.getZoneLabels(zone);
    return hasMoved && !replica.getMetrics().hasSeries(name, labels)
        ? 0
        : replica.getMetrics().getValue(name, labels);
  }

  private boolean isSealed() {
    return context.isGaugeSet(context.getLedgerHost(), "nereid_ledger_zone_sealed", zone);
  }

  private void declareLost(NodeId lost) {
    context.traceEvent(lost + " is declared lost in zone " + zone);
    Futures.observe(
        context.cluster().getClientHost().getLoop(),
        operator.declareLost(lost, TIMEOUT),
        _ -> context.coverage().increment("incident.slot_declared_lost"),
        _ -> start());
  }
}
