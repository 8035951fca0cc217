package io.nereid.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.submit.Submitter;
import io.nereid.client.submit.SubmitterObserver;
import io.nereid.client.submit.SubmitterOptions;
import io.nereid.client.submit.WireFormat;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.channel.Transfer;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import io.nereid.testkit.load.PaymentResult.Status;
import io.nereid.testkit.load.TraceWorkload.Row;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The engine against the real servers, under simulation. */
class LoadEngineTest {
  private static final int ZONES = 2;
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(30);
  private static final Workload WORKLOAD =
      new GeneratedWorkload(
          ZONES,
          40,
          6,
          150,
          40,
          40,
          GeneratedWorkload.DEFAULT_SKEW,
          Duration.ZERO,
          Duration.ofSeconds(3),
          1);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, SimulatedCluster.Options.ofZones(ZONES));
  private final Host host = cluster.getClientHost();
  private final Map<Long, PaymentResult> results = new TreeMap<>();
  private final List<String> violations = new ArrayList<>();
  private int supersededCount;

  /** What happens to the busiest zone's leader. */
  enum LeaderFault {
    CRASH,
    PAUSE,
    ISOLATE
  }

  @BeforeEach
  void waitForLeaders() {
    IntStream.range(0, ZONES).forEach(cluster::waitForLeader);
  }

  @ParameterizedTest
  @EnumSource(WireFormat.class)
  void finalizesEveryPayment(WireFormat format) {
    long[] balances =
        runWorkload(fundEngine(WORKLOAD, Shard.ALL, SubmitterOptions.DEFAULT.withFormat(format)));

    assertThat(results.values())
        .hasSizeGreaterThan(400)
        .allMatch(result -> result.status() == Status.FINAL);
    assertThat(balances).isEqualTo(replaySequentially(WORKLOAD, new ArrayList<>()));
    assertThat(violations).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(LeaderFault.class)
  void followsANewLeaderWithinASecond(LeaderFault fault) {
    LoadEngine engine = fundEngine(WORKLOAD);
    Host leader = simulation.getHost(cluster.waitForLeader(WORKLOAD.findBusiestZone()));
    simulation.schedule(
        Duration.ofSeconds(1),
        switch (fault) {
          case CRASH -> leader::crash;
          case PAUSE -> leader::pause;
          case ISOLATE -> () -> simulation.getNetwork().isolate(leader);
        });
    runWorkload(engine);

    assertThat(results.values()).allMatch(result -> result.status() == Status.FINAL);
    assertThat(results.values().stream().mapToLong(PaymentResult::latencyNanos).max().orElseThrow())
        .isLessThan(fault == LeaderFault.CRASH ? 100_000_000L : 1_000_000_000L);
    assertThat(cluster.waitForLeader(WORKLOAD.findBusiestZone())).isNotEqualTo(leader.getNodeId());
    assertThat(violations).isEmpty();
  }

  @Test
  void signsPipelinedPaymentsAgainAfterARefusal() {
    // Bursts of one sender, alternately to another zone and to its own.
    List<Row> rows =
        IntStream.range(0, 100)
            .mapToObj(i -> new Row(i / 10 * 800_000L, 0, 1 + i % 2, 10))
            .toList();
    LoadEngine engine = fundEngine(new TraceWorkload(rows, ZONES, 3));
    List<Host> otherZone = new ArrayList<>(cluster.listReplicas(1));
    otherZone.addAll(
        cluster.listWatchtowers(1).stream()
            .filter(tower -> !cluster.listWatchtowers(0).contains(tower))
            .toList());
    simulation.getNetwork().partition(cluster.listReplicas(0), otherZone);
    simulation.schedule(Duration.ofSeconds(6), simulation.getNetwork()::heal);
    runWorkload(engine);

    assertThat(supersededCount).isPositive();
    assertThat(results.values())
        .filteredOn(result -> result.status() != Status.FINAL)
        .isNotEmpty()
        .allMatch(
            result -> result.reason().equals("link_down") && result.payment().recipient() == 1);
    assertThat(violations).isEmpty();
  }

  @Test
  void matchesASequentialReplayOfATraceWithUnfundedAndDependentRows() {
    SplittableRandom random = new SplittableRandom(1);
    List<Row> rows = new ArrayList<>();
    for (int i = 0; i < 400; i++) {
      int sender = random.nextInt(6);
      long amount = i == 200 ? Long.MAX_VALUE : random.nextLong(1, 1_500_000);
      rows.add(new Row(i * 50L, sender, (sender + random.nextInt(1, 6)) % 6, amount));
    }
    Workload trace = new TraceWorkload(rows, ZONES, 6);
    long[] balances = runWorkload(fundEngine(trace));

    List<Status> expectedStatuses = new ArrayList<>();
    assertThat(balances).isEqualTo(replaySequentially(trace, expectedStatuses));
    assertThat(results.values()).extracting(PaymentResult::status).isEqualTo(expectedStatuses);
    assertThat(results.values())
        .filteredOn(result -> result.status() == Status.ABANDONED)
        .hasSizeGreaterThan(50)
        .allMatch(result -> result.outcome() instanceof Outcome.Refused);
    assertThat(violations).isEmpty();
  }

  @Test
  void repeatsARunOnTheSameAccounts() {
    long[] firstBalances = runWorkload(fundEngine(WORKLOAD));
    LoadEngine secondEngine = fundEngine(WORKLOAD);

    assertThat(secondEngine.getAccounts().getSequence(40)).isPositive();
    assertThat(runWorkload(secondEngine)).isEqualTo(firstBalances);
    assertThat(violations).isEmpty();
  }

  @Test
  void fundsOnlyDepletedAccountsIfBalancesAreKept() {
    List<Row> rows = List.of(new Row(0, 0, 2, 400_000), new Row(0, 1, 2, 600_000));
    LoadEngine engine = fundEngine(new TraceWorkload(rows, ZONES, 3));
    runWorkload(engine);
    cluster.await(engine.fundAccounts(true));

    assertThat(IntStream.range(0, 3).mapToLong(engine.getAccounts()::getBalance))
        .containsExactly(600_000L, 1_000_000L, 2_000_000L);
  }

  @Test
  void addsUpTheExpectationsOfShards() {
    List<LoadEngine> engines =
        IntStream.range(0, 3)
            .mapToObj(index -> fundEngine(WORKLOAD, new Shard(index, 3), SubmitterOptions.DEFAULT))
            .toList();
    List<ExpectedAccounts> expectations =
        engines.stream().map(engine -> startLoad(engine, DRAIN_TIMEOUT)).toList().stream()
            .map(cluster::await)
            .toList();
    long[] balances = new long[WORKLOAD.getAccountCount()];
    for (int index = 0; index < engines.size(); index++) {
      Shard shard = new Shard(index, engines.size());
      ExpectedAccounts own = expectations.get(index);
      expectations.stream().filter(it -> !it.equals(own)).forEach(it -> own.add(it.getPart(shard)));
      long[] part = cluster.await(engines.get(index).checkAccounts(own));
      IntStream.range(0, part.length).forEach(it -> balances[shard.getAccount(it)] = part[it]);
    }

    assertThat(balances).isEqualTo(replaySequentially(WORKLOAD, new ArrayList<>()));
    assertThat(violations).isEmpty();
  }

  @Test
  void reportsABalanceThatTheOutcomesDoNotImply() {
    LoadEngine engine = fundEngine(new TraceWorkload(List.of(new Row(0, 0, 1, 5)), ZONES, 2));
    cluster.deposit(engine.getKeys().getAddress(1), 7);
    simulation.runFor(Duration.ofSeconds(2));
    runWorkload(engine);

    assertThat(violations)
        .containsExactly(
            "account 1: balance is 1000012, expected 1000005",
            "account 1: credit_sequence is 3, expected 2");
  }

  @Test
  void toleratesEitherEndOfAnUnknownPayment() {
    LoadEngine engine = fundEngine(WORKLOAD);
    simulation.schedule(Duration.ofSeconds(2), () -> cluster.listReplicas(0).forEach(Host::pause));
    ExpectedAccounts expected = cluster.await(startLoad(engine, Duration.ofSeconds(1)));
    cluster.listReplicas(0).forEach(Host::resume);
    simulation.runFor(Duration.ofSeconds(5));
    long[] balances = cluster.await(engine.checkAccounts(expected));

    assertThat(results.values()).anyMatch(result -> result.status() == Status.UNKNOWN);
    assertThat(Arrays.stream(balances).sum()).isEqualTo(46 * Workload.DEFAULT_BALANCE);
    assertThat(violations).isEmpty();
  }

  private LoadEngine fundEngine(Workload workload) {
    return fundEngine(workload, Shard.ALL, SubmitterOptions.DEFAULT);
  }

  private LoadEngine fundEngine(Workload workload, Shard shard, SubmitterOptions options) {
    LoadObserver observer =
        new LoadObserver() {
          @Override
          public void onFinished(PaymentResult result) {
            results.put(result.payment().index(), result);
          }

          @Override
          public void onSuperseded(Payment payment, Transfer terms) {
            supersededCount++;
          }

          @Override
          public void onViolation(String description) {
            violations.add(description);
          }
        };
    NetworkClient network =
        new NetworkClient(
            host.getLoop(), host.getHttpClient(), cluster.getGenesis(), cluster.getTopology());
    Submitter submitter =
        new Submitter(network, host.getHttpClient(), options, SubmitterObserver.NONE);
    LoadEngine engine =
        new LoadEngine(List.of(submitter), workload, shard, cluster.getTreasuryKey(), 1, observer);
    cluster.await(engine.deriveKeys());
    cluster.await(engine.fundAccounts());
    results.clear();
    return engine;
  }

  private CompletableFuture<ExpectedAccounts> startLoad(LoadEngine engine, Duration drainTimeout) {
    return engine.offerLoad(host.getLoop().nanoTime(), drainTimeout);
  }

  private long[] runWorkload(LoadEngine engine) {
    return cluster.await(engine.checkAccounts(cluster.await(startLoad(engine, DRAIN_TIMEOUT))));
  }

  /** Returns the final balances, and adds each payment's status to {@code statuses}. */
  private static long[] replaySequentially(Workload workload, List<Status> statuses) {
    long[] balances = new long[workload.getAccountCount()];
    Arrays.setAll(balances, workload::getInitialBalance);
    workload
        .iteratePayments(Shard.ALL)
        .forEachRemaining(
            payment -> {
              boolean funded = balances[payment.sender()] >= payment.amount();
              statuses.add(funded ? Status.FINAL : Status.ABANDONED);
              balances[payment.sender()] -= funded ? payment.amount() : 0;
              balances[payment.recipient()] += funded ? payment.amount() : 0;
            });
    return balances;
  }
}
