package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.api.ChainName;
import io.nereid.peer.api.PageQuery;
import io.nereid.peer.watchtower.QueryTopics;
import io.nereid.peer.watchtower.ReadPriority;
import io.nereid.protocol.api.CompactPage;
import io.nereid.protocol.api.CreditPage;
import io.nereid.protocol.api.Delegation;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.SentMessage;
import io.nereid.zone.leader.LinkUpdate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pages that go from a watchtower to a gateway, which checks them against the leader's head. */
class GatewayPagesTest extends GatewayFixture {
  private static final int STATE_COUNT = 5;

  private final Hash networkId = cluster.getGenesis().computeNetworkId();
  private final Host gateway = simulation.getHost(GATEWAY);
  private final List<Host> watchtowers = cluster.listWatchtowers(0);
  private final List<NodeId> pageReaders = new ArrayList<>();

  @BeforeEach
  void pay() {
    payInOneBatch(merchant, STATE_COUNT);
    simulation.runFor(Duration.ofSeconds(1));
    simulation
        .getNetwork()
        .addMessageObserver(
            message -> findPageRequest(message).ifPresent(_ -> pageReaders.add(message.source())));
  }

  @Test
  void pagesEqualTheLeadersWithoutPassingThroughIt() {
    List<Map<String, String>> queries =
        List.of(Map.of(), Map.of("from", "2", "limit", "2"), Map.of("from", "6"));
    List<Bytes> bodies = new ArrayList<>();
    for (Map<String, String> query : queries) {
      bodies.add(shopper.readAt(GATEWAY, "/states", query).body());
      bodies.add(merchant.readAt(GATEWAY, "/credits", query).body());
    }

    assertThat(pageReaders).containsExactly(GATEWAY, GATEWAY, GATEWAY, GATEWAY);
    assertThat(bodies)
        .containsExactlyElementsOf(
            queries.stream()
                .flatMap(
                    it -> Stream.of(shopper.read("/states", it), merchant.read("/credits", it)))
                .map(HttpResponse::body)
                .toList());
  }

  @Test
  void cachedStatesEqualTheLeaders() {
    readStates();
    payInOneBatch(merchant, 10);
    simulation.runFor(Duration.ofSeconds(1));

    // The first states precede the cache, and the second page has none of them.
    for (Map<String, String> query : List.of(Map.<String, String>of(), Map.of("from", "6"))) {
      assertThat(shopper.readAt(GATEWAY, "/states", query).body())
          .isEqualTo(shopper.read("/states", query).body());
    }
    assertThat(
            watchtowers.stream()
                .map(it -> it.getMetrics().getValue("nereid_watchtower_cached_states_read_total")))
        .containsExactly(20L, 0L, 0L);
  }

  @Test
  void reliableWatchtowerIsAvoidedOnlyBriefly() {
    Host first = watchtowers.getFirst();
    for (int count = 0; count < 10; count++) {
      readStates();
    }
    first.pause();
    readStates();
    first.resume();
    simulation.runFor(Duration.ofMillis(300));
    List<NodeId> destinations = new ArrayList<>();
    simulation
        .getNetwork()
        .addMessageObserver(
            it -> findPageRequest(it).ifPresent(_ -> destinations.add(it.destination())));

    first.pause();
    readStates();
    simulation.runFor(Duration.ofSeconds(1));
    readStates();

    NodeId second = watchtowers.get(1).getNodeId();
    assertThat(destinations).containsExactly(first.getNodeId(), second, second);
  }

  @Test
  void everyNodeServesTheCompactEncoding() {
    StatePage states = readStates();
    CreditPage credits = merchant.read("/credits", Map.of()).decodeJson(CreditPage.class);

    for (NodeId node :
        List.of(GATEWAY, cluster.waitForLeader(0), watchtowers.getFirst().getNodeId())) {
      assertThat(CompactPage.STATES.decode(fetchCompact(node, shopper, "/states")))
          .isEqualTo(states);
    }
    assertThat(CompactPage.CREDITS.decode(fetchCompact(GATEWAY, merchant, "/credits")))
        .isEqualTo(credits);
  }

