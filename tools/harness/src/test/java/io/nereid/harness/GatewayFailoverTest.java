package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.api.CreditPage;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.ledger.Claim;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What a gateway's clients see after a gateway, a leader or a zone is lost. */
class GatewayFailoverTest extends GatewayFixture {
  private static final int MAX_STREAMS_PER_CHAIN = 256;

  @Test
  void streamsOfADeadGatewayReopenAtAnother() {
    assertThat(openStreams(GATEWAY, merchant, 200)).allMatch(stream -> stream.status == 200);

    simulation.getHost(GATEWAY).losePower();
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(openStreams(OTHER_GATEWAY, merchant, 200)).allMatch(stream -> stream.status == 200);
  }

  @Test
  void streamContinuesAfterAPauseThatEndedItsGatewaysSession() {
    CreditStream stream = openStreams(GATEWAY, merchant, 1).getFirst();

    simulation.getHost(GATEWAY).pause();
    simulation.runFor(Duration.ofSeconds(8));
    payInOneBatch(merchant, 3);
    simulation.getHost(GATEWAY).resume();
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(stream.listAmounts()).hasSize(3);
  }

  @Test
  void closedStreamsAndForgedTokensKeepNoStreamOut() {
    HttpRequest read = merchant.createRead("/credits/stream", Map.of(), merchant.key, null);
    for (int index = 0; index < MAX_STREAMS_PER_CHAIN; index++) {
      CreditStream stream = new CreditStream();
      Cancellable call =
          cluster
              .getClientHost()
              .getHttpClient()
              .send(cluster.getTopology().getNode(GATEWAY).url(), read, TIMEOUT, stream);
      simulation.runUntil(() -> stream.status != 0, TIMEOUT);
      call.cancel();
    }
    simulation.runFor(Duration.ofMillis(100));
    Host leader = simulation.getHost(cluster.waitForLeader(1));

    leader.pause();
    HttpRequest forged = merchant.createRead("/credits/stream", Map.of(), shopper.key, null);
    requestStreams(GATEWAY, forged, 2 * MAX_STREAMS_PER_CHAIN);
    simulation.runFor(Duration.ofMillis(10));
    List<CreditStream> streams = requestStreams(GATEWAY, read, MAX_STREAMS_PER_CHAIN + 1);
    simulation.runFor(Duration.ofMillis(10));
    leader.resume();
    payInOneBatch(merchant, 1);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(streams).filteredOn(stream -> stream.status == 429).hasSize(1);
    assertThat(streams)
        .filteredOn(stream -> stream.status == 200 && stream.listAmounts().size() == 1)
        .hasSize(MAX_STREAMS_PER_CHAIN);
  }

  @Test
  void partlyAnsweredBatchIsCompletedByTheNewLeader() {
    List<Submission> batch = shopper.signPipeline(List.of(new Account(cluster, 0, 0), merchant), 1);
    Host leader = simulation.getHost(cluster.waitForLeader(0));
    cluster.waitForLeader(1);
    simulation.runFor(Duration.ofSeconds(1));
    cluster.listWatchtowers(1).forEach(Host::pause);
    CompletableFuture<List<Outcome>> response = shopper.sendBatch(GATEWAY, batch);
    simulation.runFor(Duration.ofMillis(200));
    assertThat(response).isNotDone();

    leader.crash();
    cluster.listWatchtowers(1).forEach(Host::resume);
    simulation.runFor(Duration.ofMillis(1_500));

    assertThat(response).isDone();
    assertThat(response.join()).hasSize(2).hasOnlyElementsOfType(Outcome.Final.class);
  }

  @Test
  void partlyAnsweredBatchEndsAfterAChangeOfLeaderAlthoughItsRecipientStaysStalled() {
    List<Submission> batch = shopper.signPipeline(List.of(new Account(cluster, 0, 0), merchant), 1);
    Host leader = simulation.getHost(cluster.waitForLeader(0));
    cluster.waitForLeader(1);
    simulation.runFor(Duration.ofSeconds(1));
    cluster.listWatchtowers(1).forEach(Host::pause);
    CompletableFuture<List<Outcome>> response = shopper.sendBatch(GATEWAY, batch);
    simulation.runFor(Duration.ofMillis(200));
    assertThat(response).isNotDone();

    List<NodeId> destinations = new ArrayList<>();
    simulation
        .getNetwork()
        .addMessageObserver(
            message -> listCalls(message).forEach(_ -> destinations.add(message.destination())));
    leader.crash();
    simulation.runFor(Duration.ofMillis(1_500));
    // Only the unanswered transfer is repeated, and the client need not do that.
    assertThat(destinations).containsExactly(cluster.waitForLeader(0));

    // A leader reports a transfer as pending after 2 s.
    simulation.runFor(Duration.ofMillis(1_000));

    assertThat(response).isDone();
    assertThat(response.join())
        .hasExactlyElementsOfTypes(Outcome.Final.class, Outcome.Pending.class);
  }

  @Test
  void watchtowersServeHistoryWhileTheReplicasAreCutOffFromThem() {
    payInOneBatch(merchant, 1);

    simulation.getNetwork().partition(cluster.listReplicas(1), cluster.listWatchtowers(1));
    simulation.runFor(Duration.ofSeconds(13));

    assertServesTheCredit(Duration.ofSeconds(10));
  }

  @Test
  void watchtowersServeHistoryOfASealedZoneWhoseReplicasHaveReturned() {
    payInOneBatch(merchant, 1);
    LedgerView ledger = new LedgerView(cluster);
    Claim exit = ledger.signExit(merchant);
    cluster.listReplicas(1).forEach(Host::crash);
    assertThat(
            cluster.fetch(NodeId.LEDGER, SimulatedCluster.createPost("/v1/claims", exit)).status())
        .isEqualTo(200);
    ledger.runForBlocks(cluster.getGenesis().challengeWindow() + 10);
    assertThat(ledger.readHead().isSealed(1)).isTrue();

    cluster.listReplicas(1).forEach(Host::start);

    assertServesTheCredit(Duration.ofSeconds(20));
  }

  private void assertServesTheCredit(Duration duration) {
    for (int second = 0; second < duration.toSeconds(); second++) {
      HttpResponse response = merchant.readAt(GATEWAY, "/credits", Map.of());
      assertThat(response.status()).as("second %d", second).isEqualTo(200);
      assertThat(response.decodeJson(CreditPage.class).credits()).hasSize(1);
      simulation.runFor(Duration.ofSeconds(1));
    }
  }
}
