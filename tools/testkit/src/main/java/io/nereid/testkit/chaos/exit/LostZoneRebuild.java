package io.nereid.testkit.chaos.exit;

import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.cluster.StatusClient;
import io.nereid.cluster.operator.ZoneOperator;
import io.nereid.protocol.api.WatchtowerStatus;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.ZoneAccount;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.health.NodeStatus;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.Clients;
import io.nereid.testkit.chaos.PaymentMonitor;
import io.nereid.testkit.chaos.ReplicaCopies;
import io.nereid.testkit.chaos.ScenarioFailure;
import io.nereid.testkit.chaos.Waits;
import io.nereid.testkit.chaos.exit.CrowdWorkload.Crowd;
import io.nereid.testkit.check.probe.FencingProbe;
import io.nereid.testkit.load.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Rebuilds a zone from its watchtowers twice under load: after its three disks are deleted, and
 * after its replicas were only cut off. Those come back, with the old key and with certificates
 * that nobody has revoked, while new replicas serve the load.
 */
final class LostZoneRebuild extends CrowdScenario {
  private static final int DEFAULT_CHANNELS = 260_000;
  private static final long LIMIT_MILLIS = 60_000;
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(6);

  /** The limit of p99. A link that has to pull from the watchtowers takes 600 ms. */
  private static final long MAX_LATENCY_MILLIS = 300;

  private static final int MAX_WARM_UP_ROUNDS = 5;
  private static final int MAX_ELECTIONS = 12;

  private final ExitOptions options;

  LostZoneRebuild(ExitOptions options) {
    super(new Crowd(options.getChannelCount(DEFAULT_CHANNELS), Workload.DEFAULT_BALANCE, 0));
    this.options = options;
  }

  @Override
  public ClusterOptions configureCluster(ClusterOptions cluster, Path directory) {
    return options.configureLedger(
        cluster, Genesis.DEFAULT_BLOCK_INTERVAL_MILLIS, Genesis.DEFAULT_CHALLENGE_WINDOW);
  }

  @Override
  public boolean needsProxy(NodeId source, NodeId destination) {
    return true;
  }

  @Override
  public void run(ChaosRun run) {
    LedgerTally ledger = new LedgerTally(run);
    run.waitUntilHealthy();
    run.recordMeasurement("channels", Zones.readLeaderStatus(run, ZONE).channelCount());
    List<Address> spenders =
        Stream.generate(
                () -> run.getClients().addFundedChannel(ZONE, SigningKey.generate(run.getRandom())))
            .limit(2)
            .toList();

    try (ReplicaCopies oldReplicas = rebuildAfterDiskLoss(run)) {
      rebuildAfterPartition(run, oldReplicas);
      observeReturn(run, oldReplicas, spenders);
    }
    run.waitUntilHealthy();
    ZoneAccount account = ledger.update().getZone(ZONE);
    run.require(
        !account.isSealed() && ledger.getExits().isEmpty() && account.getGeneration() == 2,
        "NoExit",
        "after two rebuilds the zone's account is " + account);
  }

  /** Returns the processes that serve the zone afterwards. */
  private static ReplicaCopies rebuildAfterDiskLoss(ChaosRun run) {
    try (var _ = run.beginFault("destroy-zone", "zone " + ZONE)) {
      Zones.destroyReplicas(run, ZONE);
      long start = System.nanoTime();
      ReplicaCopies replicas = new ReplicaCopies(run.getCluster(), ZONE);
      try {
        SigningKey key = SigningKey.generate(run.getRandom());
        replicas.writeKey(1, key);
        Zones.replaceKey(run, ZONE, _ -> key.getPublicKey());
        waitForRebuild(run, "rebuild_ms", start);
        waitForBacklog(run);
        return replicas;
      } catch (RuntimeException e) {
        replicas.close();
        throw e;
      }
    }
  }

