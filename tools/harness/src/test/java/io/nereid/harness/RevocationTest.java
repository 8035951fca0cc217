package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.watchtower.QueryTopics;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.BatchFormat;
import io.nereid.protocol.api.Delegation;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.OperatorOrder;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.NetworkConditions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A revoked delegate reads nothing at any node, and other readers keep their access. */
class RevocationTest extends ZoneFixture {
  private static final NodeId GATEWAY = NodeId.ofGateway(0);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Hash networkId = cluster.getGenesis().computeNetworkId();
  private final Account merchant = new Account(cluster, 0, 1);
  private final SigningKey revokedKey = SigningKey.generate(simulation.getRandom());
  private final SigningKey otherKey = SigningKey.generate(simulation.getRandom());

  @Override
  int getGatewayCount() {
    return 1;
  }

  @Test
  void holdsAtEveryNodeAtOnceAndAfterFailoverRestartAndRebuild() {
    assertThat(readEverywhere(revokedKey)).containsOnly(200, 404);

    assertThat(revokeDelegate(merchant, revokedKey).status()).isEqualTo(200);
    assertOnlyOtherKeyReads();

    simulation.getHost(cluster.waitForLeader(0)).crash();
    simulation.runFor(Duration.ofSeconds(3));
    assertOnlyOtherKeyReads();

    List<Host> hosts = new ArrayList<>(cluster.listWatchtowers(0));
    hosts.addAll(cluster.listReplicas(0));
    hosts.stream().filter(Host::isRunning).forEach(Host::crash);
    hosts.forEach(Host::start);
    simulation.runFor(Duration.ofSeconds(5));
    assertOnlyOtherKeyReads();

    rebuildZone();
    assertOnlyOtherKeyReads();
    assertThat(revokeDelegate(merchant, revokedKey).status()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void endsOnlyTheDelegatesStream(boolean usesGateway) {
    NodeId node = usesGateway ? GATEWAY : cluster.waitForLeader(0);
    CreditStream revoked = openStream(node, revokedKey);
    CreditStream other = openStream(node, otherKey);
    payMerchant(5);

    revokeDelegate(merchant, revokedKey);
    payMerchant(6);

    assertThat(revoked.hasEnded).isTrue();
    assertThat(revoked.listAmounts()).containsExactly(1L, 5L);
    assertThat(other.hasEnded).isFalse();
    assertThat(other.listAmounts()).containsExactly(1L, 5L, 6L);
    assertThat(openStream(node, revokedKey).status).isEqualTo(401);
  }

  @Test
  void nextLeaderEndsAStreamWhoseGatewayMissedTheRevocation() {
    CreditStream revoked = openStream(GATEWAY, revokedKey);
    CreditStream other = openStream(GATEWAY, otherKey);
    simulation.runFor(Duration.ofSeconds(1));
    NodeId leader = cluster.waitForLeader(0);
    network.isolate(simulation.getHost(GATEWAY));
    assertThat(
            cluster
                .fetch(leader, createRevocation(merchant.address, revokedKey, merchant.key))
                .status())
        .isEqualTo(200);
    simulation.getHost(leader).crash();
    payMerchant(6);

    network.heal();
    payMerchant(7);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(revoked.hasEnded).isTrue();
    assertThat(revoked.listAmounts()).containsExactly(1L);
    assertThat(other.listAmounts()).containsExactly(1L, 6L, 7L);
  }

  /** A lookup that overlaps the revocation must not leave its old answer in the leader's cache. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void winsOverAConcurrentFirstRead(int slowWatchtower) {
    NodeId leader = cluster.waitForLeader(0);
    // The other two release the revocation while this one's answer is in transit.
    Duration delay = Duration.ofMillis(50);
    network.setConditions(
        watchtowers.get(slowWatchtower),
        simulation.getHost(leader),
        NetworkConditions.RELIABLE.withDelay(delay, delay));
    for (int offsetMillis = -30; offsetMillis <= 10; offsetMillis += 2) {
      SigningKey key = SigningKey.generate(simulation.getRandom());
      HttpRequest read = createRead("", Map.of(), key);
      HttpRequest revocation = createRevocation(merchant.address, key, merchant.key);
      CompletableFuture<?> first =
          cluster.send(leader, offsetMillis < 0 ? read : revocation, TIMEOUT);
      simulation.runFor(Duration.ofMillis(Math.abs(offsetMillis)));
      cluster.fetch(leader, offsetMillis < 0 ? revocation : read);
      cluster.await(first);

      assertThat(cluster.fetch(leader, read).status()).as("offset %d", offsetMillis).isEqualTo(401);
    }
  }

  @Test
  void needsTheOwnersSignatureAndAffectsOneChannel() {
    assertThat(getErrorCode(createRevocation(merchant.address, otherKey, revokedKey)))
        .isEqualTo(ErrorCode.BAD_SIGNATURE);
    Revocation foreign =
        Revocation.sign(
            new Revocation.Terms(Hash.ZERO, merchant.address, otherKey.getPublicKey()),
            merchant.key);
    assertThat(getErrorCode(SimulatedCluster.createPost("/v1/revocations", foreign)))
        .isEqualTo(ErrorCode.WRONG_NETWORK);
    assertThat(revokeDelegate(alice, otherKey).status()).isEqualTo(200);

    assertThat(readEverywhere(otherKey)).containsOnly(200, 404);
  }

  @Test
  void worksBeforeAChannelOpensAtALimitedRate() {
    Account unopened = new Account(cluster, 0, 0);
    List<CompletableFuture<HttpResponse>> responses =
        Stream.of(revokedKey, otherKey)
            .map(
                key ->
                    cluster.send(
                        GATEWAY, createRevocation(unopened.address, key, unopened.key), TIMEOUT))
            .toList();
    assertThat(responses.stream().map(response -> cluster.await(response).status()))
        .containsExactlyInAnyOrder(200, 429);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(revokeDelegate(unopened, revokedKey).status()).isEqualTo(200);

    cluster.deposit(unopened.address, 5);

    HttpRequest read =
        unopened.createRead("", Map.of(), revokedKey, signDelegation(unopened, revokedKey));
    assertThat(getErrorCode(read)).isEqualTo(ErrorCode.UNAUTHORIZED);
  }

  @Test
  void worksInASealedZone() {
    sealZone();

    revokeDelegate(merchant, revokedKey);

    HttpRequest read = createRead("/credits", Map.of(), revokedKey);
    assertThat(cluster.fetch(watchtowers.getFirst().getNodeId(), read).status()).isEqualTo(401);
  }

  @Test
  void holdsAfterASealAtAWatchtowerThatMissedIt() {
    sealZone();
    Host third = watchtowers.getLast();
    network.partition(List.of(third), watchtowers.subList(0, 2));
    assertThat(revokeAt(watchtowers.getFirst(), merchant.key)).isEqualTo(200);
    network.heal();

    assertThat(readCredits(third, revokedKey, "current")).isEqualTo(401);
    assertThat(readCredits(third, otherKey, "current")).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"current", "stale"})
  void holdsAtAWatchtowerThatLostTheLedgerBeforeTheSeal(String consistency) {
    Host third = watchtowers.getLast();
    network.partition(List.of(third), List.of(simulation.getHost(NodeId.LEDGER)));
    sealZone();
    network.isolate(third);
    assertThat(revokeAt(watchtowers.getFirst(), merchant.key)).isEqualTo(200);
    network.heal();
    network.partition(List.of(third), List.of(simulation.getHost(NodeId.LEDGER)));
    if (consistency.equals("current")) {
      blockRevocationCopies();
    }
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(readCredits(third, revokedKey, consistency)).isEqualTo(401);
    assertThat(readCredits(third, otherKey, consistency)).isEqualTo(200);
  }

  @Test
  void delegateReadsDuringALongLedgerOutage() {
    simulation.getHost(NodeId.LEDGER).crash();
    simulation.runFor(Duration.ofMinutes(2));
    HttpRequest ownerRead = merchant.createRead("/credits", Map.of(), merchant.key, null);

    for (Host watchtower : watchtowers) {
      assertThat(cluster.fetch(watchtower.getNodeId(), ownerRead).status()).isEqualTo(200);
      assertThat(readCredits(watchtower, otherKey, "current")).isEqualTo(200);
    }
  }

  @Test
  void holdsAfterASealOnceEveryWatchtowerHasANewDisk() {
    sealZone();
    assertThat(revokeDelegate(merchant, revokedKey).status()).isEqualTo(200);

    for (Host watchtower : watchtowers) {
      watchtower.crash();
      watchtower.getDrive().wipe();
      watchtower.start();
      simulation.runFor(Duration.ofSeconds(5));
    }

    for (Host watchtower : watchtowers) {
      assertThat(readCredits(watchtower, revokedKey, "stale")).isEqualTo(401);
      assertThat(readCredits(watchtower, otherKey, "current")).isEqualTo(200);
    }
  }

  @Test
  void laggingWatchtowerDoesNotDenyTheHistoryOfAChannel() {
    Host lagging = watchtowers.getLast();
    network.partition(List.of(lagging), watchtowers.subList(0, 2));
    network.partition(List.of(lagging), replicas);
    Account owner = new Account(cluster, 0, 5);
    sealZone();
    simulation.runFor(Duration.ofSeconds(5));
    HttpRequest request = createRevocation(owner.address, revokedKey, owner.key);

    assertThat(cluster.fetch(lagging.getNodeId(), request).status()).isEqualTo(503);

    network.heal();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(cluster.fetch(lagging.getNodeId(), request).status()).isEqualTo(200);
  }

  @Test
  void watchtowerNeedsTheSealTheOwnersSignatureAndAPeer() {
    Host first = watchtowers.getFirst();
    assertThat(revokeAt(first, merchant.key)).isEqualTo(503);
    sealZone();
    assertThat(getErrorCode(createRevocation(merchant.address, revokedKey, revokedKey)))
        .isEqualTo(ErrorCode.BAD_SIGNATURE);
    assertThat(readCredits(first, revokedKey, "current")).isEqualTo(200);

    network.partition(List.of(first), watchtowers.subList(1, 3));
    assertThat(revokeAt(first, merchant.key)).isEqualTo(503);
    network.heal();
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(revokeAt(first, merchant.key)).isEqualTo(200);
    assertThat(revokeAt(first, merchant.key)).isEqualTo(429);
  }

  @Test
  void sealedZoneStoresNoRevocationOfAChannelThatNeverOpened() {
    sealZone();
    Account unopened = new Account(cluster, 0, 0);
    HttpRequest request = createRevocation(unopened.address, revokedKey, unopened.key);

    assertThat(cluster.fetch(watchtowers.getFirst().getNodeId(), request).status()).isEqualTo(404);
  }

  @Test
  void sealedZoneBoundsTheRevocationsOfOneChannel() {
    sealZone();
    revokeNewKeys(1_000);
    assertThat(readCredits(watchtowers.getFirst(), otherKey, "current")).isEqualTo(200);
    revokeNewKeys(1);
    simulation.runFor(Duration.ofSeconds(3));
    List<Long> logBytes = listLogBytes();

    revokeNewKeys(99);
    assertThat(revokeDelegate(merchant, revokedKey).status()).isEqualTo(200);
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(listLogBytes()).isEqualTo(logBytes);
    replaceEachDiskWhenHealthy();
    HttpRequest otherChannelRead =
        alice.createRead("/credits", Map.of(), otherKey, signDelegation(alice, otherKey));
    for (Host watchtower : watchtowers) {
      assertThat(readCredits(watchtower, revokedKey, "stale")).isEqualTo(401);
      assertThat(cluster.fetch(watchtower.getNodeId(), otherChannelRead).status()).isEqualTo(200);
      // The first-payment flag stays clear.
      assertThat(readCredits(watchtower, merchant.key, "current")).isEqualTo(200);
    }
    assertThat(revokeDelegate(merchant, otherKey).status()).isEqualTo(200);
    simulation.runFor(Duration.ofSeconds(1));
    HttpRequest flag = createRevocation(merchant.address, merchant.key, merchant.key);
    assertThat(cluster.fetch(watchtowers.getLast().getNodeId(), flag).status()).isEqualTo(200);
    assertThat(readCredits(watchtowers.getFirst(), merchant.key, "current")).isEqualTo(401);
  }

  /** A drain and a replacement proceed as soon as no health check fails. */
  @Test
  void holdsAfterASealIfEachWatchtowerIsReplacedOnceItsPeersAreHealthy() {
    sealZone();
    assertThat(revokeDelegate(merchant, revokedKey).status()).isEqualTo(200);

    replaceEachDiskWhenHealthy();

    for (Host watchtower : watchtowers) {
      assertThat(readCredits(watchtower, revokedKey, "stale")).isEqualTo(401);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void holdsAfterASealWhileOneWatchtowerHasMissedItAndAnotherHasANewDisk(int replacedIndex) {
    sealZone();
    network.partition(List.of(watchtowers.getLast()), watchtowers.subList(0, 2));
    assertThat(revokeAt(watchtowers.getFirst(), merchant.key)).isEqualTo(200);
    network.heal();
    blockRevocationCopies();

    wipeDisk(watchtowers.get(replacedIndex));
    watchtowers.get(replacedIndex).start();
    simulation.runFor(Duration.ofSeconds(10));

    for (Host watchtower : watchtowers) {
      assertThat(readCredits(watchtower, revokedKey, "current")).isEqualTo(401);
    }
    network.isolate(watchtowers.getLast());
    assertThat(readCredits(watchtowers.getFirst(), otherKey, "current")).isEqualTo(200);
  }

  private void revokeNewKeys(int count) {
    for (int index = 0; index < count; index++) {
      SigningKey delegate = SigningKey.generate(simulation.getRandom());
      HttpRequest request = createRevocation(merchant.address, delegate, merchant.key);
      assertThat(cluster.fetch(watchtowers.getFirst().getNodeId(), request).status())
          .isEqualTo(200);
      simulation.runFor(Duration.ofMillis(110));
    }
  }

  private List<Long> listLogBytes() {
    return watchtowers.stream()
        .map(host -> host.getMetrics().getValue("nereid_watchtower_log_bytes"))
        .toList();
  }

  /** Each copy of the revocations takes at least 10 s, as a large one would. */
  private void replaceEachDiskWhenHealthy() {
    for (Host watchtower : watchtowers) {
      blockRevocationCopies();
      wipeDisk(watchtower);
      watchtower.start();
      simulation.runFor(Duration.ofSeconds(10));
      network.heal();
      simulation.runUntil(
          () -> watchtowers.stream().noneMatch(host -> failsCheck(host, "lagging")), TIMEOUT);
    }
  }

  private void blockRevocationCopies() {
    network.dropMessages(
        message ->
            message
                .decode(QueryTopics.REQUESTS)
                .filter(request -> request.query() instanceof QueryTopics.ListRevocations)
                .isPresent());
  }

  private void sealZone() {
    cluster.submitClaim(
        new OperatorOrder(networkId, 0, new OperatorOrder.RetireKey(0))
            .sign(cluster.getOperatorKey()));
    ledger.waitUntil("the seal", () -> ledger.readZone(0).isSealed());
    simulation.runFor(Duration.ofSeconds(1));
  }

  private int revokeAt(Host watchtower, SigningKey signer) {
    return cluster
        .fetch(watchtower.getNodeId(), createRevocation(merchant.address, revokedKey, signer))
        .status();
  }

  private int readCredits(Host watchtower, SigningKey delegate, String consistency) {
    HttpRequest read = createRead("/credits", Map.of("consistency", consistency), delegate);
    return cluster.fetch(watchtower.getNodeId(), read).status();
  }

  private void assertOnlyOtherKeyReads() {
    assertThat(readEverywhere(revokedKey)).containsOnly(401);
    assertThat(readEverywhere(otherKey)).containsOnly(200, 404);
    assertThat(merchant.readBalance()).isEqualTo(1);
  }

  /** Returns the status of each kind of read. Only that of an unknown transfer is 404. */
  private List<Integer> readEverywhere(SigningKey delegate) {
    List<Integer> statuses = new ArrayList<>();
    List<NodeId> zoneNodes = List.of(cluster.waitForLeader(0), GATEWAY);
    for (NodeId node : cluster.getTopology().getWatchtowers(0)) {
      for (String consistency : List.of("current", "stale")) {
        for (String suffix : List.of("/states", "/credits", "/evidence")) {
          statuses.add(
              cluster
                  .fetch(node, createRead(suffix, Map.of("consistency", consistency), delegate))
                  .status());
        }
      }
    }
    for (NodeId node : zoneNodes) {
      for (String suffix :
          List.of("", "/states", "/credits", "/evidence", "/transfers/" + Hash.ZERO)) {
        statuses.add(
            cluster.fetch(node, createRead(suffix, Map.of("sequence", "1"), delegate)).status());
      }
      List<ReadAuthorization> tokens =
          Stream.of(otherKey, delegate)
              .map(
                  key ->
                      ReadAuthorization.fromHeader(
                          createRead("", Map.of(), key).headers().get("authorization")))
              .toList();
      statuses.add(
          cluster
              .fetch(
                  node,
                  new HttpRequest(
                      "POST",
                      "/v1/channels/batch",
                      Map.of(),
                      Map.of(),
                      new Bytes(BatchFormat.READS.encode(tokens))))
              .status());
    }
    return statuses;
  }

  private void payMerchant(long amount) {
    pay(alice, merchant, amount);
    simulation.runFor(Duration.ofSeconds(1));
  }

  private CreditStream openStream(NodeId node, SigningKey delegate) {
    CreditStream stream = new CreditStream();
    cluster
        .getClientHost()
        .getHttpClient()
        .send(
            cluster.getTopology().getNode(node).url(),
            createRead("/credits/stream", Map.of(), delegate),
            Duration.ofMinutes(5),
            stream);
    simulation.runUntil(() -> stream.status != 0, TIMEOUT);
    return stream;
  }

  private HttpRequest createRead(String suffix, Map<String, String> query, SigningKey delegate) {
    return merchant.createRead(suffix, query, delegate, signDelegation(merchant, delegate));
  }

  private Delegation signDelegation(Account owner, SigningKey delegate) {
    return Delegation.sign(
        new Delegation.Terms(networkId, owner.address, delegate.getPublicKey(), Long.MAX_VALUE),
        owner.key);
  }

  private HttpResponse revokeDelegate(Account owner, SigningKey delegate) {
    return cluster.fetch(GATEWAY, createRevocation(owner.address, delegate, owner.key));
  }

  private HttpRequest createRevocation(Address channel, SigningKey delegate, SigningKey signer) {
    return SimulatedCluster.createPost(
        "/v1/revocations",
        Revocation.sign(new Revocation.Terms(networkId, channel, delegate.getPublicKey()), signer));
  }

  private ErrorCode getErrorCode(HttpRequest request) {
    return Json.decode(cluster.fetch(GATEWAY, request).body().array(), ApiError.class).code();
  }
}
