package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.watchtower.CheckpointBooks;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.FeedPage;
import io.nereid.protocol.api.GrantList;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Permissions;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.api.ServiceToken;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.Split;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.EvidenceVerifier;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.grant.DeviceAuthorization;
import io.nereid.protocol.grant.Grant;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.GrantEvidence;
import io.nereid.protocol.grant.GrantRevocation;
import io.nereid.protocol.grant.Limits;
import io.nereid.protocol.grant.PolicyOrder;
import io.nereid.protocol.ledger.KeyRegistry;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.HttpResponse;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a zone answers over HTTP to grantees, and to keys that it must not obey. */
class GrantApiTest extends ZoneFixture {
  private final Hash networkId = cluster.getGenesis().computeNetworkId();
  private final SigningKey phone = SigningKey.generate(simulation.getRandom());
  private final GrantChain device = signGrant(Grant.Kind.DEVICE, alice.key);
  private final Revocation phoneRevocation =
      Revocation.sign(
          new Revocation.Terms(networkId, alice.address, phone.getPublicKey()), alice.key);

  @Test
  void floodOfOrdersDoesNotRefuseADevicesRevocation() {
    logGrant();
    NodeId leader = cluster.waitForLeader(0);
    // Any key can repeat the revocation of an ended grant.
    GrantRevocation.Terms ended =
        new GrantRevocation.Terms(networkId, alice.address, 1, Hash.ZERO, phone.getPublicKey());
    HttpRequest flood =
        SimulatedCluster.createPost(
            "/v1/grant-revocations",
            new GrantRevocation(ended, phone.sign(Domain.GRANT_REVOCATION, ended)));
    // With its blocks unreleased, the leader soon stops taking orders from its queues.
    network.partition(replicas, watchtowers);
    CompletableFuture<HttpResponse> probe;
    do {
      for (int index = 0; index < 1_000; index++) {
        var _ = cluster.send(leader, flood, Duration.ofSeconds(10));
      }
      simulation.runFor(Duration.ofMillis(50));
      probe = cluster.send(leader, flood, Duration.ofSeconds(10));
      simulation.runFor(Duration.ofMillis(20));
    } while (!probe.isDone());
    assertThat(readError(probe.join()).code()).isEqualTo(ErrorCode.OVERLOADED);

    var revocation =
        cluster.send(
            leader,
            SimulatedCluster.createPost("/v1/key-revocations", phoneRevocation),
            Duration.ofSeconds(10));
    simulation.runFor(Duration.ofMillis(20));
    network.heal();

    assertThat(cluster.await(revocation).status()).isEqualTo(200);
  }

  @Test
  void grantInFlightCannotFollowItsKeysRevocation() {
    NodeId leader = cluster.waitForLeader(0);
    var grant =
        cluster.send(
            leader, SimulatedCluster.createPost("/v1/grants", device), Duration.ofSeconds(10));

    assertThat(post("/v1/key-revocations", phoneRevocation).status()).isEqualTo(200);

    cluster.await(grant);
    assertThat(alice.read("/grants", Map.of()).decodeJson(GrantList.class).grants()).isEmpty();
  }

  @Test
  void revokedDevicesSplitDoesNotShowWhetherItsSequenceIsTaken() {
    logGrant();
    post("/v1/revocations", phoneRevocation);
    Submission member =
        new Split("", List.of(new Split.Part(bob.address, 1), new Split.Part(carol.address, 1)))
            .signMembers(
                signAsDevice(alice.sign(bob, 1)).terms(),
                alice.readView().totals(),
                simulation.getRandom(),
                terms -> SignedTransfer.sign(terms, phone, device))
            .getFirst();

    assertThat(getError(member)).isEqualTo(ErrorCode.GRANT_ENDED);
    alice.submit(alice.sign(bob, 1));
    assertThat(getError(member)).isEqualTo(ErrorCode.GRANT_ENDED);
  }