  private static void rebuildAfterPartition(ChaosRun run, ReplicaCopies oldReplicas) {
    LocalCluster cluster = run.getCluster();
    List<NodeId> replicas = NodeId.listReplicas(ZONE);
    List<NodeId> others = Zones.listOtherNodes(run, replicas);
    try (var _ = run.beginFault("partition", "zone " + ZONE + " from every other node")) {
      run.getProxies().partitionNodes(replicas, others);
      oldReplicas.blockTraffic();
      run.replaceKeys(ZoneOperator.KeyChange.REVOCATION, List.of(ZONE));
      List<WatchtowerStatus.Zone> heads = Zones.readArchiveHeads(run, ZONE);
      long cutHeight = heads.stream().mapToLong(it -> it.storedHeight()).max().orElseThrow();
      long voidCount = Zones.readLeaderStatus(run, ZONE).height() - cutHeight;
      run.recordMeasurement("void_blocks", voidCount);
      run.require(voidCount > 0, "Coverage", "the old replicas committed nothing above the cut");

      // Without the ledger they cannot learn of the rebuild, so only the others can fence them.
      run.getProxies().healTraffic(replicas, listPeersExceptLedger(run));
      oldReplicas.healTraffic(listPeersExceptLedger(run));
      Zones.requireFenced(run, ZONE, "with a replaced key, before it learned of that");
      run.require(
          Zones.readArchiveHeads(run, ZONE).stream().allMatch(it -> it.storedHeight() <= cutHeight),
          "Fencing",
          "a watchtower stored a block of the old key above the cut at " + cutHeight);

      oldReplicas.blockTraffic();
      oldReplicas.stopForwarding();
      run.getProxies().healAll();
      long start = System.nanoTime();
      replicas.forEach(cluster::start);
      waitForRebuild(run, "rebuild_after_partition_ms", start);
    }
    run.waitUntilHealthy();
    waitForBacklog(run);
  }

  private static void observeReturn(
      ChaosRun run, ReplicaCopies oldReplicas, List<Address> spenders) {
    Clients clients = run.getClients();
    Address recipient = clients.addChannel(ZONE, SigningKey.generate(run.getRandom()));
    FencingProbe probe =
        new FencingProbe(clients.getProbeContext(), oldReplicas.getTopology(), recipient);
    alignLeaders(run, oldReplicas);
    long baselineMillis = waitForLowLatency(run);
    run.recordMeasurement("p99_before_return_ms", baselineMillis);
    NodeId leader = run.getCluster().waitForLeader(ZONE);
    Map<String, Long> priorMisses = run.getPayments().getMissCounts();
    long priorFinalCount = run.getPayments().getFinalCount();

    spenders.forEach(spender -> clients.call(_ -> probe.spendHead(spender)));
    Cancellable requests = clients.call(_ -> CompletableFuture.completedFuture(probe.start()));
    run.printProgress("The old replicas reach every node but the ledger");
    oldReplicas.healTraffic(listPeersExceptLedger(run));
    long latencyMillis = measureLatency(run);
    run.printProgress("The old replicas reach the ledger");
    oldReplicas.healTraffic(List.of(NodeId.LEDGER));
    latencyMillis = Math.max(latencyMillis, measureLatency(run));
    run.recordMeasurement("p99_during_return_ms", latencyMillis);
    clients.runOnLoop(requests::cancel);
    long finalCount = run.getPayments().getFinalCount() - priorFinalCount;
    clients.call(_ -> probe.finish());

    run.recordMeasurement("old_replica_requests", probe.getRequestCount());
    run.recordMeasurement("old_replica_answers", probe.getAnswerCount());
    run.recordMeasurement("final_during_return", finalCount);
    run.require(oldReplicas.isRunning(), "Coverage", "an old replica stopped by itself");
    run.require(
        probe.getAnswerCount() == 0,
        "Fencing",
        "the old replicas answered " + probe.getAnswerCount() + " requests");
    // A starved machine causes elections, misses and delays by itself.
    NodeId laterLeader = run.getCluster().waitForLeader(ZONE);
    Map<String, Long> misses = run.getPayments().getMissCounts();
    run.requireTiming(
        laterLeader.equals(leader)
            && misses.equals(priorMisses)
            && latencyMillis <= MAX_LATENCY_MILLIS,
        "Undisturbed",
        "the return changed the leader from %s to %s, the misses from %s to %s, and p99 from %d to %d ms"
            .formatted(leader, laterLeader, priorMisses, misses, baselineMillis, latencyMillis));
  }