  @Test
  void lookupsPassThroughTheLeader() {
    shopper.submit(shopper.signWithReference(merchant, "order-1"));

    HttpResponse response = shopper.readAt(GATEWAY, "/states", Map.of("reference", "order-1"));

    assertThat(response.decodeJson(StatePage.class).states()).hasSize(1);
    assertThat(pageReaders).containsOnly(cluster.waitForLeader(0));
  }

  @Test
  void readAfterEachPaymentShowsItAsFinal() {
    for (int count = STATE_COUNT + 1; count < 20; count++) {
      assertThat(shopper.submit(shopper.sign(merchant, 1))).isInstanceOf(Outcome.Final.class);

      assertThat(readStates().states())
          .hasSize(count)
          .allMatch(record -> record.status() == StateRecord.Status.FINAL);
    }
  }

  @Test
  void debitThatOnlyTheRecipientKnowsAsFinalIsFinal() {
    simulation
        .getNetwork()
        .dropMessages(
            message ->
                (message.topicId() == LinkUpdate.TOPIC.id() && message.source().zone() == 1)
                    || message
                        .decode(QueryTopics.REQUESTS)
                        .filter(it -> it.query() instanceof QueryTopics.CreditSegments)
                        .isPresent());
    var _ = shopper.send(cluster.waitForLeader(0), shopper.sign(merchant, 1));
    simulation.runFor(Duration.ofMillis(200));
    assertThat(merchant.readBalance()).isEqualTo(STATE_COUNT + 1);

    assertThat(readStates().states().getLast().status()).isEqualTo(StateRecord.Status.FINAL);
    assertThat(countPages("pending")).isOne();
  }

