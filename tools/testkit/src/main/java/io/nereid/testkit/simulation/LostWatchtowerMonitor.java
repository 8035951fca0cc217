package io.nereid.testkit.simulation;

import io.nereid.client.rpc.Futures;
import io.nereid.cluster.operator.ZoneOperator;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import java.time.Duration;

/**
 * The operator's answer when one watchtower of a zone is lost and a second restarts without a
 * serving leader, so that it cannot recover. With such a leader the operator does nothing, and a
 * watchtower that fails to recover is a violation.
 */
final class LostWatchtowerMonitor {
  private static final Duration PERIOD = Duration.ofMillis(100);
  private static final Duration TIMEOUT = Duration.ofSeconds(6);
  private static final int MAX_STALLED_PERIODS = 10;

  private final RunContext context;
  private final DiskLosses disks;
  private final int zone;
  private final ZoneOperator operator;
  private int stalledPeriods;

  LostWatchtowerMonitor(RunContext context, DiskLosses disks, int zone) {
    this.context = context;
    this.disks = disks;
    this.zone = zone;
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

  private void sampleZone() {
    NodeId lost = disks.findLostWatchtower(zone).orElse(null);
    stalledPeriods = lost != null && isStalled() ? stalledPeriods + 1 : 0;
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

  /** Only the metrics of a larger group have a zone label. */
  private boolean isServing(Host replica) {
    return context.cluster().getTopology().getGroup(zone).size() == 1
        ? context.isGaugeSet(replica, "nereid_zone_serving")
        : context.isGaugeSet(replica, "nereid_zone_serving", zone);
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
