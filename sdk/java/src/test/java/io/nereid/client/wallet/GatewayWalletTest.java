package io.nereid.client.wallet;

import static io.nereid.client.TestWallet.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.client.ChannelViewer;
import io.nereid.client.TestWallet;
import io.nereid.client.ZoneSealedException;
import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ExitView;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.SentResponse;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GatewayWalletTest {
  private final Simulation simulation = new Simulation(9);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation, SimulatedCluster.Options.ofZones(2).withChallengeWindow(40).withGateways(2));
  private final TestWallet alice = new TestWallet(cluster, 0).fund(100);
  private final TestWallet shop = new TestWallet(cluster, 1);
  private final List<Host> gateways =
      cluster.getTopology().listNames().stream()
          .filter(node -> node.role() == NodeId.Role.GATEWAY)
          .map(simulation::getHost)
          .toList();

  @Test
  void watchtowersOldHeadDoesNotMakeEvidenceForged() {
    simulation.getHost(NodeId.LEDGER).crash();

    CompletableFuture<String> result =
        alice
            .getNetwork()
            .getVerifier()
            .verify(
                0,
                "evidence",
                (_, _) -> {
                  throw new VerificationException("zone 0 has no registered key of generation 1");
                },
                Deadline.after(alice.getNetwork().getLoop(), Duration.ofSeconds(3)));

    assertThatThrownBy(() -> alice.join(result)).isInstanceOf(ApiException.class);
  }

  @Test
  void paysAndListensThroughAnyGatewayAndIsSilentWhileIdle() {
    List<SentResponse> responses = recordResponses(alice, shop);
    ChannelViewer.Subscription<CreditRecord> credits = shop.getViewer().subscribe(Chain.CREDITS, 1);
    assertThat(credits.poll(Duration.ofSeconds(100))).isEmpty();
    assertThat(
            responses.stream()
                .map(response -> response.request().path())
                .filter(path -> !path.endsWith("/stream")))
        .isEmpty();

    for (Host gateway : gateways) {
      gateway.crash();
      assertThat(alice.pay(shop, 1, gateway.toString()).status())
          .isEqualTo(PaymentResult.Status.FINAL);
      assertThat(credits.poll(TIMEOUT)).hasSize(1);
      gateway.start();
    }
    assertThat(responses).extracting(SentResponse::server).isSubsetOf(gateways);
  }

  @Test
  void reopensLostStreamWithoutAnyOtherRequest() {
    List<SentResponse> responses = recordResponses(shop);
    ChannelViewer.Subscription<CreditRecord> credits = shop.getViewer().subscribe(Chain.CREDITS, 1);
    for (Host gateway : gateways) {
      assertThat(credits.poll(Duration.ofSeconds(10))).isEmpty();
      gateway.crash();
      alice.pay(shop, 1, gateway.toString());
      assertThat(credits.poll(Duration.ofSeconds(60))).hasSize(1);
      gateway.start();
    }
    assertThat(responses).allMatch(response -> response.request().path().endsWith("/stream"));
  }

  @Test
  void getsTheLastCreditAlthoughItsGatewayWentSilent() {
    ChannelViewer.Subscription<CreditRecord> credits = shop.getViewer().subscribe(Chain.CREDITS, 1);
    for (Host gateway : gateways) {
      assertThat(credits.poll(Duration.ofSeconds(10))).isEmpty();
      gateway.pause();
      alice.pay(shop, 1, gateway.toString());
      assertThat(credits.poll(Duration.ofSeconds(60))).hasSize(1);
      gateway.resume();
    }
  }

  @Test
  void noticesLostZoneAlthoughTheGatewayServesItsEvidence() {
    alice.pay(shop, 30, "order");
    ChannelViewer.Subscription<CreditRecord> credits =
        alice.getViewer().subscribe(Chain.CREDITS, 2);
    assertThat(credits.poll(Duration.ofSeconds(5))).isEmpty();
    cluster.listReplicas(0).forEach(Host::crash);

    for (int waitSeconds : List.of(65, 1, 30, 1)) {
      assertThatThrownBy(() -> credits.poll(Duration.ofSeconds(waitSeconds)))
          .isInstanceOf(ApiException.class);
    }
    assertThat(alice.join(alice.getCore().exit(TIMEOUT)).evidenceSource())
        .isEqualTo(EvidenceSource.WATCHTOWERS);
    assertThat(alice.waitForExitPhase(ExitView.Phase.PAID).paidTotal()).isEqualTo(Int128.of(70));
  }

  @Test
  void callsWithShortTimeoutsLeaveSilentGateway() {
    for (Host gateway : gateways) {
      gateway.pause();
      alice.join(alice.getCore().getBalance(Duration.ofSeconds(2)).exceptionally(_ -> null));
      assertThat(alice.join(alice.getCore().getBalance(Duration.ofSeconds(2))).balance())
          .isEqualTo(100);
      gateway.resume();
      simulation.runFor(Duration.ofSeconds(5));
    }
  }

  @Test
  void slowGatewaysCauseNoReadOfTheLedgerHead() {
    List<SentResponse> responses = recordResponses(alice);
    gateways.forEach(Host::pause);
    var balance = alice.getCore().getBalance(Duration.ofSeconds(30));
    simulation.runFor(Duration.ofSeconds(12));
    gateways.forEach(Host::resume);

    assertThat(alice.join(balance).balance()).isEqualTo(100);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(responses).noneMatch(response -> response.request().path().startsWith("/v1/ledger"));
  }

  @Test
  void findsASealOnceTheGatewayReportsTheZoneUnavailable() {
    cluster.listReplicas(0).forEach(Host::crash);
    alice.join(alice.getCore().exit(TIMEOUT));
    alice.waitForExitPhase(ExitView.Phase.PAID);
    TestWallet neighbor = new TestWallet(cluster, 0);
    var view =
        neighbor
            .getNetwork()
            .createReader(ReadCredentials.ofOwner(0, SigningKey.generate(simulation.getRandom())))
            .getView(Duration.ofSeconds(60));
    simulation.runFor(Duration.ofSeconds(7));

    assertThat(view).isDone();
    assertThatThrownBy(() -> neighbor.join(view)).isInstanceOf(ZoneSealedException.class);
  }

  @Test
  void reportsAnOutageOfAllGatewaysAndResumesWithoutAnyOtherRequest() {
    ChannelViewer.Subscription<CreditRecord> credits = shop.getViewer().subscribe(Chain.CREDITS, 1);
    assertThat(credits.poll(Duration.ofSeconds(10))).isEmpty();
    List<SentResponse> responses = recordResponses(shop);

    gateways.forEach(Host::crash);
    for (int i = 0; i < 10; i++) {
      assertThatThrownBy(() -> credits.poll(Duration.ofSeconds(10)))
          .hasMessageContaining("no gateway");
    }
    gateways.forEach(Host::start);

    assertThat(credits.poll(Duration.ofSeconds(10))).isEmpty();
    alice.pay(shop, 1, "order");
    assertThat(credits.poll(TIMEOUT)).hasSize(1);
    assertThat(responses).allMatch(response -> response.request().path().endsWith("/stream"));
  }

  private List<SentResponse> recordResponses(TestWallet... wallets) {
    List<SentResponse> responses = new ArrayList<>();
    simulation
        .getNetwork()
        .addResponseObserver(
            response -> {
              if (Stream.of(wallets).anyMatch(wallet -> wallet.getHost() == response.client())) {
                responses.add(response);
              }
            });
    return responses;
  }

  @Test
  void exitsWithoutAnyGateway() {
    alice.pay(shop, 30, "order");
    gateways.forEach(Host::crash);
    TestWallet restored = alice.restoreFromKey();

    assertThat(restored.join(restored.getCore().exit(TIMEOUT)).evidenceSource())
        .isEqualTo(EvidenceSource.WATCHTOWERS);
    assertThat(restored.waitForExitPhase(ExitView.Phase.PAID).paidTotal()).isEqualTo(Int128.of(70));
  }
}
