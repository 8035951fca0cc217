package io.nereid.client.wallet;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.client.ChannelViewer;
import io.nereid.client.TestWallet;
import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.ServerSelector;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.simulator.Host;
import io.nereid.simulator.NetworkConditions;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A gateway stops without closing a connection. All times are simulated. */
class SilentGatewayTest {
  private final Simulation simulation = new Simulation(4);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, SimulatedCluster.Options.ofZones(2).withGateways(3));
  private final TestWallet alice = TestWallet.withHomeKey(cluster, 0).fund(1_000);
  private final TestWallet shop = TestWallet.withHomeKey(cluster, 1);

  @Test
  void walletReadsAndPaysThroughAnotherWithinTwoSeconds() {
    alice.pay(shop, 1, "first");

    findGateway(alice).pause();
    assertThat(measureDuration(() -> payShop("second"))).isLessThan(Duration.ofSeconds(2));
    findGateway(alice).pause();
    assertThat(measureDuration(alice::getBalance)).isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void busySubmitterLeavesWithinAFailoversBound() {
    alice.pay(shop, 1, "first");

    findGateway(alice).pause();

    assertThat(measureDuration(this::paySteadily)).isLessThan(Duration.ofMillis(700));
  }

  @Test
  void busySubmitterStaysWithAGatewayThatWaitsForTheZone() {
    alice.pay(shop, 1, "first");
    Host gateway = findGateway(alice);

    cluster.listReplicas(0).forEach(Host::pause);
    simulation.schedule(Duration.ofSeconds(3), () -> cluster.listReplicas(0).forEach(Host::resume));
    paySteadily();

    assertThat(findGateway(alice)).isSameAs(gateway);
  }

  @Test
  void submitterKeepsAGatewayAlthoughItsLinkIsSlow() {
    alice.pay(shop, 1, "first");
    Duration delay = Duration.ofSeconds(1);
    for (String url : getSelector(alice).getUrls()) {
      setDelay(findHost(url), alice, delay);
      simulation
          .getNetwork()
          .setConditions(
              alice.getHost(), findHost(url), NetworkConditions.RELIABLE.withDelay(delay, delay));
    }
    payShop("second");
    Host gateway = findGateway(alice);

    assertThat(measureDuration(() -> payShop("third"))).isLessThan(delay.multipliedBy(3));
    assertThat(findGateway(alice)).isSameAs(gateway);
  }

  @Test
  void streamContinuesAtAnotherWithinItsKeepAliveTimeout() {
    ChannelViewer.Subscription<CreditRecord> credits = shop.getViewer().subscribe(Chain.CREDITS, 1);
    payShop("first");
    assertThat(credits.poll(TIMEOUT)).hasSize(1);

    findGateway(shop).pause();
    Duration elapsed =
        measureDuration(
            () -> {
              payShop("second");
              assertThat(credits.poll(Duration.ofMinutes(1)))
                  .extracting(CreditRecord::getCreditSequence)
                  .containsExactly(2L);
            });

    assertThat(elapsed).isLessThan(Duration.ofSeconds(45));
  }

  @Test
  void busyStreamContinuesAtAnotherWithinFourSeconds() {
    ChannelViewer.Subscription<CreditRecord> credits = openBusyStream();
    findGateway(shop).pause();

    Duration elapsed =
        measureDuration(
            () -> {
              payShop("last");
              assertThat(credits.poll(Duration.ofMinutes(1))).hasSize(1);
            });

    assertThat(elapsed).isLessThan(Duration.ofSeconds(4));
  }

  @Test
  void busyStreamKeepsItsGatewayThroughAPauseOfItsPayersAndAnOutageOfItsZone() {
    ChannelViewer.Subscription<CreditRecord> credits = openBusyStream();

    Set<HttpRequest> requests = new HashSet<>();
    simulation
        .getNetwork()
        .addResponseObserver(
            response -> {
              if (response.client() == shop.getHost()) {
                requests.add(response.request());
              }
            });

    cluster.listReplicas(1).forEach(Host::pause);
    assertThat(credits.poll(Duration.ofSeconds(15))).isEmpty();
    cluster.listReplicas(1).forEach(Host::resume);
    assertThat(credits.poll(Duration.ofMinutes(2))).isEmpty();
    payShop("last");
    assertThat(credits.poll(TIMEOUT)).hasSize(1);

    assertThat(requests).extracting(HttpRequest::query).containsExactly(Map.of("from", "1"));
  }

  @Test
  void laggingStreamContinuesAtAnotherWithNoGap() {
    ChannelViewer.Subscription<CreditRecord> credits = shop.getViewer().subscribe(Chain.CREDITS, 1);
    payShop("first");
    List<CreditRecord> received = new ArrayList<>(credits.poll(TIMEOUT));
    Host slowGateway = findGateway(shop);

    setDelay(slowGateway, shop, Duration.ofSeconds(8));
    for (int second = 0; second < 12; second++) {
      payShop("order " + second);
      simulation.runFor(Duration.ofSeconds(1));
      received.addAll(credits.poll(Duration.ofMillis(1)));
    }

    assertThat(findGateway(shop)).isNotSameAs(slowGateway);
    assertThat(received)
        .extracting(CreditRecord::getCreditSequence)
        .isEqualTo(LongStream.rangeClosed(1, 13).boxed().toList());
  }

  /** Returns a stream that has just delivered a credit every 100 ms for 5 s. */
  private ChannelViewer.Subscription<CreditRecord> openBusyStream() {
    ChannelViewer.Subscription<CreditRecord> credits = shop.getViewer().subscribe(Chain.CREDITS, 1);
    for (int index = 0; index < 50; index++) {
      simulation.runFor(Duration.ofMillis(100));
      payShop("order " + index);
      assertThat(credits.poll(TIMEOUT)).hasSize(1);
    }
    return credits;
  }

  private void payShop(String reference) {
    assertThat(alice.pay(shop, 1, reference).status()).isEqualTo(PaymentResult.Status.FINAL);
  }

  /** Starts a payment every 20 ms for 200 ms, and waits for all. */
  private void paySteadily() {
    List<CompletableFuture<PaymentResult>> results = new ArrayList<>();
    for (int index = 0; index < 10; index++) {
      results.add(alice.startPayment(shop, 1, "order " + index));
      simulation.runFor(Duration.ofMillis(20));
    }
    assertThat(alice.joinAll(results)).allMatch(it -> it.status() == PaymentResult.Status.FINAL);
  }

  private Duration measureDuration(Runnable action) {
    Duration start = simulation.getElapsedTime();
    action.run();
    return simulation.getElapsedTime().minus(start);
  }

  private void setDelay(Host source, TestWallet destination, Duration delay) {
    simulation
        .getNetwork()
        .setConditions(
            source, destination.getHost(), NetworkConditions.RELIABLE.withDelay(delay, delay));
  }

  private static ServerSelector getSelector(TestWallet wallet) {
    return wallet.getNetwork().getZone(wallet.getAddress().zone()).getServers().selector();
  }

  private Host findGateway(TestWallet wallet) {
    return findHost(getSelector(wallet).getUrl());
  }

  private Host findHost(String url) {
    return cluster.getTopology().nodes().stream()
        .filter(node -> node.url().equals(url))
        .map(node -> simulation.getHost(node.name()))
        .findFirst()
        .orElseThrow();
  }
}