  @Test
  void granteeLearnsItsOwnOutcomesAndNothingElse() {
    assertThat(getError(signAsDevice(alice.sign(carol, 1)))).isEqualTo(ErrorCode.UNKNOWN_GRANT);
    logGrant();
    Submission own = signAsDevice(alice.sign(carol, 1));
    Submission loser = signAsDevice(alice.sign(carol, 2));
    assertThat(alice.submit(own)).isInstanceOf(Outcome.Final.class);
    assertThat(getError(loser)).isEqualTo(ErrorCode.SEQUENCE_TAKEN);
    assertThat(getError(signAsDevice(alice.sign(carol, 101)))).isEqualTo(ErrorCode.MALFORMED);
    Submission next = signAsDevice(alice.sign(carol, 3));
    Submission pipelined = signAsDevice(alice.signAfter(next, carol, 4));

    assertThat(post("/v1/key-revocations", phoneRevocation).status()).isEqualTo(200);
    waitForLeader(0).restart();

    assertThat(alice.submit(own)).isInstanceOf(Outcome.Final.class);
    assertThat(Stream.of(loser, next, pipelined).map(this::getError))
        .containsOnly(ErrorCode.GRANT_ENDED);
    assertThat(sentBlocks.values().stream().flatMap(block -> block.entries().stream()))
        .noneMatch(Entry.Refusal.class::isInstance);
    HttpRequest read =
        alice.createRead(
            "/evidence",
            Map.of(),
            phone,
            DeviceAuthorization.create(device.grant(), alice.key).delegation());
    for (NodeId node : List.of(cluster.waitForLeader(0), watchtowers.getFirst().getNodeId())) {
      assertThat(cluster.fetch(node, read).status()).isEqualTo(401);
    }
  }

  @Test
  void endOfAGrantIsNotReportedBeforeItIsReleased() {
    logGrant();
    Submission payment = signAsDevice(alice.sign(carol, 1));
    NodeId leader = cluster.waitForLeader(0);
    network.partition(replicas, watchtowers);

    var revocation =
        cluster.send(
            leader,
            SimulatedCluster.createPost("/v1/key-revocations", phoneRevocation),
            Duration.ofSeconds(10));
    simulation.runFor(Duration.ofMillis(200));
    var answer = alice.send(leader, payment);
    simulation.runFor(Duration.ofMillis(500));

    assertThat(List.of(revocation.isDone(), answer.isDone())).containsOnly(false);
    network.heal();
    assertThat(readError(cluster.await(answer)).code()).isEqualTo(ErrorCode.GRANT_ENDED);
    assertThat(cluster.await(revocation).status()).isEqualTo(200);
  }

  @Test
  void upgradedNetworkLogsNothingNewUntilItIsEnabledButAlwaysRevokes() {
    cluster.setPermissions(Permissions.NONE);
    assertThat(readError(post("/v1/grants", device)).code()).isEqualTo(ErrorCode.NOT_ENABLED);
    assertThat(
            post("/v1/grant-revocations", GrantRevocation.sign(device.terms(), alice.key)).status())
        .isEqualTo(200);

    cluster.setPermissions(Permissions.NONE.withGrantsEnabled());

    assertThat(readError(post("/v1/grants", device)).code()).isEqualTo(ErrorCode.GRANT_ENDED);
  }

  @Test
  void rejectsGrantsThatItCannotTrustOrDoesNotExecute() {
    assertThat(readError(post("/v1/grants", signGrant(Grant.Kind.DEVICE, phone))).code())
        .isEqualTo(ErrorCode.BAD_SIGNATURE);
    assertThat(
            readError(post("/v1/grants", new GrantChain(device.grant(), device.grant()))).message())
        .contains("device_id");
    assertThat(readError(post("/v1/grants", signGrant(Grant.Kind.MANDATE, phone))).code())
        .isEqualTo(ErrorCode.BAD_SIGNATURE);
    assertThat(
            readError(post("/v1/grant-revocations", GrantRevocation.sign(device.terms(), phone)))
                .code())
        .isEqualTo(ErrorCode.ORDER_REJECTED);
    GrantRevocation forged =
        new GrantRevocation(
            GrantRevocation.sign(device.terms(), alice.key).terms(), device.grant().signature());
    assertThat(readError(post("/v1/grant-revocations", forged)).code())
        .isEqualTo(ErrorCode.BAD_SIGNATURE);

    assertThat(alice.read("/grants", Map.of()).decodeJson(GrantList.class).nextNumber())
        .isEqualTo(1);
  }

