package io.nereid.testkit.chaos.fault;

import io.nereid.cluster.LocalCluster;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.Waits;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/**
 * Where and how one {@link Fault} strikes.
 *
 * @param variant selects the form of a fault that has several; consecutive values cover them all
 * @param isIsolated false if other faults overlap, so that no payment has to succeed meanwhile
 */
public record Round(ChaosRun run, int zone, int variant, boolean isIsolated, Random random) {
  /** Longer than an election, and than the silence after which a link is down. */
  private static final int MIN_FAULT_MILLIS = 3_000;

  LocalCluster getCluster() {
    return run.getCluster();
  }

  /** Returns an adjacent zone. In a pool of six, the two share no watchtower. */
  int getPeerZone() {
    return zone > 0 ? zone - 1 : 1;
  }

  List<NodeId> listReplicas() {
    return NodeId.listReplicas(zone);
  }

  List<NodeId> listWatchtowers(int ofZone) {
    return getCluster().getClientConfig().topology().getWatchtowers(ofZone);
  }

  NodeId findLeader() {
    return getCluster().waitForLeader(zone);
  }

  NodeId chooseNode(List<NodeId> nodes) {
    return nodes.get(random.nextInt(nodes.size()));
  }

  static List<NodeId> excludeNodes(List<NodeId> nodes, List<NodeId> excluded) {
    return nodes.stream().filter(node -> !excluded.contains(node)).toList();
  }

  /** Lets the fault last for a few seconds. */
  void holdFault() {
    Waits.sleep(Duration.ofMillis(random.nextInt(MIN_FAULT_MILLIS, 2 * MIN_FAULT_MILLIS)));
  }

  /** If the fault is isolated, requires a same-zone and a cross-zone payment that start now. */
  void expectPayments() {
    if (isIsolated) {
      long now = System.nanoTime();
      run.waitForPayment(now, zone, zone);
      run.waitForPayment(now, zone, getPeerZone());
    }
  }

  /** If the fault is isolated, requires that the zone's payments resume within 3 s of now. */
  void expectFailover() {
    if (isIsolated) {
      expectFailover(System.nanoTime(), zone);
      expectPayments();
    }
  }

  /** Requires that the payments of {@code failedZone} resume within 3 s of {@code faultTime}. */
  void expectFailover(long faultTime, int failedZone) {
    long millis = run.waitForPayment(faultTime, failedZone, failedZone);
    run.recordMeasurement("longest_failover_ms", millis);
    run.requireTiming(
        millis <= 3_000,
        "Failover",
        "zone " + failedZone + " resumed payments after " + millis + " ms, expected at most 3000");
  }
}
