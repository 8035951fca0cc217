package io.nereid.runtime.netty;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.net.MultiplexedNetwork.Route;
import io.nereid.runtime.net.NodeId;
import io.netty.channel.Channel;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connections to one node, and the messages that wait for one.
 *
 * <p>An unresponsive connection stays in use until another has completed a handshake or received a
 * message. So a paused peer loses no message, and a healed partition does not wait for TCP's
 * backoff.
 *
 * <p>Two processes can have the node's name, such as a replaced replica that returns before its
 * certificate is revoked. The one that answers at the node's address then gets all the traffic.
 */
final class Peer implements PeerConnection.Listener {
  private record Message(FrameHeader header, Bytes payload, long queueTime) {}

  private static final Logger LOG = LoggerFactory.getLogger(Peer.class);
  private static final long MESSAGE_LIFETIME_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long INCOMPATIBILITY_LIFETIME_NANOS = Duration.ofSeconds(10).toNanos();
  static final int MESSAGE_OVERHEAD_BYTES = 64;
  private static final Duration REFUSED_RETRY_DELAY = Duration.ofMillis(50);

  /** Attempts overlap at this interval, so a lost handshake does not delay the next one. */
  private static final Duration ATTEMPT_INTERVAL = Duration.ofSeconds(1);

  /** Below the idle timeout of firewalls and NATs (journal/peer-routes.md). */
  private static final long PROBE_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

  /** No node subscribes to it. */
  private static final int PROBE_TOPIC_ID = 60;

  /** A route that drops every probe stalls a new connection within this time. */
  private static final long MAX_STALL_INTERVAL_NANOS = Duration.ofSeconds(12).toNanos();

  /** One or two stalls in a row also follow a short partition. */
  private static final int MIN_REPORTED_STALLS = 3;

  private final NettyNetwork network;
  private final NettyEventLoop loop;
  private final NodeId node;
  private final boolean prefersOutbound;
  private final Deque<Message> waitingMessages = new ArrayDeque<>();
  private final List<PeerConnection> handshakes = new ArrayList<>();
  private long waitingBytes;
  private long nextAttemptTime;
  private long nextProbeTime;
  private int stallCount;
  private long lastStallTime;

  /** A second process that has connected, until a dial shows which one has the address; or 0. */
  private long candidateId;

  private long candidateTime;

  /** The last process that was found not to have the node's address, or 0. */
  private long duplicateId;

  private @Nullable String incompatibility;
  private long greetingTime;
  private @Nullable PeerConnection outbound;
  private @Nullable PeerConnection inbound;

  Peer(NettyNetwork network, NettyEventLoop loop, NodeId node) {
    this.network = network;
    this.loop = loop;
    this.node = node;
    // After simultaneous dials, both ends keep the connection that the lower name opened.
    this.prefersOutbound = network.getLocalNode().toString().compareTo(node.toString()) < 0;
    this.nextAttemptTime = loop.nanoTime();
  }

  NodeId getNode() {
    return node;
  }

  void send(FrameHeader header, byte[] payload) {
    PeerConnection connection = getActiveConnection();
    if (connection != null) {
      network.recordSend(connection.send(header, payload), payload.length);
      return;
    }
    long now = loop.nanoTime();
    waitingMessages.add(new Message(header, new Bytes(payload), now));
    waitingBytes += payload.length + MESSAGE_OVERHEAD_BYTES;
    dropExcessMessages(now);
    dialIfNeeded(now);
  }

  long getQueuedBytes() {
    PeerConnection connection = getActiveConnection();
    return connection == null ? waitingBytes : connection.getQueuedBytes();
  }

  void onTick(long now) {
    dropExcessMessages(now);
    if (outbound != null) {
      outbound.sendHeartbeatIfDue(now);
    }
    if (inbound != null) {
      inbound.sendHeartbeatIfDue(now);
    }
    PeerConnection preferred = prefersOutbound ? outbound : inbound;
    PeerConnection redundant = prefersOutbound ? inbound : outbound;
    // A paused peer sends nothing, so this closes only a connection whose route has failed.
    if (preferred != null && redundant != null && preferred.isSupersededBy(redundant)) {
      preferred.close();
    }
    if (redundant != null && !redundant.equals(getActiveConnection()) && redundant.isIdle(now)) {
      redundant.close();
    }
    sendProbeIfDue(now);
    dialIfNeeded(now);
  }