  @Test
  void eachServiceKeyHasOnlyItsRoleUntilItIsRevoked() {
    SigningKey compliance = SigningKey.generate(simulation.getRandom());
    SigningKey feed = SigningKey.generate(simulation.getRandom());
    cluster.setPermissions(
        Permissions.INITIAL
            .withKey(
                new Permissions.ServiceKey(
                    "aml", Permissions.Role.COMPLIANCE, compliance.getPublicKey()))
            .withKey(
                new Permissions.ServiceKey("push", Permissions.Role.FEED, feed.getPublicKey())));
    logGrant();
    alice.submit(signAsDevice(alice.sign(carol, 1)));

    assertThat(listStatuses(feed)).containsExactly(401, 401, 200);
    assertThat(listStatuses(alice.key)).containsOnly(401);
    assertThat(listStatuses(compliance)).containsExactly(200, 200, 401);
    simulation.runFor(Duration.ofSeconds(1));
    List<SignedBlock> blocks = new ArrayList<>();
    while (blocks.stream()
        .flatMap(block -> block.entries().stream())
        .noneMatch(Entry.PolicySet.class::isInstance)) {
      List<SignedBlock> page =
          readFeed(ServiceToken.sign(networkId, feed, alice.getTime()), blocks.size() + 1)
              .decodeJson(FeedPage.class)
              .blocks();
      assertThat(blocks.addAll(page)).isTrue();
    }
    // A sent checkpoint may omit its books, which ProvenBlock checks against the header instead.
    blocks.forEach(ProvenBlock::of);
    assertThat(blocks.stream().map(GrantApiTest::omitBooks))
        .isEqualTo(
            sentBlocks.headMap((long) blocks.size(), true).values().stream()
                .map(GrantApiTest::omitBooks)
                .toList());
    ServiceToken token = ServiceToken.sign(networkId, feed, alice.getTime());
    assertThat(
            Stream.of(
                new ServiceToken(token.terms(), device.grant().signature()),
                ServiceToken.sign(networkId, feed, 0),
                ServiceToken.sign(Hash.ZERO, feed, alice.getTime())))
        .allMatch(invalid -> readFeed(invalid, 1).status() == 401);
    cluster.setPermissions(Permissions.INITIAL);
    assertThat(Stream.of(feed, compliance).flatMap(key -> listStatuses(key).stream()))
        .containsOnly(401);
  }

  private static SignedBlock omitBooks(SignedBlock block) {
    return new SignedBlock(
        block.signedHeader(),
        block.entries().stream()
            .map(
                entry ->
                    entry instanceof Entry.Checkpoint it
                        ? new Entry.Checkpoint(
                            it.nextEpoch(), it.titlesRoot(), CheckpointBooks.OMITTED)
                        : entry)
            .toList());
  }

  /** Returns the statuses of a freeze, a read of the policy and a read of the feed. */
  private List<Integer> listStatuses(SigningKey key) {
    ServiceToken token = ServiceToken.sign(networkId, key, alice.getTime());
    HttpRequest read =
        new HttpRequest(
            "GET",
            "/v1/channels/" + alice.address + "/policy",
            Map.of(),
            Map.of("authorization", token.toHeader()),
            Bytes.EMPTY);
    return List.of(
        post(
                "/v1/policy-orders",
                new PolicyOrder.Terms(
                        networkId,
                        alice.address,
                        1,
                        Hash.ZERO,
                        Hash.ZERO,
                        key.getPublicKey(),
                        true,
                        null)
                    .sign(key))
            .status(),
        cluster.fetch(cluster.waitForLeader(0), read).status(),
        readFeed(token, 1).status());
  }

  private HttpResponse readFeed(ServiceToken token, long from) {
    return cluster.fetch(
        watchtowers.getFirst().getNodeId(),
        new HttpRequest(
            "GET",
            "/v1/zones/0/blocks",
            Map.of("from", Long.toString(from)),
            Map.of("authorization", token.toHeader()),
            Bytes.EMPTY));
  }

  private void logGrant() {
    new EvidenceVerifier(KeyRegistry.fromGenesis(cluster.getGenesis()))
        .verifyGrant(post("/v1/grants", device).decodeJson(GrantEvidence.class));
  }

  private GrantChain signGrant(Grant.Kind kind, SigningKey signer) {
    long time = alice.getTime();
    return new GrantChain(
        new Grant.Terms(
                networkId,
                alice.address,
                1,
                kind,
                phone.getPublicKey(),
                kind == Grant.Kind.DEVICE ? null : carol.address,
                null,
                time + 60_000,
                0,
                time + 600_000,
                new Limits(100, 1_000, 0),
                "")
            .sign(signer),
        null);
  }

  private Submission signAsDevice(Submission plain) {
    Transfer terms =
        plain
            .terms()
            .withExtension(new Transfer.Extension(device.terms().computeId(), null))
            .withOpening(plain.opening());
    return new Submission(SignedTransfer.sign(terms, phone, device), plain.opening());
  }

  private HttpResponse post(String path, Object body) {
    return cluster.fetch(cluster.waitForLeader(0), SimulatedCluster.createPost(path, body));
  }

  private ErrorCode getError(Submission submission) {
    return ((Outcome.Failed) alice.submit(submission)).error().code();
  }

  private static ApiError readError(HttpResponse response) {
    return Json.decode(response.body().array(), ApiError.class);
  }
}
