package io.nereid.testkit.chaos;

import io.nereid.client.Connection;
import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.cluster.StatusClient;
import io.nereid.cluster.operator.KeyReplacement;
import io.nereid.cluster.operator.ZoneOperator;
import io.nereid.node.ClusterException;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.core.VerificationException;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.bench.BenchTarget;
import io.nereid.testkit.check.HistoryChecker;
import io.nereid.testkit.check.Violation;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;

/** One run of a {@link Scenario}, and everything that the scenario may use. Thread-safe. */
public final class ChaosRun {
  /** The load generator's reasons for a payment that took too long. */
  private static final Set<String> TIMEOUT_REASONS = Set.of("timeout", "pending", "expired");

  /** An injected fault. Closing it says that it is healed. */
  public interface ActiveFault extends AutoCloseable {
    @Override
    void close();
  }

  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(10);

  private final String name;
  private final ChaosOptions options;
  private final LocalCluster cluster;
  private final PeerProxies proxies;
  private final HistoryChecker checker;
  private final Clients clients;
  private final Consumer<String> log;
  private final Random random;
  private final List<ChaosReport.Fault> faults = new ArrayList<>();
  private final Map<String, Long> measurements = new LinkedHashMap<>();
  private volatile long startTime = System.nanoTime();
  private int activeFaultCount;

  private ChaosRun(
      String name,
      ChaosOptions options,
      LocalCluster cluster,
      PeerProxies proxies,
      HistoryChecker checker,
      Clients clients,
      Consumer<String> log) {
    this.name = name;
    this.options = options;
    this.cluster = cluster;
    this.proxies = proxies;
    this.checker = checker;
    this.clients = clients;
    this.log = log;
    this.random = new Random(new SplittableRandom(options.seed()).nextLong());
  }

  /**
   * Runs {@code scenario} on a new cluster.
   *
   * @param launcher starts the cluster in {@code directory}, which must be empty
   */
  public static ChaosReport execute(
      String name,
      Scenario scenario,
      ChaosOptions options,
      Path directory,
      Function<ClusterOptions, LocalCluster> launcher,
      Consumer<String> log) {
    try (PeerProxies proxies = new PeerProxies()) {
      ClusterOptions clusterOptions =
          options
              .cluster()
              .withPeerRouter(
                  (source, destination) ->
                      scenario.needsProxy(source, destination.name())
                          ? proxies.getPeerPort(source, destination)
                          : destination.peerPort());
      log.accept("Starting a cluster in " + directory);
      try (LocalCluster cluster =
          launcher.apply(scenario.configureCluster(clusterOptions, directory))) {
        HistoryChecker checker =
            new HistoryChecker(
                cluster.getClientConfig().genesis(), () -> System.nanoTime() / 1_000_000);
        try (Clients clients =
            new Clients(
                BenchTarget.of(cluster),
                scenario.createWorkload(options),
                scenario.getSubmitterOptions(),
                options.seed(),
                checker)) {
          return new ChaosRun(name, options, cluster, proxies, checker, clients, log)
              .runScenario(scenario);
        }
      }
    }
  }

  public ChaosOptions getOptions() {
    return options;
  }

  public LocalCluster getCluster() {
    return cluster;
  }

  public PeerProxies getProxies() {
    return proxies;
  }

  public HistoryChecker getChecker() {
    return checker;
  }

  public Clients getClients() {
    return clients;
  }

  public PaymentMonitor getPayments() {
    return clients.getPayments();
  }

  /** Returns the generator that {@code --seed} selects. */
  public Random getRandom() {
    return random;
  }

  /** Returns whether the requested duration has passed since the load began. */
  public boolean isDurationElapsed() {
    return Waits.measureMillis(startTime) >= options.workload().getDuration().toMillis();
  }

  public void printProgress(String text) {
    log.accept("%7.1f s  %s".formatted(Waits.measureMillis(startTime) / 1e3, text));
  }

  /** Adds a fault to the report, and suspends the 30 s bound of P4 until it is closed. */
  public synchronized ActiveFault beginFault(String faultName, Object target) {
    checker.recordFault();
    return beginReplicaFault(faultName, target);
  }

  /** Like {@link #beginFault}, for replicas and gateways. Every audit must still be complete. */
  public synchronized ActiveFault beginReplicaFault(String faultName, Object target) {
    faults.add(
        new ChaosReport.Fault(Waits.measureMillis(startTime) / 1e3, faultName, target.toString()));
    printProgress(faultName + " " + target);
    activeFaultCount++;
    checker.recordReplicaFault();
    return this::endFault;
  }

  /** Reports a violation of the scenario's own promise unless {@code condition} holds. */
  public void require(boolean condition, String invariant, String description) {
    if (!condition) {
      printProgress("VIOLATION " + invariant + ": " + description);
      checker.reportViolation(name, invariant, description);
    }
  }

