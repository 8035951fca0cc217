package io.nereid.testkit.simulation;

import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.SimulatedMetrics;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Restarts the hosts that stop by themselves, as a service manager does, and samples the servers'
 * metrics. A host that a fault holds is left to that fault.
 */
final class Supervisor {
  private static final Duration PERIOD = Duration.ofMillis(100);

  private record ServerProcess(NodeId node, SimulatedMetrics metrics) {}

  private final RunContext context;
  private final List<Host> servers;
  private final Set<Host> heldHosts = new HashSet<>();
  private final Set<Host> damagedHosts = new HashSet<>();
  private final Set<Host> replaceableHosts = new HashSet<>();
  private final Set<Host> leaders = new HashSet<>();
  private final Set<ServerProcess> processes = new LinkedHashSet<>();

  Supervisor(RunContext context) {
    this.context = context;
    this.servers = context.listServers();
    tick();
  }

  /** Returns false if another fault holds {@code host}. */
  boolean tryHold(Host host) {
    return heldHosts.add(host);
  }

  boolean isHeld(Host host) {
    return heldHosts.contains(host);
  }

  /** Ends a hold, and resumes or starts the host. */
  void release(Host host) {
    heldHosts.remove(host);
    host.resume();
    host.start();
  }

  /** Allows {@code host} to stop on an I/O failure. */
  void markDamaged(Host host) {
    damagedHosts.add(host);
  }

  Optional<Host> findLeader(int zone) {
    return context.cluster().listReplicas(zone).stream().filter(Supervisor::isLeader).findFirst();
  }

  Optional<Host> findLedgerLeader() {
    return context.cluster().listLedgerHosts().stream()
        .filter(it -> context.isGaugeSet(it, "nereid_ledger_leader"))
        .findFirst();
  }

  /** Lets the operator empty the disk of {@code copy}, of the ledger, once it stops on damage. */
  void markReplaceable(Host copy) {
    markDamaged(copy);
    replaceableHosts.add(copy);
  }

  /** Returns whether {@code server} counts toward the quorums of its groups again. */
  boolean hasRecovered(Host server) {
    if (!server.isRunning()) {
      return false;
    }
    SimulatedMetrics metrics = server.getMetrics();
    if (server.getNodeId().role() == NodeId.Role.LEDGER) {
      return metrics.getValue("nereid_ledger_caught_up") == 1;
    }
    return server.getNodeId().role() == NodeId.Role.ZONE
        ? metrics.getValue("nereid_raft_caught_up") == 1
        : listZoneValues(server.getNodeId(), metrics, "nereid_watchtower_active").stream()
            .allMatch(active -> active == 1);
  }

  /** Adds every process's counters to the coverage, and reports the stops that had no cause. */
  void finish() {
    Coverage coverage = context.coverage();
    for (ServerProcess process : processes) {
      SimulatedMetrics metrics = process.metrics;
      if (process.node.role() == NodeId.Role.ZONE) {
        coverage.add("raft.snapshots_taken", metrics.getValue("nereid_raft_snapshots_total"));
        coverage.add(
            "raft.snapshots_installed", metrics.getValue("nereid_raft_installed_snapshots_total"));
        coverage.add("zone.link_pulls", metrics.sumValues("nereid_zone_link_pulls_total"));
        coverage.add(
            "zone.recipient_queries", metrics.sumValues("nereid_zone_recipient_queries_total"));
      } else if (process.node.role() == NodeId.Role.LEDGER) {
        coverage.add(
            "ledger.blocks_fetched", metrics.getValue("nereid_ledger_fetched_blocks_total"));
        coverage.add("ledger.reloads", metrics.getValue("nereid_ledger_reloads_total"));
      } else if (process.node.role() == NodeId.Role.GATEWAY) {
        for (String result : List.of("direct", "pending", "declined", "unreachable")) {
          coverage.add(
              "gateway.pages_" + result,
              metrics.getValue("nereid_gateway_pages_total", "result", result));
        }
      } else if (process.node.role() == NodeId.Role.WATCHTOWER) {
        listZoneValues(process.node, metrics, "nereid_watchtower_repaired_blocks_total")
            .forEach(count -> coverage.add("watchtower.blocks_repaired", count));
        listZoneValues(process.node, metrics, "nereid_watchtower_restored_blocks_total")
            .forEach(count -> coverage.add("watchtower.blocks_restored", count));
        coverage.add(
            "watchtower.index_runs_rebuilt",
            metrics.getValue("nereid_watchtower_rebuilt_index_runs_total"));
        coverage.add(
            "watchtower.log_bytes_archived",
            metrics.getValue("nereid_watchtower_trimmed_log_bytes"));
        coverage.add("watchtower.index_runs", metrics.getValue("nereid_watchtower_index_runs"));
        coverage.add(
            "watchtower.index_bytes_archived",
            metrics.getValue("nereid_watchtower_index_bytes", "tier", "archive"));
      }
    }
    for (Host host : context.getSimulation().listHosts()) {
      coverage.add("host.stops_on_io_failure", host.listIoFailures().size());
      if (!host.listIoFailures().isEmpty() && !damagedHosts.contains(host)) {
        context.reportViolation(
            "P4", "NoSpuriousStop", host + " has a sound disk, but " + host.listIoFailures());
      }
    }
  }

  private void tick() {
    for (Host host : context.getSimulation().listHosts()) {
      if (!host.isRunning() && !isHeld(host)) {
        context.traceEvent("restart of " + host + " after " + host.listIoFailures().getLast());
        if (replaceableHosts.contains(host)) {
          context.coverage().increment("ledger.damaged_copies_emptied");
          host.getDrive().wipe();
        }
        host.start();
      }
    }
    for (Host server : servers) {
      if (server.isRunning()) {
        processes.add(new ServerProcess(server.getNodeId(), server.getMetrics()));
      }
      if (!isLeader(server)) {
        leaders.remove(server);
      } else if (leaders.add(server)) {
        context.traceEvent(server + " leads");
        context
            .coverage()
            .increment(
                server.getNodeId().role() == NodeId.Role.ZONE
                    ? "raft.elections"
                    : "ledger.elections");
      }
    }
    context.schedule(PERIOD, this::tick);
  }

  private List<Long> listZoneValues(NodeId watchtower, SimulatedMetrics metrics, String name) {
    return context.cluster().getTopology().listAssignedZones(watchtower).stream()
        .map(zone -> metrics.getValue(name, "zone", zone.toString()))
        .toList();
  }

  private static boolean isLeader(Host server) {
    return server.isRunning()
        && switch (server.getNodeId().role()) {
          case ZONE -> server.getMetrics().getValue("nereid_raft_leader") == 1;
          case LEDGER -> server.getMetrics().getValue("nereid_ledger_leader") == 1;
          case WATCHTOWER, GATEWAY -> false;
        };
  }
}
