package io.nereid.testkit.chaos.fault;

import io.nereid.cluster.ClusterOptions;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.PaymentMonitor;
import io.nereid.testkit.chaos.PeerProxies;
import io.nereid.testkit.chaos.Waits;
import java.util.ArrayList;
import java.util.List;

/** Partitions between nodes. Clients can still reach every node. */
public final class NetworkFaults {
  private NetworkFaults() {}

  /** With their own watchtowers, two zones can be cut off from each other's watchtowers too. */
  public static ClusterOptions addWatchtowers(ClusterOptions options) {
    return options.withWatchtowers(6);
  }

  /** The variants cut off a site, only the link between two zones, and a leader. */
  public static void partitionNodes(Round round) {
    List<NodeId> allNodes = round.getCluster().listNodes();
    List<NodeId> replicas = round.listReplicas();
    switch (round.variant() % 3) {
      case 0 -> {
        List<NodeId> site = new ArrayList<>(replicas);
        site.addAll(round.listWatchtowers(round.zone()));
        cutNetwork(
            round, site, Round.excludeNodes(allNodes, site), true, () -> expectRefusals(round));
      }
      case 1 ->
          cutNetwork(
              round,
              replicas,
              NodeId.listReplicas(round.getPeerZone()),
              true,
              () -> expectRefusals(round));
      default ->
          cutNetwork(round, List.of(round.findLeader()), allNodes, true, round::expectFailover);
    }
  }

  /**
   * The variants stall what a leader sends, what it receives, what a zone sends to its peer, and
   * what a zone's watchtowers send to it.
   */
  public static void partitionOneWay(Round round) {
    List<NodeId> allNodes = round.getCluster().listNodes();
    List<NodeId> replicas = round.listReplicas();
    switch (round.variant() % 4) {
      case 0 ->
          cutNetwork(round, List.of(round.findLeader()), allNodes, false, round::expectPayments);
      case 1 ->
          cutNetwork(round, allNodes, List.of(round.findLeader()), false, round::expectPayments);
      case 2 ->
          cutNetwork(
              round,
              replicas,
              NodeId.listReplicas(round.getPeerZone()),
              false,
              () -> expectSameZonePayments(round));
      default -> cutNetwork(round, round.listWatchtowers(round.zone()), replicas, false, () -> {});
    }
  }

  private static void cutNetwork(
      Round round,
      List<NodeId> sources,
      List<NodeId> destinations,
      boolean isSymmetric,
      Runnable check) {
    PeerProxies proxies = round.run().getProxies();
    String target =
        describeNodes(round, sources)
            + (isSymmetric ? " <-> " : " -> ")
            + describeNodes(round, destinations);
    try (var _ = round.run().beginFault(isSymmetric ? "partition" : "one-way-partition", target)) {
      if (isSymmetric) {
        proxies.partitionNodes(sources, destinations);
      } else {
        proxies.blockTraffic(sources, destinations);
      }
      if (round.isIsolated()) {
        check.run();
      }
      round.holdFault();
      proxies.healAll();
    }
  }

  private static String describeNodes(Round round, List<NodeId> nodes) {
    return nodes.equals(round.getCluster().listNodes()) ? "every node" : nodes.toString();
  }

  private static void expectRefusals(Round round) {
    PaymentMonitor payments = round.run().getPayments();
    long cutAt = System.nanoTime();
    int zone = round.zone();
    int peer = round.getPeerZone();
    Waits.waitUntil(
        "link_down refusals in both directions between zones " + zone + " and " + peer,
        () ->
            payments.hasLinkDownSince(cutAt, zone, peer)
                && payments.hasLinkDownSince(cutAt, peer, zone));
    round.run().recordMeasurement("longest_time_to_refusal_ms", Waits.measureMillis(cutAt));
    expectSameZonePayments(round);
  }

  private static void expectSameZonePayments(Round round) {
    long now = System.nanoTime();
    round.run().waitForPayment(now, round.zone(), round.zone());
    round.run().waitForPayment(now, round.getPeerZone(), round.getPeerZone());
  }
}
