package io.nereid.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.peer.api.PageQuery;
import io.nereid.peer.watchtower.QueryTopics;
import io.nereid.peer.watchtower.ReadPriority;
import io.nereid.peer.watchtower.ReleaseTopics;
import io.nereid.protocol.api.Delegation;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.ledger.Claim;
import io.nereid.protocol.ledger.DepositOrder;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.OperatorOrder;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.tls.CertificateAuthority;
import io.nereid.runtime.tls.Pem;
import io.nereid.runtime.tls.TlsCredentials;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What real nodes refuse to callers without the right key or certificate. Each test also sends the
 * same request with the right one, so a refusal cannot be due to a wrong request.
 */
@Timeout(180)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class AccessControlIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration SILENCE = Duration.ofSeconds(1);
  private static final NodeId WATCHTOWER = NodeId.ofWatchtower(0);

  // These processes are killed, and the tests connect with their certificates.
  private static final NodeId OWN_REPLICA = NodeId.ofReplica(0, 2);
  private static final NodeId OTHER_REPLICA = NodeId.ofReplica(1, 2);
  private static final NodeId OTHER_WATCHTOWER = NodeId.ofWatchtower(2);

  private static final SigningKey OWNER = SigningKey.generate(new SplittableRandom(1));
  private static final SigningKey UNAUTHORIZED_KEY = SigningKey.generate(new SplittableRandom(2));
  private static final Address CHANNEL = new Address(0, OWNER.getPublicKey());

  private static LocalCluster cluster;
  private static HttpClient http;
  private static Hash networkId;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    cluster =
        LocalCluster.start(
            directory, ClusterOptions.ofZones(2).withBlockInterval(Duration.ofMillis(200)));
    cluster.waitUntilReady();
    networkId = cluster.getClientConfig().genesis().computeNetworkId();
    SigningKey treasury = cluster.getTreasuryKey();
    submitClaim(
        new DepositOrder(networkId, treasury.getPublicKey(), CHANNEL, 100, Hash.ZERO)
            .sign(treasury));
    List.of(OWN_REPLICA, OTHER_REPLICA, OTHER_WATCHTOWER).forEach(cluster::kill);
    String token = signToken(CHANNEL, OWNER, null);
    waitUntil(() -> readChannel(cluster.waitForLeader(0), "/title-proof", token) == 200);
  }

  @AfterAll
  static void stopCluster() {
    http.close();
    if (cluster != null) {
      cluster.close();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "/evidence", "/states", "/credits", "/title-proof", "/credits/stream"})
  void servesAChannelToItsOwnerOnly(String suffix) throws Exception {
    Delegation.Terms grant =
        new Delegation.Terms(networkId, CHANNEL, UNAUTHORIZED_KEY.getPublicKey(), Long.MAX_VALUE);
    List<String> invalidTokens =
        List.of(
            "none",
            signToken(CHANNEL, UNAUTHORIZED_KEY, null),
            signToken(new Address(0, UNAUTHORIZED_KEY.getPublicKey()), UNAUTHORIZED_KEY, null),
            signToken(CHANNEL, UNAUTHORIZED_KEY, Delegation.sign(grant, UNAUTHORIZED_KEY)),
            signToken(CHANNEL, cluster.getOperatorKey(), null));
    List<NodeId> servers = new ArrayList<>(List.of(cluster.waitForLeader(0)));
    if (suffix.matches("/(evidence|states|credits)")) {
      servers.add(WATCHTOWER);
    }
    for (NodeId server : servers) {
      for (String token : invalidTokens) {
        assertThat(readChannel(server, suffix, token)).as("%s %s", server, token).isEqualTo(401);
      }
      assertThat(readChannel(server, suffix, signToken(CHANNEL, OWNER, null))).isEqualTo(200);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closesAConnectionWithoutACertificateOfItsAuthority(boolean hasForeignCertificate)
      throws Exception {
    TlsCredentials foreign =
        CertificateAuthority.generate(Instant.now())
            .issue(OWN_REPLICA, List.of("127.0.0.1"), Instant.now(), Duration.ofDays(1));
    for (NodeId node : List.of(NodeId.LEDGER, WATCHTOWER, NodeId.ofReplica(0, 0))) {
      try (RawPeer peer = connect(node, hasForeignCertificate ? foreign : null)) {
        assertThatThrownBy(() -> queryCredits(peer)).isInstanceOf(IOException.class);
      }
    }
    try (RawPeer peer = connect(WATCHTOWER, true, hasForeignCertificate ? foreign : null)) {
      assertThatThrownBy(() -> queryCredits(peer)).isInstanceOf(IOException.class);
    }
  }

  @Test
  void givesHistoryToTheChannelsOwnZoneOnly() throws Exception {
    for (NodeId caller : List.of(OTHER_REPLICA, OTHER_WATCHTOWER, OWN_REPLICA)) {
      try (RawPeer peer = connect(WATCHTOWER, readCredentials(caller))) {
        assertThat(queryCredits(peer) != null).as("%s", caller).isEqualTo(caller == OWN_REPLICA);
      }
    }
  }

  @Test
  void repairsOnlyAWatchtower() throws Exception {
    // Version 1, then a RepairRequest for block 1 of zone 0, generation 0.
    byte[] request =
        new Encoder().writeByte(1).writeInt(0).writeInt(0).writeLong(1).writeLong(1).toByteArray();
    assertAnswersOnly(WATCHTOWER, 41, request, 42, OTHER_WATCHTOWER, OTHER_REPLICA);
  }

  @Test
  void replicatesOnlyWithItsOwnZone() throws Exception {
    // Version 1, then a Packet of generation 0 without a token, which holds a Probe.
    byte[] probe =
        new Encoder().writeByte(1).writeInt(0).writeLong(0).writeByte(1).writeLong(7).toByteArray();
    for (NodeId outsider : List.of(OTHER_REPLICA, OTHER_WATCHTOWER)) {
      assertAnswersOnly(NodeId.ofReplica(0, 0), 10, probe, 10, OWN_REPLICA, outsider);
    }
  }

  @Test
  void obeysTheOperatorsKeyOnly() throws Exception {
    for (SigningKey key :
        List.of(UNAUTHORIZED_KEY, cluster.getTreasuryKey(), cluster.getZoneKey(1))) {
      for (OperatorOrder.Action action :
          List.of(
              new OperatorOrder.RetireKey(0),
              new OperatorOrder.RegisterKey(1, UNAUTHORIZED_KEY.getPublicKey(), 1, Hash.ZERO),
              new OperatorOrder.TopUpBond(1, Hash.ZERO))) {
        HttpResponse<String> response =
            submitClaim(new OperatorOrder(networkId, 1, action).sign(key));
        assertThat(response.statusCode()).isEqualTo(422);
        assertThat(response.body()).contains("signature");
      }
    }
    assertThat(isRetired(1)).isFalse();

    submitClaim(
        new OperatorOrder(networkId, 1, new OperatorOrder.RetireKey(0))
            .sign(cluster.getOperatorKey()));
    waitUntil(() -> isRetired(1));
  }

  /** A watchtower that takes a second block 1 proves the equivocation, which stops zone 0. */
  @Test
  @Order(Integer.MAX_VALUE)
  void takesBlocksFromTheirOwnZoneOnly() throws Exception {
    List<Entry> entries = List.of(new Entry.Refusal(Hash.ZERO, 0, RefusalReason.EXPIRED));
    Hash root = ProvenBlock.buildTree(entries).getRoot();
    BlockHeader header =
        new BlockHeader(networkId, 0, 0, 1, Hash.ZERO, 0, 0, 0, 1, root, Hash.ZERO);
    byte[] block =
        ReleaseTopics.BLOCKS
            .codec()
            .encode(new SignedBlock(header.sign(cluster.getZoneKey(0)), entries));
    for (NodeId caller : List.of(OTHER_REPLICA, OTHER_WATCHTOWER, OWN_REPLICA)) {
      assertThat(isRetired(0)).isFalse();
      try (RawPeer peer = connect(WATCHTOWER, true, readCredentials(caller))) {
        peer.sendFrame(ReleaseTopics.BLOCKS.id(), block);
        long height = readLedgerHead().getHeight();
        waitUntil(() -> readLedgerHead().getHeight() > height + 5);
      }
    }
    waitUntil(() -> isRetired(0));
  }

  private static void assertAnswersOnly(
      NodeId server, int topicId, byte[] request, int replyTopicId, NodeId member, NodeId outsider)
      throws Exception {
    for (NodeId caller : List.of(outsider, member)) {
      try (RawPeer peer = connect(server, server == WATCHTOWER, readCredentials(caller))) {
        peer.sendFrame(topicId, request);
        assertThat(peer.readFrame(replyTopicId, caller == member ? TIMEOUT : SILENCE).isPresent())
            .as("an answer to %s", caller)
            .isEqualTo(caller == member);
      }
    }
  }

  private static @Nullable Bytes queryCredits(RawPeer peer) throws IOException {
    QueryTopics.Query query = new QueryTopics.Credits(PageQuery.ofSingle(CHANNEL, 1), 0);
    peer.sendFrame(
        QueryTopics.REQUESTS.id(),
        QueryTopics.REQUESTS
            .codec()
            .encode(new QueryTopics.Request(1, 0, query, ReadPriority.HISTORY, 10_000)));
    byte[] response = peer.readFrame(QueryTopics.RESPONSES.id(), TIMEOUT).orElseThrow();
    return QueryTopics.RESPONSES.codec().decode(response).body();
  }

  private static RawPeer connect(NodeId node, @Nullable TlsCredentials credentials)
      throws Exception {
    return connect(node, false, credentials);
  }

  /** With {@code usesLane}, the connection goes to a watchtower's acceptor. */
  private static RawPeer connect(
      NodeId node, boolean usesLane, @Nullable TlsCredentials credentials) throws Exception {
    ClientConfig network = cluster.getClientConfig();
    X509Certificate authority = Pem.parseCertificate(network.caCertificate());
    return new RawPeer(
        network.topology().getNode(node), usesLane, networkId, authority, credentials);
  }

  private static TlsCredentials readCredentials(NodeId node) throws IOException {
    return cluster
        .getDeployment()
        .getNodeDirectory(node)
        .readCredentials(cluster.getClientConfig());
  }

  private static String signToken(Address channel, SigningKey key, @Nullable Delegation grant) {
    long expiresAt = System.currentTimeMillis() + 300_000;
    return ReadAuthorization.sign(
            new ReadAuthorization.Request(networkId, channel, expiresAt), key, grant)
        .toHeader();
  }

  /** Returns the HTTP status, without waiting for the end of a stream. */
  private static int readChannel(NodeId server, String suffix, String token) throws Exception {
    HttpRequest request =
        createRequest(server, "/v1/channels/" + CHANNEL + suffix)
            .header("authorization", token)
            .build();
    var response = http.send(request, HttpResponse.BodyHandlers.ofInputStream());
    response.body().close();
    return response.statusCode();
  }

  private static HttpResponse<String> submitClaim(Claim claim) throws Exception {
    return http.send(
        createRequest(NodeId.LEDGER, "/v1/claims")
            .POST(HttpRequest.BodyPublishers.ofByteArray(Json.encode(claim)))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private static boolean isRetired(int zone) throws Exception {
    return readLedgerHead().getZone(zone).keys().getLast().retired();
  }

  private static LedgerHead readLedgerHead() throws Exception {
    HttpRequest request = createRequest(NodeId.LEDGER, "/v1/ledger/head").build();
    return Json.decode(
        http.send(request, HttpResponse.BodyHandlers.ofByteArray()).body(), LedgerHead.class);
  }

  private static HttpRequest.Builder createRequest(NodeId node, String path) {
    return HttpRequest.newBuilder(URI.create(cluster.getNode(node).url() + path)).timeout(TIMEOUT);
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    long deadline = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.call()) {
      assertThat(System.nanoTime() - deadline).as("condition within %s", TIMEOUT).isNegative();
      Thread.sleep(50);
    }
  }
}
