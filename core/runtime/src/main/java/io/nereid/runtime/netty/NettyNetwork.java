package io.nereid.runtime.netty;

import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.metrics.HealthCheck;
import io.nereid.runtime.metrics.Metrics;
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
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link Network} over mutual TLS. It dials a node at the first message for it. */
@SuppressWarnings("FutureReturnValueIgnored")
public final class NettyNetwork implements Network {
  private static final Logger LOG = LoggerFactory.getLogger(NettyNetwork.class);
  private static final Duration TICK_PERIOD = Duration.ofMillis(100);

  private final NettyEventLoop loop;
  private final NodeId localNode;
  private final Greeting greeting;
  private final int maxInboundHandshakes;
  private final SslContext serverContext;
  private final SslContext clientContext;
  private final Map<NodeId, Peer> peers = new HashMap<>();
  private final Map<Integer, BiConsumer<NodeId, byte[]>> receivers = new HashMap<>();
  private final LinkedHashSet<PeerConnection> inboundHandshakes = new LinkedHashSet<>();
  private Map<NodeId, Topology.Node> addresses;
  private Set<BigInteger> revokedSerials = Set.of();
  private long sentMessages;
  private long sentBytes;
  private long droppedMessages;
  private long handshakeCount;

  /** Creates the network of the node that {@code credentials} name. */
  public NettyNetwork(
      NettyEventLoop loop, TlsCredentials credentials, Topology topology, Hash networkId) {
    this(loop, credentials, topology, networkId, VersionRange.SUPPORTED);
  }

  NettyNetwork(
      NettyEventLoop loop,
      TlsCredentials credentials,
      Topology topology,
      Hash networkId,
      VersionRange versions) {
    this.loop = loop;
    this.greeting = new Greeting(new SecureRandom().nextLong() | 1, versions, networkId);
    this.maxInboundHandshakes = Descriptors.ofProcess().getMaxPeerHandshakes();
    this.localNode = TlsCredentials.getNodeId(credentials.certificate());
    this.serverContext = TlsContexts.createPeerServer(credentials);
    this.clientContext = TlsContexts.createPeerClient(credentials);
    this.addresses = indexByName(topology);
    loop.execute(() -> loop.scheduleRepeating(TICK_PERIOD, this::onTick));
  }

  /** Accepts connections until the loop closes. Must be called from outside the event loop. */
  public InetSocketAddress listen(InetSocketAddress address) {
    return (InetSocketAddress) Sockets.listen(loop, address, this::accept).localAddress();
  }

  /** Applies new addresses and revocations, and closes the connections of revoked certificates. */
  public void reconfigure(Topology topology, Set<BigInteger> revokedSerials) {
    this.addresses = indexByName(topology);
    this.revokedSerials = revokedSerials;
    for (Peer peer : peers.values()) {
      peer.closeConnectionsIf(connection -> connection.hasSerialIn(revokedSerials));
    }
  }

  public void registerMetrics(Metrics metrics) {
    metrics.registerCounter(
        "nereid_network_sent_messages_total", "Messages sent to other nodes.", () -> sentMessages);
    metrics.registerCounter(
        "nereid_network_sent_bytes_total", "Payload bytes sent to other nodes.", () -> sentBytes);
    metrics.registerCounter(
        "nereid_network_dropped_messages_total",
        "Messages dropped because a peer was unreachable or its queue was full.",
        () -> droppedMessages);
    metrics.registerCounter(
        "nereid_network_handshakes_total", "Completed peer handshakes.", () -> handshakeCount);
    metrics.registerGauge(
        "nereid_network_connected_peers",
        "Peers with a responsive connection.",
        () -> peers.values().stream().filter(peer -> peer.isConnected(loop.nanoTime())).count());
    metrics.registerHealthCheck(
        HealthCheck.PEER_INCOMPATIBLE,
        () ->
            peers.values().stream()
                .map(peer -> peer.findIncompatibility(loop.nanoTime()))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null));
  }

  @Override
  public NodeId getLocalNode() {
    return localNode;
  }

  @Override
  public void sendBytes(NodeId destination, int topicId, byte[] payload) {
    if (payload.length > MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          "a message on topic %d has %d bytes, above the limit of %d"
              .formatted(topicId, payload.length, MAX_MESSAGE_BYTES));
    } else if (destination.equals(localNode)) {
      loop.execute(() -> deliver(localNode, topicId & 0xff, payload));
    } else {
      getPeer(destination).send(topicId, payload);
    }
  }

  @Override
  public void subscribeBytes(int topicId, BiConsumer<NodeId, byte[]> receiver) {
    receivers.put(topicId & 0xff, receiver);
  }

  @Override
  public int getPeerVersion(NodeId peer) {
    return getPeer(peer).getVersion().orElse(greeting.versions().min());
  }

  Greeting getGreeting() {
    return greeting;
  }

  void deliver(NodeId sender, int topicId, byte[] payload) {
    BiConsumer<NodeId, byte[]> receiver = receivers.get(topicId);
    if (receiver != null) {
      receiver.accept(sender, payload);
    }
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
      Sockets.connect(loop, address.host(), address.peerPort(), timeout, onConnect, onFailure);
    }
  }

  PeerConnection createOutboundConnection(Channel channel, Peer peer) {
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
      } else if (node.equals(localNode) || !addresses.containsKey(node)) {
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
  }

  private static Map<NodeId, Topology.Node> indexByName(Topology topology) {
    return topology.nodes().stream().collect(Collectors.toMap(Topology.Node::name, node -> node));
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
    public void onMessage(PeerConnection connection, int topicId, byte[] payload) {
      if (peer == null) {
        connection.close();
      } else {
        peer.onMessage(connection, topicId, payload);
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
