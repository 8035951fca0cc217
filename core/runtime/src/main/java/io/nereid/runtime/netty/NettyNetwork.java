package io.nereid.runtime.netty;

import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.metrics.HealthCheck;
import io.nereid.runtime.metrics.Metrics;
import io.nereid.runtime.net.GroupRoutes;
import io.nereid.runtime.net.MultiplexedNetwork;
import io.nereid.runtime.net.MultiplexedNetwork.Route;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.net.VersionRange;
import io.nereid.runtime.tls.TlsCredentials;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link Network} over mutual TLS. It dials a node at the first message for it. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class NettyNetwork extends MultiplexedNetwork {
  private static final Logger LOG = LoggerFactory.getLogger(NettyNetwork.class);
  private static final Duration TICK_PERIOD = Duration.ofMillis(100);
  private static final Duration DNS_REFRESH_PERIOD = Duration.ofMinutes(1);

  private final NettyEventLoop loop;
  private final Greeting greeting;
  private final int maxInboundHandshakes;
  private final SslContext serverContext;
  private final SslContext clientContext;
  private final HostResolver resolver;
  private final Map<NodeId, Peer> peers = new HashMap<>();
  private final LinkedHashSet<PeerConnection> inboundHandshakes = new LinkedHashSet<>();
  private Map<NodeId, Topology.Node> addresses;
  private GroupRoutes routes;
  private @Nullable Topology newestTopology;
  private Set<BigInteger> revokedSerials = Set.of();

  /** The network whose receivers get this one's messages. */
  private NettyNetwork receivers = this;

  private boolean isLane;
  private @Nullable NettyNetwork lane;
  private Set<Integer> laneTopicIds = Set.of();

  /** Carries all messages to and from gateways, if it is not null. */
  private @Nullable NettyNetwork gatewayLane;

  /** In a gateway lane, the network that gets the messages that have no receiver here. */
  private @Nullable NettyNetwork fallback;

  private final AtomicLong fallbackBytes = new AtomicLong();
  private long sentMessages;
  private long sentBytes;
  private long droppedMessages;
  private long handshakeCount;

  // A lane's problems at its last tick, for the health checks on the main network's loop.
  private volatile @Nullable String laneIncompatibility;
  private volatile @Nullable String laneStalls;
  private volatile long laneConnectedCount;

  /** Creates the network of the node that {@code credentials} name. */
  public NettyNetwork(
      NettyEventLoop loop, TlsCredentials credentials, Topology topology, Hash networkId) {
    this(loop, credentials, topology, networkId, VersionRange.SUPPORTED, HostResolver.PEERS);
  }

  NettyNetwork(
      NettyEventLoop loop,
      TlsCredentials credentials,
      Topology topology,
      Hash networkId,
      VersionRange versions,
      HostResolver resolver) {
    super(TlsCredentials.getNodeId(credentials.certificate()));
    this.loop = loop;
    this.greeting = new Greeting(new SecureRandom().nextLong() | 1, versions, networkId);
    this.maxInboundHandshakes = Descriptors.ofProcess().getMaxPeerHandshakes();
    this.serverContext = TlsContexts.createPeerServer(credentials);
    this.clientContext = TlsContexts.createPeerClient(credentials);
    this.addresses = indexByName(topology);
    this.routes = new GroupRoutes(getLocalNode(), topology);
    this.resolver = resolver;
    refreshAddresses();
    loop.execute(() -> loop.scheduleRepeating(TICK_PERIOD, this::onTick));
    loop.execute(() -> loop.scheduleRepeating(DNS_REFRESH_PERIOD, this::refreshAddresses));
  }

  private NettyNetwork(NettyEventLoop loop, NettyNetwork main) {
    super(main.getLocalNode());
    this.loop = loop;
    this.greeting = main.greeting;
    this.maxInboundHandshakes = main.maxInboundHandshakes;
    this.serverContext = main.serverContext;
    this.clientContext = main.clientContext;
    this.addresses = main.addresses;
    this.routes = main.routes;
    this.revokedSerials = main.revokedSerials;
    this.resolver = main.resolver;
    this.isLane = true;
    loop.execute(() -> loop.scheduleRepeating(TICK_PERIOD, this::onTick));
  }

  /**
   * Returns this node's lane: a second network with its own receivers, whose connections to the
   * lanes of other nodes use the same port. No message of this network delays one of the lane. Call
   * it at most once, before any other use.
   */
  public NettyNetwork openLane(NettyEventLoop laneLoop) {
    lane = new NettyNetwork(laneLoop, this);
    return lane;
  }

  /**
   * Like {@link #openLane}, for a lane that sends {@code topicIds} and shares this loop and its
   * receivers.
   */
  public void openSharedLane(Set<Integer> topicIds) {
    openLane(loop).receivers = this;
    laneTopicIds = topicIds;
  }

  /**
   * Returns a network on {@code laneLoop} that owns this replica's connections with gateways. This
   * network still sends to them, and gets the topics that the lane does not subscribe to. Call it
   * at most once, before any other use.
   */
  public NettyNetwork openGatewayLane(NettyEventLoop laneLoop) {
    gatewayLane = new NettyNetwork(laneLoop, this);
    gatewayLane.fallback = this;
    return gatewayLane;
  }

  private List<NettyNetwork> listLanes() {
    return Stream.of(lane, gatewayLane).filter(Objects::nonNull).toList();
  }

  /** Accepts connections until the loop closes. Must be called from outside the event loop. */
  public InetSocketAddress listen(InetSocketAddress address) {
    Map<Byte, LaneSelector.Lane> lanes = new HashMap<>();
    for (NettyNetwork it : listLanes()) {
      lanes.put(
          it.fallback == null ? LaneSelector.RELEASE_MARKER : LaneSelector.GATEWAY_MARKER,
          new LaneSelector.Lane(it.loop, it::accept));
    }
    Consumer<Channel> onAccept =
        lanes.isEmpty()
            ? this::accept
            : new LaneSelector(loop, this::accept, lanes, maxInboundHandshakes)::accept;
    return (InetSocketAddress) Sockets.listen(loop, address, onAccept).localAddress();
  }

  /** Applies new addresses and revocations, and closes the connections of revoked certificates. */
  public void reconfigure(Topology topology, Set<BigInteger> revokedSerials) {
    this.addresses = indexByName(topology);
    this.routes = new GroupRoutes(getLocalNode(), topology);
    this.revokedSerials = revokedSerials;
    this.newestTopology = topology;
    refreshAddresses();
    for (Peer peer : peers.values()) {
      peer.closeConnectionsIf(connection -> connection.hasSerialIn(revokedSerials));
    }
    for (NettyNetwork second : listLanes()) {
      second.loop.execute(() -> second.reconfigure(topology, revokedSerials));
    }
  }

  /**
   * A failover during a DNS outage needs the addresses of nodes that this one has never dialled.
   */
  private void refreshAddresses() {
    addresses.values().forEach(node -> resolver.refreshHost(node.host()));
  }

  /** A counter of a lane on another loop may be slightly old. */
  private long sumWithLane(ToLongFunction<NettyNetwork> counter) {
    return counter.applyAsLong(this) + listLanes().stream().mapToLong(counter).sum();
  }

  public void registerMetrics(Metrics metrics) {
    metrics.registerCounter(
        "nereid_network_sent_messages_total",
        "Messages sent to other nodes.",
        () -> sumWithLane(it -> it.sentMessages));
    metrics.registerCounter(
        "nereid_network_sent_bytes_total",
        "Payload bytes sent to other nodes.",
        () -> sumWithLane(it -> it.sentBytes));
    metrics.registerCounter(
        "nereid_network_dropped_messages_total",
        "Messages dropped because a peer was unreachable or its queue was full.",
        () -> sumWithLane(it -> it.droppedMessages));
    metrics.registerCounter(
        "nereid_network_handshakes_total",
        "Completed peer handshakes.",
        () -> sumWithLane(it -> it.handshakeCount));
    metrics.registerGauge(
        "nereid_network_connected_peers",
        "Peers with a responsive connection.",
        () -> countConnectedPeers() + (gatewayLane == null ? 0 : gatewayLane.laneConnectedCount));
    metrics.registerHealthCheck(
        HealthCheck.PEER_INCOMPATIBLE,
        () -> findProblem(Peer::findIncompatibility, it -> it.laneIncompatibility));
    metrics.registerHealthCheck(
        HealthCheck.PEER_STALLING, () -> findProblem(Peer::findStalls, it -> it.laneStalls));
  }

  private @Nullable String findProblem(
      BiFunction<Peer, Long, @Nullable String> check,
      Function<NettyNetwork, @Nullable String> laneProblem) {
    String problem = findProblem(check);
    return problem != null
        ? problem
        : listLanes().stream().map(laneProblem).filter(Objects::nonNull).findFirst().orElse(null);
  }

  private long countConnectedPeers() {
    return peers.values().stream().filter(peer -> peer.isConnected(loop.nanoTime())).count();
  }

  private @Nullable String findProblem(BiFunction<Peer, Long, @Nullable String> check) {
    return peers.values().stream()
        .map(peer -> check.apply(peer, loop.nanoTime()))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  @Override
  protected void transmit(Route route, byte[] payload) {
    NodeId peer = routes.selectPeer(route);
    if (lane != null && laneTopicIds.contains(route.topicId())) {
      lane.transmit(route, payload);
    } else if (gatewayLane != null && peer.role() == NodeId.Role.GATEWAY) {
      NettyNetwork owner = gatewayLane;
      owner.loop.execute(() -> owner.transmit(route, payload));
    } else if (peer.equals(getLocalNode())) {
      loop.execute(() -> deliver(route, payload));
    } else {
      getPeer(peer).send(FrameHeader.of(route), payload);
      NodeId second = routes.findSecondPeer(route);
      if (second != null) {
        getPeer(second).send(FrameHeader.of(route), payload);
      }
    }
  }

  @Override
  public int getPeerVersion(NodeId peer) {
    return getPeer(getGroupReplica(peer)).getVersion().orElse(greeting.versions().min());
  }

  @Override
  public Topology getTopology(Topology initial) {
    return Objects.requireNonNullElse(newestTopology, initial);
  }

  @Override
  public List<NodeId> listLedgerNodes() {
    return NodeId.LEDGER_COPIES.stream().filter(addresses::containsKey).toList();
  }

  @Override
  public long getQueuedBytes(NodeId peer) {
    return getPeer(getGroupReplica(peer)).getQueuedBytes();
  }

  @Override
  public boolean isReceivingFrom(NodeId peer) {
    return getPeer(getGroupReplica(peer)).isReceiving(loop.nanoTime());
  }

  /** The sender's successor would send the same message, so a halt would stop every replica. */
  @Override
  protected void rejectOversizedMessage(String description) {
    LOG.error("Dropped {}", description);
    droppedMessages++;
  }

  Greeting getGreeting() {
    return greeting;
  }

  void receiveFrame(NodeId peer, FrameHeader header, byte[] payload) {
    Route route = header.toRoute(peer, getLocalNode());
    if (!routes.acceptsSource(peer, route.source())) {
      LOG.warn("Dropped a message from {} that names {} as its source", peer, route.source());
    } else if (!receivers.deliver(route, payload) && fallback != null) {
      deliverToFallback(fallback, route, payload);
    }
  }

  private void deliverToFallback(NettyNetwork target, Route route, byte[] payload) {
    int byteCount = payload.length + Peer.MESSAGE_OVERHEAD_BYTES;
    if (fallbackBytes.get() < MAX_QUEUED_BYTES) {
      fallbackBytes.addAndGet(byteCount);
      target.loop.execute(
          () -> {
            fallbackBytes.addAndGet(-byteCount);
            target.deliver(route, payload);
          });
    }
  }

  private NodeId getGroupReplica(NodeId node) {
    return routes.getGroupReplica(node);
  }

  void recordSend(boolean accepted, int size) {
    if (accepted) {
      sentMessages++;
      sentBytes += size;
    } else {
      droppedMessages++;
    }
  }

  void dial(
      NodeId node, Duration timeout, Consumer<Channel> onConnect, Consumer<IOException> onFailure) {
    Topology.Node address = addresses.get(node);
    if (address != null) {
      Sockets.connect(
          loop, resolver, address.host(), address.peerPort(), timeout, onConnect, onFailure);
    }
  }

  PeerConnection createOutboundConnection(Channel channel, Peer peer) {
    if (isLane && fallback == null) {
      LaneSelector.writeMarker(channel, LaneSelector.RELEASE_MARKER);
    } else if (getLocalNode().role() == NodeId.Role.GATEWAY
        && peer.getNode().role() == NodeId.Role.ZONE) {
      LaneSelector.writeMarker(channel, LaneSelector.GATEWAY_MARKER);
    }
    return new PeerConnection(loop, channel, clientContext.newHandler(channel.alloc()), peer);
  }

  /** Returns the node that a verified {@code certificate} names, or null if it may not connect. */
  @Nullable NodeId authenticate(X509Certificate certificate) {
    handshakeCount++;
    String problem;
    try {
      NodeId node = TlsCredentials.getNodeId(certificate);
      if (revokedSerials.contains(certificate.getSerialNumber())) {
        problem = "it is revoked";
      } else if (node.equals(getLocalNode()) || !addresses.containsKey(node)) {
        problem = "it names no other node of the topology";
      } else {
        return node;
      }
    } catch (MalformedException e) {
      problem = e.getMessage();
    }
    LOG.warn(
        "Rejected certificate {} of {}: {}",
        certificate.getSerialNumber().toString(16),
        certificate.getSubjectX500Principal(),
        problem);
    return null;
  }

  private void accept(Channel channel) {
    // Evicting the oldest keeps idle sockets from locking real peers out.
    if (inboundHandshakes.size() == maxInboundHandshakes) {
      inboundHandshakes.removeFirst().close();
    }
    SslHandler tls = serverContext.newHandler(channel.alloc());
    PeerConnection connection = new PeerConnection(loop, channel, tls, new InboundListener());
    inboundHandshakes.add(connection);
    connection.start();
  }

  private Peer getPeer(NodeId node) {
    Peer peer = peers.get(node);
    if (peer == null) {
      peer = new Peer(this, loop, node);
      peers.put(node, peer);
    }
    return peer;
  }

  private void onTick() {
    long now = loop.nanoTime();
    peers.values().forEach(peer -> peer.onTick(now));
    if (isLane) {
      laneIncompatibility = findProblem(Peer::findIncompatibility);
      laneStalls = findProblem(Peer::findStalls);
      laneConnectedCount = countConnectedPeers();
    }
  }

  private static Map<NodeId, Topology.Node> indexByName(Topology topology) {
    return topology.listPeers().stream()
        .collect(Collectors.toMap(Topology.Node::name, node -> node));
  }

  /** Hands an accepted connection to the peer that its certificate names. */
  private final class InboundListener implements PeerConnection.Listener {
    private @Nullable NodeId node;
    private @Nullable Peer peer;

    @Override
    public void onHandshake(PeerConnection connection, X509Certificate certificate) {
      node = authenticate(certificate);
      if (node == null) {
        connection.close();
      }
    }

    @Override
    public void onGreeting(PeerConnection connection, Greeting received) {
      inboundHandshakes.remove(connection);
      if (node == null || connection.hasSerialIn(revokedSerials)) {
        connection.close();
      } else {
        peer = getPeer(node);
        peer.acceptInbound(connection, received);
      }
    }

    @Override
    public void onMessage(PeerConnection connection, FrameHeader header, byte[] payload) {
      if (peer == null) {
        connection.close();
      } else {
        peer.onMessage(connection, header, payload);
      }
    }

    @Override
    public void onClose(PeerConnection connection) {
      inboundHandshakes.remove(connection);
      if (peer != null) {
        peer.onClose(connection);
      }
    }
  }
}
