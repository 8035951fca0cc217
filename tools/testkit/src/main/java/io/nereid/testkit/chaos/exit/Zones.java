package io.nereid.testkit.chaos.exit;

import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.cluster.LocalCluster;
import io.nereid.cluster.operator.ZoneOperator;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.ReplicaStatus;
import io.nereid.protocol.api.WatchtowerStatus;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.Directories;
import io.nereid.testkit.chaos.Waits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/** What the scenarios do to a whole zone, and read about it. Calls block. */
final class Zones {
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(3);

  private Zones() {}

  /** Kills the zone's replicas, the leader first, and deletes their disks. */
  static void destroyReplicas(ChaosRun run, int zone) {
    run.getCluster().kill(run.getCluster().waitForLeader(zone));
    destroyNodes(run, NodeId.listReplicas(zone));
  }

  static void destroyNodes(ChaosRun run, List<NodeId> nodes) {
    LocalCluster cluster = run.getCluster();
    nodes.forEach(cluster::kill);
    nodes.forEach(node -> Directories.deleteTree(cluster.getDataDirectory(node)));
  }

  static List<NodeId> listWatchtowers(ChaosRun run, int zone) {
    return run.getCluster().getClientConfig().topology().getWatchtowers(zone);
  }

  static List<NodeId> listOtherNodes(ChaosRun run, List<NodeId> excluded) {
    return run.getCluster().listNodes().stream().filter(it -> !excluded.contains(it)).toList();
  }

  /** Returns the zone's chain in each of its watchtowers. */
  static List<WatchtowerStatus.Zone> readArchiveHeads(ChaosRun run, int zone) {
    return listWatchtowers(run, zone).stream()
        .map(node -> readStatus(run, node, WatchtowerStatus.class))
        .map(status -> Objects.requireNonNull(status.findZone(zone)))
        .toList();
  }

  static ReplicaStatus readLeaderStatus(ChaosRun run, int zone) {
    return readStatus(run, run.getCluster().waitForLeader(zone), ReplicaStatus.class);
  }

  static void waitForArchives(ChaosRun run, int zone, WatchtowerStatus.State state) {
    Waits.waitUntil(
        "the state " + state + " in every watchtower of zone " + zone,
        () -> readArchiveHeads(run, zone).stream().allMatch(head -> head.state() == state));
  }

  /** Retires the zone's key if it is not retired, and registers the next generation's. */
  static void replaceKey(ChaosRun run, int zone, ZoneOperator.KeyStore keys) {
    SigningKey operatorKey = run.getCluster().getOperatorKey();
    run.getClients()
        .call(
            network ->
                new ZoneOperator(network, operatorKey, zone, run::printProgress)
                    .replaceKey(keys, null, Waits.RECOVERY_TIMEOUT));
  }

  /** Checks for some seconds that the running zone confirms no new payment and answers no read. */
  static void requireFenced(ChaosRun run, int zone, String reason) {
    long start = System.nanoTime();
    Address channel = new Owners(run).listChannels(zone, 1).getFirst();
    ReadCredentials owner = new ReadCredentials(channel, run.getClients().getKey(channel), null);
    Optional<ChannelView> view =
        run.getClients()
            .call(
                network ->
                    Futures.emptyOn(
                        ErrorCode.UNAVAILABLE,
                        network.createReader(owner).getView(OBSERVATION_TIME)));
    run.require(view.isEmpty(), "Fencing", "zone " + zone + " answered a read " + reason);
    requireNoPayment(run, zone, start, reason);
  }

  /** Checks that no payment from the zone that is due after {@code time} becomes final. */
  static void requireNoPayment(ChaosRun run, int zone, long time, String reason) {
    Waits.sleep(
        OBSERVATION_TIME.minusMillis(
            Math.min(Waits.measureMillis(time), OBSERVATION_TIME.toMillis())));
    run.require(
        IntStream.range(0, run.getOptions().zoneCount())
            .noneMatch(recipient -> run.getPayments().hasFinalSince(time, zone, recipient)),
        "Fencing",
        "zone " + zone + " confirmed a payment " + reason);
  }

  /** Waits until the zones other than {@code lostZone} pay each other and settle new books. */
  static void waitForOtherZones(ChaosRun run, LedgerTally ledger, int lostZone) {
    waitForOtherZones(run, ledger, List.of(lostZone));
  }

  static void waitForOtherZones(ChaosRun run, LedgerTally ledger, List<Integer> lostZones) {
    long now = System.nanoTime();
    long height = ledger.update().getHeight();
    int[] zones =
        IntStream.range(0, run.getOptions().zoneCount())
            .filter(it -> !lostZones.contains(it))
            .toArray();
    for (int i = 0; i < zones.length; i++) {
      int zone = zones[i];
      run.waitForPayment(now, zone, zones[(i + 1) % zones.length]);
      ledger.waitUntil(
          "new books of zone " + zone, 10, head -> head.getZone(zone).booksLedgerHeight() > height);
    }
  }

  private static <T> T readStatus(ChaosRun run, NodeId node, Class<T> type) {
    return run.getClients()
        .call(it -> it.getServer(node).getJson("/v1/status", Map.of(), type, LedgerTally.TIMEOUT));
  }
}