  /** Keeps the route in use, so that a dead connection is replaced before a message needs it. */
  private void sendProbeIfDue(long now) {
    PeerConnection connection = getActiveConnection();
    if (connection != null && now - nextProbeTime >= 0 && !connection.isUnresponsive(now)) {
      nextProbeTime = now + PROBE_INTERVAL_NANOS;
      connection.sendProbe(FrameHeader.of(new Route(network.getLocalNode(), node, PROBE_TOPIC_ID)));
    }
  }

  /** Returns a description if connections keep stalling although handshakes succeed. */
  @Nullable String findStalls(long now) {
    return stallCount < MIN_REPORTED_STALLS || now - lastStallTime > MAX_STALL_INTERVAL_NANOS
        ? null
        : "%d connections in a row with %s stalled after their handshake. The route may drop large packets"
            .formatted(stallCount, node);
  }

  boolean isConnected(long now) {
    PeerConnection connection = getActiveConnection();
    return connection != null && !connection.isUnresponsive(now);
  }

  boolean isReceiving(long now) {
    return Stream.of(inbound, outbound).anyMatch(it -> it != null && it.isReceiving(now));
  }

  void closeConnectionsIf(Predicate<PeerConnection> condition) {
    Stream.of(inbound, outbound)
        .filter(Objects::nonNull)
        .filter(condition)
        .forEach(PeerConnection::close);
  }

  /** Adopts a connection that the peer opened, which supersedes its earlier one. */
  void acceptInbound(PeerConnection connection, Greeting greeting) {
    if (!acceptGreeting(greeting)) {
      connection.sendGreeting(network.getGreeting());
      connection.refuse();
      return;
    } else if (!admitProcess(connection.getProcessId())) {
      connection.close();
      return;
    }
    countStall();
    if (inbound != null) {
      inbound.close();
    }
    inbound = connection;
    // Tells the peer that its certificate was accepted, which TLS 1.3 does not.
    connection.sendGreeting(network.getGreeting());
    onConnected();
  }

  /** Returns the version agreed on the active connection, or empty before the peer's greeting. */
  OptionalInt getVersion() {
    PeerConnection connection = getActiveConnection();
    Greeting greeting = connection == null ? null : connection.getGreeting();
    return greeting == null
        ? OptionalInt.empty()
        : network.getGreeting().versions().negotiate(greeting.versions());
  }

  /** Returns why the peer's last greeting was refused, if that was recent. */
  @Nullable String findIncompatibility(long now) {
    return now - greetingTime < INCOMPATIBILITY_LIFETIME_NANOS ? incompatibility : null;
  }

  private boolean acceptGreeting(Greeting greeting) {
    String reason = network.getGreeting().findIncompatibility(greeting);
    String message = reason == null ? null : node + " " + reason;
    if (message != null && !message.equals(incompatibility)) {
      LOG.error("Refused a peer: {}", message);
    }
    incompatibility = message;
    greetingTime = loop.nanoTime();
    return message == null;
  }

  /** A working connection yields to another process only if the node's address does not answer. */
  private boolean admitProcess(long processId) {
    if (Stream.of(inbound, outbound)
        .noneMatch(other -> other != null && other.reachesOtherProcess(processId))) {
      return true;
    }
    long now = loop.nanoTime();
    if (processId == duplicateId) {
      return !isConnected(now);
    }
    if (processId != candidateId) {
      candidateId = processId;
      candidateTime = now;
      nextAttemptTime = now;
      dialIfNeeded(now);
    }
    return !isConnected(now) || now - candidateTime > MESSAGE_LIFETIME_NANOS;
  }

  /** Takes the greeting of the process that has the node's address. */
  @Override
  public void onGreeting(PeerConnection connection, Greeting greeting) {
    if (!acceptGreeting(greeting)) {
      connection.refuse();
      return;
    }
    long otherId = candidateId;
    candidateId = 0;
    if (inbound != null && inbound.reachesOtherProcess(connection.getProcessId())) {
      otherId = inbound.getProcessId();
      inbound.close();
    }
    if (otherId != 0 && otherId != connection.getProcessId()) {
      LOG.warn("Refusing a second process named {}, which is not at that node's address", node);
      duplicateId = otherId;
    }
  }