  /** Like {@link #require}, for a bound that only a fast machine can meet. */
  public void requireTiming(boolean condition, String invariant, String description) {
    require(condition || !options.timingChecks(), invariant, description);
  }

  /**
   * Requires that no payment so far has failed. Without timing checks it allows timeouts, which a
   * starved machine causes by itself.
   */
  public void requireNoMisses() {
    Map<String, Long> misses = getPayments().getMissCounts();
    require(
        options.timingChecks() ? misses.isEmpty() : TIMEOUT_REASONS.containsAll(misses.keySet()),
        "NoFailedPayment",
        "the misses are " + misses);
  }

  /** Adds a property to the report. If it is recorded again, the highest value stays. */
  public synchronized void recordMeasurement(String key, long value) {
    measurements.merge(key, value, Math::max);
  }

  /** Waits until {@code nodes} accept connections, ready or not. A stopped node fails. */
  public void waitUntilListening(List<NodeId> nodes) {
    for (NodeId node : nodes) {
      Waits.waitUntil(
          node + " accepts connections",
          () -> {
            requireRunning(node);
            return NodeProcesses.isListening(cluster, node);
          });
    }
  }

  /** Waits until {@code nodes} are ready and their zones have leaders. A stopped node fails. */
  public void waitUntilReady(List<NodeId> nodes) {
    List<String> problems = new ArrayList<>();
    boolean isReady =
        Waits.tryWaitUntil(
            Waits.RECOVERY_TIMEOUT,
            () -> {
              nodes.forEach(this::requireRunning);
              problems.clear();
              Waits.sleep(Duration.ofMillis(100));
              return !problems.addAll(StatusClient.listProblems(cluster.fetchStatuses(nodes)));
            });
    if (!isReady) {
      throw new ScenarioFailure("the nodes did not recover: " + String.join("; ", problems));
    }
  }

  /** Waits until every node is ready, and new payments become final between all zones. */
  public void waitUntilHealthy() {
    waitUntilReady(cluster.listNodes());
    long now = System.nanoTime();
    for (int zone = 0; zone < options.zoneCount(); zone++) {
      waitForPayment(now, zone, zone);
      waitForPayment(now, zone, (zone + 1) % options.zoneCount());
    }
  }

  /** Waits until {@code nereid status} would succeed. */
  public void waitUntilChecksPass() {
    try (StatusClient client = new StatusClient(cluster.getClientConfig(), STATUS_TIMEOUT)) {
      if (!Waits.tryWaitUntil(Waits.RECOVERY_TIMEOUT, () -> client.assessNetwork().isHealthy())) {
        throw new ScenarioFailure("checks still fail: " + client.assessNetwork().problems());
      }
    }
  }

  /** Waits for a final payment that was due after {@code time}; returns the milliseconds since. */
  public long waitForPayment(long time, int senderZone, int recipientZone) {
    Waits.waitUntil(
        "a final payment from zone " + senderZone + " to zone " + recipientZone,
        () -> getPayments().hasFinalSince(time, senderZone, recipientZone));
    return Waits.measureMillis(time);
  }

  /** Runs {@code nereid operator rotate-key} or {@code rebuild}, without waiting for leaders. */
  public void replaceKeys(ZoneOperator.KeyChange change, List<Integer> zones) {
    try (Connection connection = Connection.open(cluster.getClientConfig())) {
      KeyReplacement.Request request =
          new KeyReplacement.Request(change, zones, null, Waits.RECOVERY_TIMEOUT);
      new KeyReplacement(cluster.getDeployment(), connection, request, this::printProgress)
          .registerKeys(false);
    }
  }

  private void requireRunning(NodeId node) {
    if (!cluster.isRunning(node)) {
      throw new ScenarioFailure(
          node + " stopped by itself: " + NodeProcesses.findHaltMessage(cluster, node));
    }
  }

  private synchronized void endFault() {
    if (--activeFaultCount == 0) {
      checker.recordHeal();
    }
  }

  private ChaosReport runScenario(Scenario scenario) {
    List<Violation> violations;
    try {
      log.accept("Funding the accounts");
      clients.start(random);
      startTime = System.nanoTime();
      scenario.run(this);
      if (scenario.endsIdle()) {
        printProgress("Reading back every channel");
        clients.finish();
        scenario.checkResult(this);
        StoredBlocks.recordBlocks(this);
      }
      violations = scenario.endsIdle() ? checker.finish() : checker.listViolations();
    } catch (ScenarioFailure | ApiException | VerificationException | ClusterException e) {
      // The final checks assume an idle network, and would only add noise.
      require(false, "Progress", String.valueOf(e.getMessage()));
      violations = checker.listViolations();
    }
    Map<String, Long> counts = clients.countObservations();
    synchronized (this) {
      counts.putAll(measurements);
      return new ChaosReport(
          name,
          BigInteger.valueOf(options.seed()),
          BigInteger.valueOf(getPayments().getFinalCount()),
          List.copyOf(faults),
          violations.stream().map(Violation::toString).toList(),
          counts);
    }
  }
}
