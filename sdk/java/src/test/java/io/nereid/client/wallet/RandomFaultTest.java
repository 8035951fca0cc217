package io.nereid.client.wallet;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.TestWallet;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.ExitView;
import io.nereid.simulator.Host;
import io.nereid.simulator.SimulatedNetwork;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Two copies of a wallet pay overlapping references while they, the zones and the network fail. */
class RandomFaultTest {
  private static final int REFERENCE_COUNT = 60;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("nereid.seedCount", 8));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void paysEachReferenceOnce(long seed) {
    SimulatedCluster cluster = TestWallet.startCluster(seed);
    Simulation simulation = cluster.getSimulation();
    RandomGenerator random = simulation.getRandom();
    TestWallet original = new TestWallet(cluster, 0).fund(1_000);
    List<TestWallet> copies = List.of(original, original.restoreFromKey());
    TestWallet shop = new TestWallet(cluster, 1);
    List<CompletableFuture<PaymentResult>> results = new ArrayList<>();

    for (int step = 0; step < 40; step++) {
      TestWallet wallet = copies.get(random.nextInt(2));
      for (int i = random.nextInt(6); i > 0; i--) {
        Payment payment = new Payment(shop.getAddress(), 1, "r" + random.nextInt(REFERENCE_COUNT));
        results.add(wallet.getCore().pay(payment, Duration.ofMillis(random.nextInt(1, 3_000))));
      }
      simulation.runFor(
          Duration.ofNanos(random.nextLong(random.nextBoolean() ? 10_000_000 : 1_000_000_000)));
      injectFault(cluster, wallet.getHost(), random);
    }
    simulation.getNetwork().heal();
    simulation.runFor(Duration.ofSeconds(30));

    for (TestWallet wallet : copies) {
      assertThat(wallet.joinAll(wallet.startPayments(shop, "r", REFERENCE_COUNT)))
          .allMatch(result -> result.status() == Status.FINAL);
    }
    assertThat(shop.getBalance()).isEqualTo(REFERENCE_COUNT);
    for (CompletableFuture<PaymentResult> result : results) {
      if (result.isDone() && result.join().debit() != null) {
        assertThat(
                original
                    .getCore()
                    .findTransfer(result.join().payment().toKey())
                    .map(stored -> stored.transfer().terms()))
            .contains(result.join().debit().terms());
      }
    }
    assertThat(original.join(original.getCore().synchronize(TIMEOUT)).inFlightCount()).isZero();
  }

  /**
   * Copies in three zones pay the same references, and the first zone's channel exits meanwhile.
   * Odd seeds use a key with a home zone, and even ones a key of an earlier release.
   */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void paysEachReferenceOnceAcrossZones(long seed) {
    Simulation simulation = new Simulation(seed);
    SimulatedCluster cluster =
        new SimulatedCluster(
            simulation, SimulatedCluster.Options.ofZones(3).withChallengeWindow(4_000));
    RandomGenerator random = simulation.getRandom();
    boolean hasHomeZone = seed % 2 == 1;
    TestWallet first =
        hasHomeZone ? TestWallet.withHomeKey(cluster, 0) : new TestWallet(cluster, 0);
    List<TestWallet> copies = List.of(first, first.restoreInZone(1), first.restoreInZone(2));
    TestWallet employer = new TestWallet(cluster, 1).fund(3_000);
    copies.forEach(copy -> employer.pay(copy, 1_000, "salary"));
    TestWallet shop = new TestWallet(cluster, 1);
    int exitStep = random.nextInt(30);
    // Until then, only the other zones' copies try to pay.
    int firstCopyStartStep = random.nextInt(exitStep + 1);

    for (int step = 0; step < 60; step++) {
      if (step == exitStep) {
        assertThat(copies.subList(1, 3))
            .allMatch(copy -> !hasHomeZone || copy.getCore().getStoredBalance().sequence() == 0);
      }
      if (step >= exitStep && step % 5 == exitStep % 5) {
        var _ = first.getCore().exit(TIMEOUT);
      }
      for (int i = random.nextInt(6); i > 0; i--) {
        Payment payment = new Payment(shop.getAddress(), 1, "r" + random.nextInt(REFERENCE_COUNT));
        AsyncWallet payer =
            copies.get(random.nextInt(step < firstCopyStartStep ? 1 : 0, 3)).getCore();
        var _ = payer.pay(payment, Duration.ofMillis(random.nextInt(1, 3_000)));
      }
      simulation.runFor(
          Duration.ofNanos(random.nextLong(random.nextBoolean() ? 10_000_000 : 1_000_000_000)));
      injectFault(cluster, copies.get(random.nextInt(3)).getHost(), random);
    }
    simulation.getNetwork().heal();
    simulation.runFor(Duration.ofSeconds(30));
    // Two channels that started together may both be refused, until one of them exits.
    for (TestWallet closed : copies.subList(0, 2)) {
      closed.join(closed.getCore().exit(TIMEOUT));
      closed.waitForExitPhase(ExitView.Phase.CHALLENGE_WINDOW);
    }

    for (TestWallet wallet : copies.reversed()) {
      assertThat(wallet.joinAll(wallet.startPayments(shop, "r", REFERENCE_COUNT)))
          .allMatch(result -> result.status() == Status.FINAL);
    }
    assertThat(shop.getBalance()).isEqualTo(REFERENCE_COUNT);
  }

  private static void injectFault(SimulatedCluster cluster, Host wallet, RandomGenerator random) {
    SimulatedNetwork network = cluster.getSimulation().getNetwork();
    Host replica =
        cluster
            .listReplicas(random.nextInt(cluster.getTopology().getZoneCount()))
            .get(random.nextInt(3));
    switch (random.nextInt(12)) {
      case 0 -> wallet.restart();
      case 1, 2 -> {
        Host host = random.nextBoolean() ? wallet : replica;
        host.losePower();
        host.start();
      }
      case 3 -> {
        wallet.crash();
        wallet.getDrive().wipe();
        wallet.start();
      }
      case 4 -> network.isolate(random.nextBoolean() ? wallet : replica);
      case 5 -> network.partitionOneWay(cluster.listReplicas(0), List.of(wallet));
      case 6 -> network.partition(cluster.listReplicas(0), cluster.listReplicas(1));
      case 7 -> wallet.stepClock(Duration.ofSeconds(random.nextInt(-3_600, 3_600)));
      default -> network.heal();
    }
  }
}
