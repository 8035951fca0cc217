package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.gateway.GatewayNode;
import io.nereid.peer.watchtower.BlockId;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.OperatorOrder;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import io.nereid.zone.replica.ReplicaKey;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A gateway's one session with a group of two zones, which share no watchtower. */
class GatewayGroupTest {
  private static final NodeId GATEWAY = NodeId.ofGateway(0);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          SimulatedCluster.Options.ofZones(2)
              .withGroupSize(2)
              .withWatchtowers(6)
              .withBlockIntervalMillis(250)
              .withChallengeWindow(80)
              .withGateways(1));
  private final LedgerView ledger = new LedgerView(cluster);
  private final List<Account> shoppers =
      List.of(new Account(cluster, 0, 100), new Account(cluster, 1, 100));
  private final List<Account> merchants =
      List.of(new Account(cluster, 0, 0), new Account(cluster, 1, 0));
  private final List<CreditStream> streams = merchants.stream().map(this::openStream).toList();

  @Test
  void streamWaitsAtTheNewLeaderUntilItsZoneCanSign() {
    pay(1, 1);
    cluster.listWatchtowers(1).forEach(Host::pause);
    simulation.getHost(cluster.waitForLeader(0)).crash();

    pay(0, 2);
    assertThat(getStatus().zonesWithoutLeader()).containsExactly(1);
    cluster.listWatchtowers(1).forEach(Host::resume);
    pay(1, 3);

    assertThat(streams)
        .extracting(CreditStream::listAmounts)
        .containsExactly(List.of(2L), List.of(1L, 3L));
  }

  @Test
  void streamOutlivesItsZonesKeyWhileTheOtherZoneKeepsItsLeader() {
    pay(1, 1);
    NodeId leader = cluster.waitForLeader(0);

    replaceKey(1);
    pay(0, 2);
    pay(1, 3);

    assertThat(cluster.waitForLeader(0)).isEqualTo(leader);
    assertThat(cluster.findStatus(cluster.waitForLeader(1)).orElseThrow().generation())
        .isEqualTo(1);
    assertThat(streams)
        .extracting(CreditStream::listAmounts)
        .containsExactly(List.of(2L), List.of(1L, 3L));
  }

  /** Pays through the gateway, and waits for the credit in the merchant's stream. */
  private void pay(int zone, long amount) {
    Account shopper = shoppers.get(zone);
    Submission payment = shopper.sign(merchants.get(zone), amount);
    assertThat(shopper.decodeOutcome(payment, cluster.await(shopper.send(GATEWAY, payment))))
        .isInstanceOf(Outcome.Final.class);
    simulation.runUntil(
        () -> streams.get(zone).listAmounts().contains(amount), Duration.ofSeconds(1));
  }

  private void replaceKey(int zone) {
    submitOrder(zone, new OperatorOrder.RetireKey(0));
    ledger.runForBlocks(4);
    long height =
        cluster
            .listWatchtowers(zone)
            .getFirst()
            .getMetrics()
            .getValue("nereid_watchtower_synced_height", "zone", "" + zone);
    BlockId cut =
        cluster
            .fetch(GATEWAY, HttpRequest.ofGet("/v1/zones/" + zone + "/hashes/" + height))
            .decodeJson(BlockId.class);
    SigningKey key = SigningKey.generate(simulation.getRandom());
    cluster.installZoneKey(zone, 1, new ReplicaKey(key, 0));
    submitOrder(zone, new OperatorOrder.RegisterKey(1, key.getPublicKey(), height, cut.hash()));
    ledger.runForBlocks(2);
  }

  private void submitOrder(int zone, OperatorOrder.Action action) {
    cluster.submitClaim(
        new OperatorOrder(cluster.getGenesis().computeNetworkId(), zone, action)
            .sign(cluster.getOperatorKey()));
  }

  private GatewayNode.Status getStatus() {
    return cluster
        .fetch(GATEWAY, HttpRequest.ofGet("/v1/status"))
        .decodeJson(GatewayNode.Status.class);
  }

  private CreditStream openStream(Account merchant) {
    CreditStream stream = new CreditStream();
    cluster
        .getClientHost()
        .getHttpClient()
        .send(
            cluster.getTopology().getNode(GATEWAY).streamUrl(),
            merchant.createRead("/credits/stream", Map.of(), merchant.key, null),
            Duration.ofMinutes(5),
            stream);
    simulation.runUntil(() -> stream.status == 200, Duration.ofSeconds(30));
    return stream;
  }
}