  /** The worst case is an old leader that has the name, and so the traffic, of the new one. */
  private static void alignLeaders(ChaosRun run, ReplicaCopies oldReplicas) {
    LocalCluster cluster = run.getCluster();
    ClientConfig oldConfig = cluster.getClientConfig().withTopology(oldReplicas.getTopology());
    NodeId oldLeader;
    try (StatusClient statuses = new StatusClient(oldConfig, LedgerTally.TIMEOUT)) {
      Waits.waitUntil("a leader of the old log", () -> findLogLeader(statuses).isPresent());
      oldLeader =
          findLogLeader(statuses).orElseThrow(() -> new ScenarioFailure("no old replica leads"));
    }
    for (int count = 0; count < MAX_ELECTIONS; count++) {
      NodeId leader = cluster.waitForLeader(ZONE);
      if (leader.equals(oldLeader)) {
        run.recordMeasurement("leaders_share_a_name", 1);
        return;
      }
      try (var _ = run.beginFault("pause", leader)) {
        cluster.pause(leader);
        Waits.waitUntil("a successor of " + leader, () -> cluster.findLeader(ZONE).isPresent());
        cluster.resume(leader);
      }
      run.waitUntilHealthy();
    }
  }

  /**
   * A replica that is elected after the fence leads its log, but never passes the check to serve.
   */
  private static Optional<NodeId> findLogLeader(StatusClient statuses) {
    return statuses.fetchStatuses(NodeId.listReplicas(ZONE)).stream()
        .filter(
            node ->
                node.status() != null
                    && node.status().path("leader_url").asString("").equals(node.url()))
        .map(NodeStatus::name)
        .findFirst();
  }

  private static List<NodeId> listPeersExceptLedger(ChaosRun run) {
    return Zones.listOtherNodes(run, NodeId.listReplicas(ZONE)).stream()
        .filter(node -> !node.equals(NodeId.LEDGER))
        .toList();
  }

  /** Returns the 99th percentile of the next payments' latencies, in milliseconds. */
  private static long measureLatency(ChaosRun run) {
    run.getPayments().takeLatencies();
    Waits.sleep(OBSERVATION_TIME);
    run.waitForPayment(System.nanoTime(), ZONE, ZONE + 1);
    run.waitForPayment(System.nanoTime(), ZONE + 1, ZONE);
    return run.getPayments().takeLatencies().getValueAtPercentile(99);
  }

  /** Lets the new JVMs warm up, and returns the last p99. */
  private static long waitForLowLatency(ChaosRun run) {
    int roundCount = run.getOptions().timingChecks() ? MAX_WARM_UP_ROUNDS : 1;
    long millis = Long.MAX_VALUE;
    for (int round = 0; round < roundCount && millis > MAX_LATENCY_MILLIS / 3; round++) {
      millis = measureLatency(run);
    }
    return millis;
  }

  /** Waits until the payments that piled up during an outage have their results. */
  private static void waitForBacklog(ChaosRun run) {
    PaymentMonitor payments = run.getPayments();
    Waits.waitUntil(
        "the end of the backlog",
        () -> {
          long offeredCount = payments.getOfferedCount();
          Waits.sleep(Duration.ofSeconds(1));
          return payments.getOutstandingCount() < payments.getOfferedCount() - offeredCount;
        });
  }

  /** A rebuild ends when a new payment of the zone is final. */
  private static void waitForRebuild(ChaosRun run, String measurement, long start) {
    run.waitForPayment(System.nanoTime(), ZONE, ZONE);
    long millis = Waits.measureMillis(start);
    run.recordMeasurement(measurement, millis);
    run.requireTiming(millis <= LIMIT_MILLIS, "RebuildTime", measurement + " is " + millis);
  }
}
