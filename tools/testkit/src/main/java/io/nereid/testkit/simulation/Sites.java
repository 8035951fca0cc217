package io.nereid.testkit.simulation;

import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * Places each server in the site of its index modulo 3. A single ledger or gateway is in none, and
 * so is a watchtower that shares a zone with an earlier one of that site.
 */
final class Sites {
  static final int COUNT = 3;

  private static final List<Set<NodeId.Role>> FAILING_ROLES =
      List.of(
          Set.of(NodeId.Role.ZONE),
          Set.of(NodeId.Role.WATCHTOWER),
          Set.of(NodeId.Role.ZONE, NodeId.Role.WATCHTOWER),
          Set.of(NodeId.Role.values()));

  private Sites() {}

  static List<Host> listHosts(RunContext context, int site) {
    Topology topology = context.cluster().getTopology();
    List<Integer> coveredZones = new ArrayList<>();
    List<Host> hosts = new ArrayList<>();
    for (Host host : context.listServers()) {
      NodeId node = host.getNodeId();
      List<Integer> zones =
          node.role() == NodeId.Role.WATCHTOWER ? topology.listAssignedZones(node) : List.of();
      if (node.index() % COUNT == site
          && Collections.disjoint(zones, coveredZones)
          && topology.listNames(node.role()).size() > 1) {
        coveredZones.addAll(zones);
        hosts.add(host);
      }
    }
    return hosts;
  }

  /**
   * Draws another site than {@code lostSite}: its replicas, its watchtowers, both, or all of it.
   */
  static List<Host> drawSecondFailure(RunContext context, int lostSite) {
    int site = (lostSite + 1 + context.getRandom().nextInt(COUNT - 1)) % COUNT;
    Set<NodeId.Role> roles = context.drawElement(FAILING_ROLES);
    return listHosts(context, site).stream()
        .filter(host -> roles.contains(host.getNodeId().role()))
        .toList();
  }
}