  @Test
  void watchtowerThatMissedAPaymentDoesNotHideIt() {
    Host lagging = watchtowers.getFirst();
    simulation
        .getNetwork()
        .dropMessages(
            it -> it.destination().equals(lagging.getNodeId()) && !it.source().equals(GATEWAY));
    shopper.submit(shopper.sign(merchant, 1));

    assertThat(readStates().states()).hasSize(STATE_COUNT + 1);
    assertThat(countPages("declined")).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"gap", "short", "lower head", "higher head", "other chain"})
  void pageThatContradictsTheHeadIsReadAgain(String defect) {
    StatePage expected = readStates();
    List<StateRecord> states = expected.states();
    StatePage forged =
        switch (defect) {
          case "gap" -> new StatePage(List.of(states.get(0), states.get(4)), STATE_COUNT);
          case "short" -> new StatePage(states.subList(0, 4), STATE_COUNT);
          case "lower head" -> new StatePage(states.subList(0, 4), 4);
          case "higher head" -> new StatePage(states, STATE_COUNT + 1);
          default -> createOtherChain();
        };
    Host faulty = watchtowers.getFirst();
    simulation
        .getNetwork()
        .dropMessages(
            message -> {
              Optional<QueryTopics.Request> request =
                  findPageRequest(message)
                      .filter(_ -> message.destination().equals(faulty.getNodeId()));
              request.ifPresent(it -> respond(faulty, it, forged));
              return request.isPresent();
            });
    pageReaders.clear();

    assertThat(readStates()).isEqualTo(expected);
    assertThat(pageReaders).containsExactly(GATEWAY, GATEWAY);
  }

  @Test
  void leaderServesAGatewayThatReachesNoWatchtower() {
    simulation.getNetwork().partition(List.of(gateway), watchtowers);
    assertThat(readStates().states()).hasSize(STATE_COUNT);

    Duration startTime = simulation.getElapsedTime();
    assertThat(readStates().states()).hasSize(STATE_COUNT);
    assertThat(simulation.getElapsedTime().minus(startTime)).isLessThan(Duration.ofMillis(100));

    simulation.getNetwork().heal();
    simulation.runFor(Duration.ofSeconds(6));
    readStates();
    assertThat(countPages("direct")).isOne();
  }

  @Test
  void watchtowerWithAWrongClockRefusesNoReader() {
    watchtowers.getFirst().stepClock(Duration.ofHours(1));

    assertThat(readStates().states()).hasSize(STATE_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void overloadIsRefusedWithRetryAfterAndFewRetries(boolean isPayerTheReader) {
    Account payer = isPayerTheReader ? shopper : new Account(cluster, 0, 1);
    watchtowers.forEach(host -> host.getDrive().setReadLatency(Duration.ofMillis(10)));
    List<CompletableFuture<HttpResponse>> responses = new ArrayList<>();
    HttpRequest read = shopper.createRead("/states", Map.of(), shopper.key, null);
    for (int index = 0; index < 5_000; index++) {
      responses.add(cluster.send(GATEWAY, read, TIMEOUT));
      simulation.runFor(Duration.ofMillis(1));
    }
    assertThat(payer.submit(payer.sign(merchant, 1))).isInstanceOf(Outcome.Final.class);
    simulation.runUntil(() -> responses.stream().allMatch(CompletableFuture::isDone), TIMEOUT);

    assertThat(responses.stream().map(CompletableFuture::join).filter(it -> it.status() != 200))
        .hasSizeBetween(1_000, 4_950)
        .allMatch(it -> it.status() == ErrorCode.OVERLOADED.getHttpStatus())
        .allMatch(it -> it.headers().containsKey("retry-after"));
    assertThat(countPages("overloaded")).isGreaterThan(1_000);
    // A tenth of the reads, the burst of 256, and 20 a second.
    assertThat(pageReaders).containsOnly(GATEWAY).hasSizeLessThan(5_000 + 500 + 256 + 140);
  }

  @Test
  void gatewayGetsNoPageWithoutAValidToken() {
    SigningKey delegate = SigningKey.generate(simulation.getRandom());
    Delegation delegation =
        Delegation.sign(
            new Delegation.Terms(
                networkId, shopper.address, delegate.getPublicKey(), Long.MAX_VALUE),
            shopper.key);
    assertThat(requestPage(signToken(60_000, shopper.key, null))).isNotEqualTo(Bytes.EMPTY);
    assertThat(requestPage(signToken(60_000, delegate, delegation))).isNotEqualTo(Bytes.EMPTY);

    Revocation revocation =
        Revocation.sign(
            new Revocation.Terms(networkId, shopper.address, delegate.getPublicKey()), shopper.key);
    cluster.fetch(GATEWAY, SimulatedCluster.createPost("/v1/revocations", revocation));
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(requestPage(signToken(60_000, delegate, delegation))).isEqualTo(Bytes.EMPTY);
    assertThat(requestPage(signToken(60_000, merchant.key, null))).isEqualTo(Bytes.EMPTY);
    assertThat(requestPage(signToken(-1_000, shopper.key, null))).isEqualTo(Bytes.EMPTY);
  }

  @Test
  void queryWaitsBrieflyForTheBlockThatItNames() {
    ReadAuthorization token = signToken(60_000, shopper.key, null);
    Submission payment = shopper.sign(new Account(cluster, 0, 0), 1);
    long nextHeight = shopper.readView().blockHeight() + 1;
    NodeId leader = cluster.waitForLeader(0);
    var _ = shopper.send(leader, payment);
    var _ = shopper.send(leader, shopper.signAfter(payment, merchant, 1));
    simulation.runFor(Duration.ofMillis(1));
    long sequence = STATE_COUNT + 1;

    assertThat(
            sendQuery(
                    new QueryTopics.OwnerPage(token, ChainName.STATES, 1, 1, sequence, nextHeight))
                .body())
        .isNotNull();
    assertThat(
            sendQuery(
                    new QueryTopics.OwnerPage(
                        token, ChainName.STATES, 1, 1, sequence, nextHeight + 100))
                .body())
        .isNull();
  }

  @Test
  void gatewayGetsNoAnswerToAnotherQuery() {
    PageQuery page = new PageQuery(shopper.address, 1, 10, null);

    for (QueryTopics.Query query :
        List.of(
            new QueryTopics.States(page, 0),
            new QueryTopics.Credits(page, 0),
            new QueryTopics.Blocks(1),
            new QueryTopics.DebitSegments(1, 1),
            new QueryTopics.Countersignatures(1, List.of(1L)),
            new QueryTopics.FindSnapshot(Long.MAX_VALUE),
            new QueryTopics.RecoveredHead(0))) {
      assertThat(sendQuery(query).body()).as("%s", query).isNull();
    }
  }

  private StatePage readStates() {
    return shopper.readAt(GATEWAY, "/states", Map.of()).decodeJson(StatePage.class);
  }

  private long countPages(String result) {
    return gateway.getMetrics().getValue("nereid_gateway_pages_total", "result", result);
  }

  private StatePage createOtherChain() {
    Account other = new Account(cluster, 0, 100);
    for (int count = 0; count < STATE_COUNT; count++) {
      other.submit(other.sign(merchant, 1));
    }
    return other.read("/states", Map.of()).decodeJson(StatePage.class);
  }

  private byte[] fetchCompact(NodeId node, Account owner, String suffix) {
    HttpRequest read = owner.createRead(suffix, Map.of(), owner.key, null);
    Map<String, String> headers = new HashMap<>(read.headers());
    headers.put("accept", CompactPage.CONTENT_TYPE);
    HttpResponse response =
        cluster.fetch(node, new HttpRequest("GET", read.path(), Map.of(), headers, Bytes.EMPTY));
    assertThat(response.headers()).containsEntry("content-type", CompactPage.CONTENT_TYPE);
    return response.body().array();
  }

  private static Optional<QueryTopics.Request> findPageRequest(SentMessage message) {
    return message
        .decode(QueryTopics.REQUESTS)
        .filter(
            request ->
                request.query() instanceof QueryTopics.OwnerPage
                    || request.query() instanceof QueryTopics.States
                    || request.query() instanceof QueryTopics.Credits);
  }

  private static void respond(Host watchtower, QueryTopics.Request request, StatePage page) {
    QueryTopics.Response response =
        new QueryTopics.Response(
            request.requestId(), new Bytes(QueryTopics.STATE_PAGE.encode(page)));
    watchtower
        .getLoop()
        .execute(
            () ->
                watchtower
                    .getEnvironment()
                    .network()
                    .send(GATEWAY, QueryTopics.RESPONSES, response));
  }

  private ReadAuthorization signToken(long lifetimeMillis, SigningKey key, Delegation delegation) {
    return ReadAuthorization.sign(
        new ReadAuthorization.Request(
            networkId, shopper.address, shopper.getTime() + lifetimeMillis),
        key,
        delegation);
  }

  private Bytes requestPage(ReadAuthorization token) {
    return sendQuery(new QueryTopics.OwnerPage(token, ChainName.STATES, 1, 10, STATE_COUNT, 0))
        .body();
  }

  /** Sends {@code query} as a gateway that has skipped the leader would. */
  private QueryTopics.Response sendQuery(QueryTopics.Query query) {
    long requestId = simulation.getRandom().nextLong(Long.MAX_VALUE);
    CompletableFuture<QueryTopics.Response> response = new CompletableFuture<>();
    simulation
        .getNetwork()
        .addMessageObserver(
            message ->
                message
                    .decode(QueryTopics.RESPONSES)
                    .filter(it -> it.requestId() == requestId)
                    .ifPresent(response::complete));
    QueryTopics.Request request =
        new QueryTopics.Request(requestId, 0, query, ReadPriority.SETTLEMENT, 1_000);
    NodeId watchtower = watchtowers.getFirst().getNodeId();
    gateway
        .getLoop()
        .execute(
            () ->
                gateway.getEnvironment().network().send(watchtower, QueryTopics.REQUESTS, request));
    return cluster.await(response);
  }
}
