package io.nereid.testkit.simulation;

import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.zone.state.ExecutionRules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Moves the replicas from the first version of the zone rules to the newest, and changes the
 * ledger's rules, one process at a time during the first round of faults.
 */
record RollingUpgrade(RunContext context, Supervisor supervisor, TrafficObserver traffic) {
  void start(Duration roundLength) {
    List<Host> servers = new ArrayList<>(context.listServers());
    servers.removeIf(
        it -> !List.of(NodeId.Role.ZONE, NodeId.Role.LEDGER).contains(it.getNodeId().role()));
    Collections.shuffle(servers, context.getRandom());
    Duration step = roundLength.dividedBy(servers.size() + 1);
    for (int index = 0; index < servers.size(); index++) {
      Host server = servers.get(index);
      context.schedule(
          step.multipliedBy(index + 1), () -> upgradeServer(server, context.drawDuration(step)));
    }
  }

  /** Every zone that is not sealed must have signed its change to the newest rules. */
  void checkCompletion(LedgerHead head) {
    for (int zone = 0; zone < context.getZoneCount(); zone++) {
      if (traffic.getRulesVersion(zone) == ExecutionRules.LATEST.getVersion()) {
        context.coverage().increment("zone.rules_upgrades");
      } else if (!head.getZone(zone).isSealed()) {
        context.reportViolation(
            "P4", "RollingUpgrade", "zone " + zone + " still has the old rules");
      }
    }
  }

  private void upgradeServer(Host server, Duration downtime) {
    context.traceEvent(server + " is upgraded");
    context.cluster().upgradeNode(server.getNodeId());
    if (supervisor.tryHold(server)) {
      server.crash();
      context.schedule(downtime, () -> supervisor.release(server));
    } else if (server.isRunning()) {
      server.restart();
    }
  }
}
