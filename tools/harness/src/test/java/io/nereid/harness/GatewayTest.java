package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.gateway.GatewayOptions;
import io.nereid.peer.api.ZoneOperations;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.CreditPage;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.net.Topic;
import io.nereid.simulator.Host;
import io.nereid.simulator.NetworkConditions;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway in front of two zones. */
class GatewayTest {
  private static final NodeId GATEWAY = NodeId.ofGateway(0);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private Simulation simulation;
  private SimulatedCluster cluster;
  private Account shopper;
  private Account merchant;

  private void startCluster(long seed) {
    simulation = new Simulation(seed);
    cluster = new SimulatedCluster(simulation, SimulatedCluster.Options.ofZones(2).withGateways(1));
    shopper = new Account(cluster, 0, 10_000);
    merchant = new Account(cluster, 1, 0);
    cluster.waitForLeader(1);
  }

  @Test
  void answersEveryKindOfRouteAsItsNodeDoes() {
    startCluster(1);
    Submission payment = shopper.sign(merchant, 25);
    assertThat(submit(payment)).isInstanceOf(Outcome.Final.class);
    simulation.runFor(Duration.ofSeconds(1));

    NodeId leader = cluster.waitForLeader(0);
    Map<String, String> query = Map.of("sequence", "1");
    for (String suffix :
        List.of("/states", "/credits", "/evidence", "/transfers/" + payment.transfer().id())) {
      HttpRequest read = shopper.createRead(suffix, query, shopper.key, null);
      HttpResponse direct = cluster.fetch(leader, read);
      assertThat(direct.status()).isEqualTo(200);
      assertThat(cluster.fetch(GATEWAY, read).body()).as(suffix).isEqualTo(direct.body());
    }
    assertThat(readView(shopper).balance().toLongExact()).isEqualTo(9_975);
    assertThat(cluster.fetch(GATEWAY, HttpRequest.ofGet("/v1/genesis")).decodeJson(Genesis.class))
        .isEqualTo(cluster.getGenesis());
    for (String path : List.of("/v1/ledger/head", "/v1/audit", "/v1/zones/1/hashes/1")) {
      assertThat(cluster.fetch(GATEWAY, HttpRequest.ofGet(path)).status()).as(path).isEqualTo(200);
    }
    assertThat(cluster.fetch(GATEWAY, HttpRequest.ofGet("/v1/absent")).status()).isEqualTo(404);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void newGatewayHoldsAStreamUntilItsZoneIsBackOrATimeout(boolean isZoneRestarted) {
    startCluster(1);
    cluster.listReplicas(1).forEach(Host::crash);
    simulation.getHost(GATEWAY).crash();
    simulation.getHost(GATEWAY).start();
    simulation.runFor(Duration.ofSeconds(1));

    CreditStream stream = requestStream(1);
    simulation.runFor(Duration.ofSeconds(15));
    assertThat(stream.status).isZero();
    if (isZoneRestarted) {
      cluster.listReplicas(1).forEach(Host::start);
    }
    simulation.runFor(Duration.ofSeconds(25));

    assertThat(stream.status).isEqualTo(isZoneRestarted ? 200 : 503);
  }

  @Test
  void addsItsOwnStageToAPaymentsTrace() {
    startCluster(1);

    HttpResponse response = cluster.await(shopper.send(GATEWAY, shopper.sign(merchant, 25)));

    assertThat(response.headers().get("server-timing"))
        .startsWith("queue;dur=")
        .contains(",gateway;dur=")
        .doesNotContain(",gateway;dur=0.00");
  }

  @Test
  void refusesATokenThatTheOwnerDidNotSign() {
    startCluster(1);
    for (String suffix : List.of("", "/credits", "/credits/stream")) {
      HttpRequest forged = merchant.createRead(suffix, Map.of(), shopper.key, null);
      assertThat(cluster.fetch(GATEWAY, forged).status()).as(suffix).isEqualTo(401);
    }
  }

  @Test
  void limitsAChannelsReadsWithoutCountingAStrangers() {
    startCluster(1);
    int limit = GatewayOptions.DEFAULT.channelReadsPerSecond();

    assertThat(fetchRepeatedly(shopper.createRead("", Map.of(), merchant.key, null), 2 * limit))
        .containsOnly(401);
    List<Integer> statuses =
        fetchRepeatedly(shopper.createRead("", Map.of(), shopper.key, null), 2 * limit);

    assertThat(statuses).containsOnly(200, ErrorCode.OVERLOADED.getHttpStatus());
    assertThat(Collections.frequency(statuses, 200)).isGreaterThanOrEqualTo(limit);
    assertThat(readView(merchant).balance().toLongExact()).isZero();
    assertThat(submit(shopper.sign(merchant, 25))).isInstanceOf(Outcome.Final.class);
  }

  @Test
  void pushesALiveCreditWithoutAReadAndSendsOnlyKeepAlivesWhileIdle() {
    startCluster(1);
    CreditStream stream = openStream(1);
    Submission payment = shopper.sign(merchant, 25);
    List<Integer> operationIds = new ArrayList<>();
    simulation
        .getNetwork()
        .addMessageObserver(
            message ->
                GatewayFixture.listCalls(message)
                    .forEach(it -> operationIds.add(it.operationId())));

    submit(payment);
    simulation.runFor(Duration.ofSeconds(45));

    assertThat(stream.listAmounts()).containsExactly(25L);
    assertThat(operationIds).containsExactly(ZoneOperations.SUBMIT.id());
    assertThat(stream.countKeepAlives()).isEqualTo(1);
    assertThat(stream.hasEnded).isFalse();
    simulation.runUntil(() -> stream.hasEnded, Duration.ofSeconds(16));
  }

  @Test
  void sendsAKeepAliveOnlyAfterASilence() {
    startCluster(1);
    CreditStream stream = openStream(1);
    simulation.runFor(Duration.ofSeconds(15));
    submit(shopper.sign(merchant, 25));

    simulation.runFor(Duration.ofSeconds(34));
    assertThat(stream.countKeepAlives()).isZero();
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(stream.countKeepAlives()).isEqualTo(1);
  }

  @Test
  void sendsAKeepAliveThatWasDueDuringAnOutageSoonAfterIt() {
    startCluster(1);
    CreditStream stream = openStream(1);
    simulation.runFor(Duration.ofSeconds(30));
    cluster.listReplicas(1).forEach(Host::crash);
    simulation.runFor(Duration.ofSeconds(6));
    assertThat(stream.countKeepAlives()).isZero();

    cluster.listReplicas(1).forEach(Host::restart);

    simulation.runUntil(() -> stream.countKeepAlives() == 1, Duration.ofSeconds(9));
  }

  @Test
  void sendsNoKeepAliveWhileTheZoneIsDown() {
    startCluster(1);
    CreditStream stream = openStream(1);
    cluster.listReplicas(1).forEach(Host::crash);

    simulation.runFor(Duration.ofSeconds(45));

    assertThat(stream.countKeepAlives()).isZero();
  }

  @Test
  void servesHistoryFromTheWatchtowersWhileTheZoneIsDown() {
    startCluster(1);
    submit(shopper.sign(merchant, 25));
    cluster.listReplicas(1).forEach(Host::crash);
    simulation.runFor(Duration.ofSeconds(3));

    HttpRequest read = merchant.createRead("/credits", Map.of(), merchant.key, null);
    assertThat(cluster.fetch(GATEWAY, read).decodeJson(CreditPage.class).credits()).hasSize(1);
    HttpRequest view = merchant.createRead("", Map.of(), merchant.key, null);
    assertThat(cluster.fetch(GATEWAY, view).status()).isEqualTo(503);
  }

  @Test
  void holdsAPaymentAndAStreamThroughTheDeathOfBothLeaders() {
    startCluster(1);
    CreditStream stream = openStream(1);
    Submission payment = shopper.sign(merchant, 25);
    List.of(cluster.waitForLeader(0), cluster.waitForLeader(1))
        .forEach(leader -> simulation.getHost(leader).crash());
    Duration start = simulation.getElapsedTime();

    assertThat(submit(payment)).isInstanceOf(Outcome.Final.class);
    simulation.runUntil(() -> !stream.listAmounts().isEmpty(), TIMEOUT);

    assertThat(simulation.getElapsedTime().minus(start)).isLessThan(Duration.ofMillis(1_500));
    assertThat(stream.hasEnded).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void streamsEveryCreditOnceOverALossyNetworkWithLeaderChanges(long seed) {
    startCluster(seed);
    shopper.submit(shopper.sign(merchant, 1));
    CreditStream stream = openStream(1);
    NetworkConditions lossy =
        NetworkConditions.RELIABLE.withLoss(0.2).withDuplication(0.2).withReordering(0.2);
    Host gateway = simulation.getHost(GATEWAY);
    for (Host replica : cluster.listReplicas(1)) {
      simulation.getNetwork().setConditions(replica, gateway, lossy);
      simulation.getNetwork().setConditions(gateway, replica, lossy);
    }

    for (int amount = 2; amount <= 40; amount++) {
      shopper.submit(shopper.sign(merchant, amount));
      if (amount % 15 == 0) {
        simulation.getHost(cluster.waitForLeader(1)).restart();
      }
    }
    simulation.runUntil(() -> stream.listAmounts().size() >= 40, TIMEOUT);

    assertThat(stream.listAmounts()).isEqualTo(LongStream.rangeClosed(1, 40).boxed().toList());
    assertThat(stream.hasEnded).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2_000, 10_000})
  void deliversALostCreditThatNoOtherFollows(int outageMillis) {
    startCluster(1);
    CreditStream stream = openStream(1);
    Host gateway = simulation.getHost(GATEWAY);
    Host leader = simulation.getHost(cluster.waitForLeader(1));
    simulation.getNetwork().setConditions(leader, gateway, NetworkConditions.RELIABLE.withLoss(1));
    shopper.submit(shopper.sign(merchant, 25));
    simulation.runFor(Duration.ofMillis(outageMillis));
    assertThat(stream.listAmounts()).isEmpty();

    simulation.getNetwork().setConditions(leader, gateway, NetworkConditions.RELIABLE);
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(stream.listAmounts()).containsExactly(25L);
  }

  @Test
  void sharesRequestsForTheLedgersHeadAndServesItWithoutTheLedger() {
    startCluster(1);
    List<NodeId> destinations = new ArrayList<>();
    simulation
        .getNetwork()
        .addMessageObserver(
            message ->
                GatewayFixture.listCalls(message)
                    .forEach(_ -> destinations.add(message.destination())));
    simulation.getHost(NodeId.LEDGER).crash();

    List<CompletableFuture<HttpResponse>> responses =
        Stream.generate(() -> cluster.send(GATEWAY, HttpRequest.ofGet("/v1/ledger/head"), TIMEOUT))
            .limit(50)
            .toList();

    responses.forEach(
        it -> cluster.await(it).decodeJson(LedgerHead.class).verify(cluster.getGenesis()));
    assertThat(destinations).filteredOn(NodeId.LEDGER::equals).hasSize(2);
  }

  @Test
  void servesTheHeadOfARestartedLedgerWhileWatchtowersAreSilent() {
    startCluster(1);
    HttpRequest head = HttpRequest.ofGet("/v1/ledger/head");
    cluster.listWatchtowers(0).forEach(Host::crash);
    simulation.getHost(NodeId.LEDGER).crash();
    var _ = cluster.send(GATEWAY, head, TIMEOUT);
    simulation.runFor(Duration.ofMillis(700));
    simulation.getHost(NodeId.LEDGER).start();

    assertThat(cluster.await(cluster.send(GATEWAY, head, Duration.ofSeconds(1))).status())
        .isEqualTo(200);
  }

  @Test
  void dropsAGatewaysMessagesOnOtherTopics() {
    startCluster(1);
    Topic<Long> closed = Topic.of(250, Long.class);
    Topic<Long> open = Topic.ofGateways(251, Long.class);
    List<Long> received = new ArrayList<>();
    Network ledger = simulation.getHost(NodeId.LEDGER).getEnvironment().network();
    ledger.subscribe(closed, (_, value) -> received.add(value));
    ledger.subscribe(open, (_, value) -> received.add(value));

    Network gateway = simulation.getHost(GATEWAY).getEnvironment().network();
    gateway.send(NodeId.LEDGER, closed, 1L);
    gateway.send(NodeId.LEDGER, open, 2L);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(received).containsExactly(2L);
  }

  private Outcome submit(Submission submission) {
    return shopper.decodeOutcome(submission, cluster.await(shopper.send(GATEWAY, submission)));
  }

  private ChannelView readView(Account account) {
    return cluster
        .fetch(GATEWAY, account.createRead("", Map.of(), account.key, null))
        .decodeJson(ChannelView.class);
  }

  private List<Integer> fetchRepeatedly(HttpRequest request, int count) {
    List<Integer> statuses = new ArrayList<>();
    while (statuses.size() < count) {
      Stream.generate(() -> cluster.send(GATEWAY, request, TIMEOUT))
          .limit(200)
          .toList()
          .forEach(response -> statuses.add(cluster.await(response).status()));
    }
    return statuses;
  }

  private CreditStream openStream(long from) {
    CreditStream stream = requestStream(from);
    simulation.runUntil(() -> stream.status == 200, TIMEOUT);
    return stream;
  }

  private CreditStream requestStream(long from) {
    CreditStream stream = new CreditStream();
    cluster
        .getClientHost()
        .getHttpClient()
        .send(
            cluster.getTopology().getNode(GATEWAY).streamUrl(),
            merchant.createRead(
                "/credits/stream", Map.of("from", Long.toString(from)), merchant.key, null),
            Duration.ofMinutes(5),
            stream);
    return stream;
  }
}