  @Override
  public void onHandshake(PeerConnection connection, X509Certificate certificate) {
    handshakes.remove(connection);
    NodeId actual = network.authenticate(certificate);
    if (!node.equals(actual)) {
      LOG.warn("Dialled {} but reached {}", node, certificate.getSubjectX500Principal());
      connection.close();
      return;
    }
    handshakes.forEach(PeerConnection::close);
    countStall();
    if (outbound != null) {
      outbound.close();
    }
    outbound = connection;
    connection.sendGreeting(network.getGreeting());
    onConnected();
  }

  @Override
  public void onMessage(PeerConnection connection, FrameHeader header, byte[] payload) {
    network.receiveFrame(node, header, payload);
  }

  @Override
  public void onClose(PeerConnection connection) {
    handshakes.remove(connection);
    if ((connection.equals(inbound) || connection.equals(outbound))
        && getActiveConnection() == null) {
      loop.execute(() -> network.reportDisconnect(node));
    }
    if (connection.equals(inbound)) {
      inbound = null;
    } else if (connection.equals(outbound)) {
      outbound = null;
    }
    scheduleAttempt(connection.wasRejected() ? ATTEMPT_INTERVAL : REFUSED_RETRY_DELAY);
  }

  /** Runs before a new connection replaces the active one. */
  private void countStall() {
    long now = loop.nanoTime();
    if (getActiveConnection() != null && !isConnected(now)) {
      stallCount = now - lastStallTime > MAX_STALL_INTERVAL_NANOS ? 1 : stallCount + 1;
      lastStallTime = now;
    }
  }

  private void onConnected() {
    long now = loop.nanoTime();
    closeConnectionsIf(connection -> connection.isUnresponsive(now));
    nextProbeTime = now + PROBE_INTERVAL_NANOS;
    List<Message> messages = List.copyOf(waitingMessages);
    waitingMessages.clear();
    waitingBytes = 0;
    messages.forEach(message -> send(message.header, message.payload.array()));
  }

  private @Nullable PeerConnection getActiveConnection() {
    PeerConnection preferred = prefersOutbound ? outbound : inbound;
    PeerConnection other = prefersOutbound ? inbound : outbound;
    if (preferred != null && !preferred.isClosed()) {
      return preferred;
    }
    return other != null && !other.isClosed() ? other : null;
  }

  private void dropExcessMessages(long now) {
    while (!waitingMessages.isEmpty()
        && (waitingBytes > PeerConnection.MAX_QUEUED_BYTES
            || now - waitingMessages.element().queueTime > MESSAGE_LIFETIME_NANOS)) {
      int size = waitingMessages.remove().payload.size();
      waitingBytes -= size + MESSAGE_OVERHEAD_BYTES;
      network.recordSend(false, size);
    }
  }

  private void scheduleAttempt(Duration delay) {
    nextAttemptTime = loop.nanoTime() + delay.toNanos();
    loop.schedule(delay, () -> dialIfNeeded(loop.nanoTime()));
  }

  private void dialIfNeeded(long now) {
    PeerConnection connection = getActiveConnection();
    boolean isNeeded =
        connection == null ? !waitingMessages.isEmpty() : connection.isUnresponsive(now);
    if ((isNeeded || (candidateId != 0 && connection != null)) && now - nextAttemptTime >= 0) {
      nextAttemptTime = now + ATTEMPT_INTERVAL.toNanos();
      network.dial(
          node,
          ATTEMPT_INTERVAL,
          this::startHandshake,
          failure -> {
            LOG.debug("Cannot reach {}: {}", node, failure.getMessage());
            scheduleAttempt(REFUSED_RETRY_DELAY);
          });
    }
  }

  private void startHandshake(Channel channel) {
    PeerConnection connection = network.createOutboundConnection(channel, this);
    handshakes.add(connection);
    connection.start();
  }
}
