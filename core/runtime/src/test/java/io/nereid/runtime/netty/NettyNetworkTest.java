package io.nereid.runtime.netty;

import static io.nereid.runtime.netty.NettyFixture.AUTHORITY;
import static io.nereid.runtime.netty.NettyFixture.issue;
import static io.nereid.runtime.netty.NettyFixture.takeNext;
import static io.nereid.runtime.netty.NettyFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.metrics.PrometheusMetrics;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.net.VersionRange;
import io.nereid.runtime.tls.CertificateAuthority;
import io.nereid.runtime.tls.TlsCredentials;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NettyNetworkTest {
  private static final NodeId FIRST = NodeId.ofReplica(0, 0);
  private static final NodeId SECOND = NodeId.ofWatchtower(1);
  private static final VersionRange VERSIONS = new VersionRange(3, 5);
  private static final int TOPIC = 200;
  private static final byte[] PAYLOAD = {1, 2, 3};

  private record Delivery(NodeId sender, Bytes payload) {}

  @AutoClose private final NettyFixture fixture = new NettyFixture();
  private final HostResolver resolver =
      new HostResolver(this::lookUpAddresses, Duration.ZERO, true);
  private volatile boolean isDnsDown;

  private final class Endpoint {
    final NettyEventLoop loop = fixture.startLoop();
    final BlockingQueue<Delivery> inbox = new LinkedBlockingQueue<>();
    final PrometheusMetrics metrics = new PrometheusMetrics();
    final TlsCredentials credentials;
    final NettyNetwork network;
    final int port;

    Endpoint(NodeId node) {
      this(issue(AUTHORITY, node, "127.0.0.1"), 0);
    }

    Endpoint(TlsCredentials credentials, int port) {
      this(credentials, port, Hash.ZERO, VERSIONS);
    }

    Endpoint(TlsCredentials credentials, int port, Hash networkId, VersionRange versions) {
      this.credentials = credentials;
      this.network =
          new NettyNetwork(
              loop, credentials, new Topology(List.of(), List.of()), networkId, versions, resolver);
      network.registerMetrics(metrics);
      network.subscribeBytes(
          TOPIC, (sender, payload) -> inbox.add(new Delivery(sender, new Bytes(payload))));
      this.port = network.listen(new InetSocketAddress("127.0.0.1", port)).getPort();
    }

    void setPeer(NodeId peer, int peerPort, BigInteger... revokedSerials) {
      Topology.Node address = new Topology.Node(peer, "127.0.0.1", peerPort, "");
      loop.runAndWait(
          () ->
              network.reconfigure(
                  new Topology(List.of(address), List.of()), Set.of(revokedSerials)));
    }

    void send(NodeId destination, byte[] payload) {
      loop.runAndWait(() -> network.sendBytes(destination, TOPIC, payload));
    }

    void sendRepeatedly(NodeId destination, byte[] payload) {
      loop.runAndWait(
          () ->
              loop.scheduleRepeating(
                  Duration.ofMillis(20), () -> network.sendBytes(destination, TOPIC, payload)));
    }

    String readFailures() {
      return loop.call(metrics.getHealthChecks()::listFailures).toString();
    }

    long getMetric(String name) {
      return NettyFixture.readMetric(loop, metrics, "nereid_network_" + name);
    }
  }

  private final Endpoint first = new Endpoint(FIRST);
  private final Endpoint second = new Endpoint(SECOND);

  @BeforeEach
  void configurePeers() {
    first.setPeer(SECOND, second.port);
    second.setPeer(FIRST, first.port);
  }

  private InetAddress[] lookUpAddresses(String host) throws UnknownHostException {
    if (isDnsDown) {
      throw new UnknownHostException(host);
    }
    return new InetAddress[] {InetAddress.ofLiteral("127.0.0.1")};
  }

  private void connect() throws InterruptedException {
    waitUntil(
        () -> {
          first.send(SECOND, PAYLOAD);
          return !second.inbox.isEmpty();
        });
    first.send(SECOND, new byte[0]);
    while (takeNext(second.inbox).payload.size() > 0) {}
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 16_384, Network.MAX_MESSAGE_BYTES})
  void deliversInBothDirectionsOnOneConnection(int size) throws Exception {
    connect();
    byte[] payload = new byte[size];
    new Random(size).nextBytes(payload);
    first.send(SECOND, payload);
    assertThat(takeNext(second.inbox)).isEqualTo(new Delivery(FIRST, new Bytes(payload)));
    second.send(FIRST, payload);
    assertThat(takeNext(first.inbox)).isEqualTo(new Delivery(SECOND, new Bytes(payload)));
    assertThat(second.getMetric("handshakes_total")).isEqualTo(1);
  }

  @Test
  void dropsAnOversizedMessageAndCountsQueuedBytes() throws Exception {
    connect();
    long queuedBytes =
        first.loop.call(
            () -> {
              first.network.sendBytes(SECOND, 0, new byte[Network.MAX_MESSAGE_BYTES + 1]);
              first.network.sendBytes(SECOND, 0, new byte[1 << 20]);
              first.network.sendBytes(SECOND, 0, new byte[1 << 20]);
              return first.network.getQueuedBytes(SECOND);
            });
    assertThat(queuedBytes).isBetween(2L << 20, 3L << 20);
    waitUntil(() -> first.loop.call(() -> first.network.getQueuedBytes(SECOND)) == 0);
  }

  @Test
  void deliversMessagesQueuedDuringSimultaneousDials() throws Exception {
    first.send(SECOND, PAYLOAD);
    second.send(FIRST, PAYLOAD);
    assertThat(takeNext(first.inbox).sender).isEqualTo(SECOND);
    assertThat(takeNext(second.inbox).sender).isEqualTo(FIRST);
  }

  @Test
  void reportsTheCloseOfAPeersLastConnection() throws Exception {
    BlockingQueue<NodeId> disconnectedPeers = new LinkedBlockingQueue<>();
    first.loop.runAndWait(() -> first.network.setDisconnectListener(disconnectedPeers::add));
    connect();
    assertThat(disconnectedPeers).isEmpty();
    second.loop.close();
    assertThat(takeNext(disconnectedPeers)).isEqualTo(SECOND);
  }

  @Test
  void dialsAPeerForTheFirstTimeDuringADnsOutage() throws Exception {
    Topology.Node address = new Topology.Node(SECOND, "peer.test", second.port, "");
    first.loop.runAndWait(
        () -> first.network.reconfigure(new Topology(List.of(address), List.of()), Set.of()));
    waitUntil(() -> !resolver.listStaleAddresses(address.host()).isEmpty());
    isDnsDown = true;

    first.sendRepeatedly(SECOND, PAYLOAD);

    assertThat(takeNext(second.inbox).sender).isEqualTo(FIRST);
  }

  @Test
  void reportsThatALargeMessageIsArriving() throws Exception {
    connect();
    CompletableFuture<Void> partialArrival = new CompletableFuture<>();
    second.loop.runAndWait(
        () ->
            second.loop.scheduleRepeating(
                Duration.ofNanos(1_000),
                () -> {
                  if (second.network.isReceivingFrom(FIRST)) {
                    partialArrival.complete(null);
                  }
                }));

    first.send(SECOND, new byte[Network.MAX_MESSAGE_BYTES]);

    takeNext(second.inbox);
    assertThat(partialArrival).isCompleted();
    waitUntil(() -> !second.loop.call(() -> second.network.isReceivingFrom(FIRST)));
  }

  @Test
  void reachesRestartedPeer() throws Exception {
    connect();
    second.loop.close();
    first.sendRepeatedly(SECOND, PAYLOAD);
    Endpoint restarted = new Endpoint(second.credentials, second.port);
    restarted.setPeer(FIRST, first.port);
    assertThat(takeNext(restarted.inbox).sender).isEqualTo(FIRST);
  }

  /** The end with the lower name prefers the connection that it opened, so both ends are tried. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void givesTheTrafficOfADuplicatedNameToTheProcessAtItsAddress(boolean duplicatesFirst)
      throws Exception {
    Endpoint original = duplicatesFirst ? first : second;
    Endpoint observer = duplicatesFirst ? second : first;
    NodeId name = original.network.getLocalNode();
    NodeId observerName = observer.network.getLocalNode();
    connect();
    Endpoint duplicate = new Endpoint(original.credentials, 0);
    duplicate.setPeer(observerName, observer.port);
    original.sendRepeatedly(observerName, PAYLOAD);
    duplicate.sendRepeatedly(observerName, new byte[0]);
    waitUntil(() -> duplicate.getMetric("handshakes_total") >= 3);

    long handshakeCount = duplicate.getMetric("handshakes_total");
    while (duplicate.getMetric("handshakes_total") < handshakeCount + 2) {
      observer.send(name, PAYLOAD);
      takeNext(original.inbox);
      assertThat(takeNext(observer.inbox).payload.size()).isEqualTo(PAYLOAD.length);
    }
    assertThat(duplicate.inbox).isEmpty();

    // The refusal ends with the original, so a node can move to a process that was refused.
    original.loop.close();
    observer.sendRepeatedly(name, PAYLOAD);
    takeNext(duplicate.inbox);
  }

  @Test
  void replacesConnectionAfterSilentPartition() throws Exception {
    try (BlackholeProxy proxy = new BlackholeProxy(second.port)) {
      first.setPeer(SECOND, proxy.getPort());
      connect();
      proxy.setPartitioned(true);
      first.sendRepeatedly(SECOND, PAYLOAD);
      waitUntil(() -> proxy.getConnectionCount() >= 3);
      assertThat(second.inbox).isEmpty();
      proxy.setPartitioned(false);
      assertThat(takeNext(second.inbox).sender).isEqualTo(FIRST);
    }
  }

  @Test
  void replacesAnIdleConnectionThatAFirewallHasForgotten() throws Exception {
    try (BlackholeProxy proxy = new BlackholeProxy(second.port)) {
      first.setPeer(SECOND, proxy.getPort());
      connect();
      Thread.sleep(1_000); // The last message has had its heartbeat.
      long handshakeCount = first.getMetric("handshakes_total");

      proxy.forgetConnections();

      waitUntil(() -> first.getMetric("handshakes_total") > handshakeCount);
      waitUntil(() -> first.getMetric("connected_peers") == 1);
      second.sendRepeatedly(FIRST, PAYLOAD);
      assertThat(takeNext(first.inbox).sender).isEqualTo(SECOND);
      assertThat(first.readFailures()).isEqualTo("[]");
    }
  }

  @Test
  void reportsARouteThatDropsLargePacketsAlthoughEveryMessageIsSmall() throws Exception {
    try (BlackholeProxy proxy = new BlackholeProxy(second.port)) {
      proxy.setMaxPacketBytes(4_000);
      first.setPeer(SECOND, proxy.getPort());
      second.setPeer(FIRST, 1);
      connect();

      for (int count = 2; count <= 3; count++) {
        int expectedCount = count;
        waitUntil(() -> proxy.getConnectionCount() >= expectedCount);
      }
      waitUntil(() -> first.readFailures().contains("peer_stalling"));
      assertThat(first.readFailures()).contains(SECOND.toString(), "large packets");

      proxy.setMaxPacketBytes(Integer.MAX_VALUE);
      waitUntil(() -> first.readFailures().equals("[]"));
    }
  }

  /**
   * {@code second} prefers its own connection, which is not overdue yet when the peer's arrives.
   */
  @Test
  void movesToThePeersConnectionDuringAOneWayPartition() throws Exception {
    try (BlackholeProxy proxy = new BlackholeProxy(first.port)) {
      second.setPeer(FIRST, proxy.getPort());
      second.send(FIRST, PAYLOAD);
      takeNext(first.inbox);
      first.send(SECOND, PAYLOAD);
      takeNext(second.inbox);
      proxy.setPartitioned(true);
      first.sendRepeatedly(SECOND, PAYLOAD);
      takeNext(second.inbox);

      second.sendRepeatedly(FIRST, PAYLOAD);

      assertThat(takeNext(first.inbox).sender).isEqualTo(SECOND);
    }
  }

  @Test
  void dropsMessagesBeyondTheQueueLimitOfAPausedPeer() throws Exception {
    connect();
    CompletableFuture<Void> resume = new CompletableFuture<>();
    second.loop.execute(resume::join);
    for (int i = 0; i < 100; i++) {
      first.send(SECOND, new byte[1 << 20]);
    }
    resume.complete(null);
    assertThat(first.getMetric("dropped_messages_total")).isBetween(1L, 70L);
    assertThat(takeNext(second.inbox).payload.size()).isEqualTo(1 << 20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"foreign", "expired", "revoked"})
  void rejectsInvalidCertificateInBothDirections(String defect) throws Exception {
    TlsCredentials issued =
        switch (defect) {
          case "foreign" -> issue(CertificateAuthority.generate(Instant.now()), FIRST, "127.0.0.1");
          case "expired" ->
              AUTHORITY.issue(FIRST, List.of("127.0.0.1"), Instant.now(), Duration.ofHours(-1));
          default -> issue(AUTHORITY, FIRST, "127.0.0.1");
        };
    Endpoint invalid =
        new Endpoint(
            new TlsCredentials(AUTHORITY.getCertificate(), issued.certificate(), issued.key()), 0);
    invalid.setPeer(SECOND, second.port);
    BigInteger revoked =
        defect.equals("revoked") ? issued.certificate().getSerialNumber() : BigInteger.ONE;
    second.setPeer(FIRST, invalid.port, revoked);
    invalid.sendRepeatedly(SECOND, PAYLOAD);
    second.send(FIRST, PAYLOAD);
    waitUntil(() -> second.getMetric("dropped_messages_total") == 1);
    assertThat(second.inbox).isEmpty();
    assertThat(invalid.inbox).isEmpty();
  }

  @Test
  void revocationClosesAnOpenConnection() throws Exception {
    connect();
    second.setPeer(FIRST, first.port, first.credentials.certificate().getSerialNumber());
    first.sendRepeatedly(SECOND, PAYLOAD);
    waitUntil(() -> second.getMetric("handshakes_total") >= 2);
    assertThat(second.inbox).isEmpty();
  }

  @Test
  void sendsNothingToAnotherNodeAtThePeersAddress() throws Exception {
    first.setPeer(NodeId.LEDGER, second.port);
    first.send(NodeId.LEDGER, PAYLOAD);
    waitUntil(() -> first.getMetric("dropped_messages_total") == 1);
    assertThat(second.inbox).isEmpty();
  }

  @Test
  void peersAgreeOnTheHighestCommonVersion() throws Exception {
    Endpoint newer = new Endpoint(second.credentials, 0, Hash.ZERO, new VersionRange(4, 9));
    newer.setPeer(FIRST, first.port);
    first.setPeer(SECOND, newer.port);
    assertThat(first.loop.call(() -> first.network.getPeerVersion(SECOND))).isEqualTo(3);

    first.send(SECOND, PAYLOAD);
    takeNext(newer.inbox);
    newer.send(FIRST, PAYLOAD);
    takeNext(first.inbox);
    assertThat(first.loop.call(() -> first.network.getPeerVersion(SECOND))).isEqualTo(5);
    assertThat(newer.loop.call(() -> newer.network.getPeerVersion(FIRST))).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"version", "genesis"})
  void bothEndsReportAnIncompatiblePeerAndDeliverNothing(String difference) throws Exception {
    Endpoint other =
        difference.equals("version")
            ? new Endpoint(second.credentials, 0, Hash.ZERO, new VersionRange(6, 7))
            : new Endpoint(second.credentials, 0, Hash.generate(new Random(1)), VERSIONS);
    other.setPeer(FIRST, first.port);
    first.setPeer(SECOND, other.port);
    other.sendRepeatedly(FIRST, PAYLOAD);
    waitUntil(() -> other.readFailures().contains(difference));
    assertThat(first.readFailures()).contains("peer_incompatible", SECOND.toString(), difference);

    first.send(SECOND, PAYLOAD);
    waitUntil(() -> other.getMetric("handshakes_total") >= 4);
    assertThat(first.inbox).isEmpty();
    assertThat(other.inbox).isEmpty();
  }

  @Test
  void greetingOfTheFirstReleaseIsVersionOneAndLaterFieldsAreSkipped() {
    Greeting local = new Greeting(7, VERSIONS, Hash.ZERO);
    assertThat(
            local.findIncompatibility(Greeting.read(Unpooled.buffer().writeInt(-1).writeLong(9))))
        .isEqualTo("speaks peer protocol version 1, but this node speaks 3 to 5");

    ByteBuf extended = local.writeTo(Unpooled.buffer());
    extended.setShort(Integer.BYTES, extended.getShort(Integer.BYTES) + Long.BYTES);
    assertThat(Greeting.read(extended)).isNull();
    assertThat(Greeting.read(extended.writeLong(0))).isEqualTo(local);
    assertThat(extended.readableBytes()).isZero();
  }
}
