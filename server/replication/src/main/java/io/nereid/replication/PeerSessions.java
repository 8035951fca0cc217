package io.nereid.replication;

import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.Environment;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.net.Topic;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries messages between replicas, and drops those that an earlier incarnation sent.
 *
 * <p>A message must carry a token that its receiver chose. A probe from another incarnation
 * replaces the token, and only the reply to that probe reveals the new one. So no message that was
 * in flight at a restart is accepted after the probe, even if old probes are delayed or duplicated.
 *
 * <p>An incarnation that resumes after a later one has used its token may lack that one's promises.
 * It gets no new token, and must start again.
 */
final class PeerSessions {
  static final Topic<Packet> TOPIC = Topic.of(10, Packet.class);

  private static final Duration SHUTDOWN_PROBE_TIMEOUT = Duration.ofMillis(200);

  /** The wire format. Probes, their answers and {@code SessionExpired} need no valid token. */
  record Packet(Hash logHash, long token, Message message) {}

  /** Receives what the peers send. */
  interface Listener {
    /** From now on, nothing that {@code peer} acknowledged earlier may count toward a quorum. */
    void onPeerRestarted(NodeId peer);

    void onProbeReply(NodeId peer, Message.ProbeReply reply);

    /** {@code peer} has had a session with a later incarnation of this replica. */
    void onSuperseded(NodeId peer);

    void onMessage(NodeId peer, Message message);
  }

  private static final class Session {
    long peerIncarnation;
    long inboundToken;
    long outboundToken;

    /** The last incarnation that used its token, or 0. */
    long activeIncarnation;

    /** {@link #activeIncarnation}, and those that have got a token since it became active. */
    final Set<Long> validIncarnations = new HashSet<>();

    /** From {@link #peerIncarnation}. */
    Message.@Nullable Shutdown shutdown;

    /** From the incarnation before it. */
    Message.@Nullable Shutdown priorShutdown;
  }

  private final Environment env;
  private final Hash logHash;
  private final int supportedVersion;
  private final LogStore store;
  private final Listener listener;
  private final long incarnation;
  private final Map<NodeId, Session> sessions = new LinkedHashMap<>();
  private final Encoder encoder = new Encoder();
  private NodeId lastSender;
  private boolean stopped;

  /** Non-null while a shutdown waits for the first probe reply. */
  private @Nullable Consumer<NodeId> pendingShutdown;

  PeerSessions(
      Environment env,
      List<NodeId> peers,
      LogId logId,
      int supportedVersion,
      LogStore store,
      Listener listener) {
    this.env = env;
    this.logHash = logId.computeHash();
    this.supportedVersion = supportedVersion;
    this.store = store;
    this.listener = listener;
    this.incarnation = generateNonce();
    this.lastSender = peers.getFirst();
    for (NodeId peer : peers) {
      Session session = new Session();
      session.inboundToken = generateNonce();
      sessions.put(peer, session);
    }
    env.network().subscribe(TOPIC, this::receive);
  }

  void sendProbe(NodeId peer) {
    send(peer, new Message.Probe(incarnation));
  }

  void send(NodeId peer, Message message) {
    long token = Objects.requireNonNull(sessions.get(peer)).outboundToken;
    TOPIC.codec().write(encoder.reset(), new Packet(logHash, token, message));
    env.network().sendBytes(peer, TOPIC.id(), encoder.toByteArray());
  }

  /**
   * Stops, and sends {@code shutdown} to exactly one peer: the first to answer a probe, since the
   * last sender may be a leader that has just crashed.
   */
  void announceShutdown(Message.Shutdown shutdown, Runnable onDone) {
    if (stopped) {
      onDone.run();
      return;
    }
    stop();
    pendingShutdown =
        peer -> {
          send(peer, shutdown);
          onDone.run();
        };
    sessions.keySet().forEach(this::sendProbe);
    env.loop().schedule(SHUTDOWN_PROBE_TIMEOUT, () -> sendPendingShutdown(lastSender));
  }

  private void sendPendingShutdown(NodeId peer) {
    Consumer<NodeId> pending = pendingShutdown;
    pendingShutdown = null;
    if (pending != null) {
      pending.accept(peer);
    }
  }

  void stop() {
    stopped = true;
  }

  boolean isStopped() {
    return stopped;
  }

  private void receive(NodeId peer, Packet packet) {
    Session session = sessions.get(peer);
    if (session == null || !packet.logHash().equals(logHash)) {
      return;
    }
    if (stopped) {
      if (packet.message() instanceof Message.ProbeReply reply
          && reply.incarnation() == incarnation
          && pendingShutdown != null) {
        session.outboundToken = reply.token();
        sendPendingShutdown(peer);
      }
      return;
    }
    if (packet.token() == session.inboundToken
        && session.activeIncarnation != session.peerIncarnation) {
      session.activeIncarnation = session.peerIncarnation;
      session.validIncarnations.retainAll(Set.of(session.peerIncarnation));
    }
    switch (packet.message()) {
      case Message.Probe probe when isSuperseded(session, probe, packet.token()) ->
          send(peer, new Message.Superseded(probe.incarnation()));

      case Message.Probe probe -> answerProbe(peer, session, probe);
      case Message.Superseded superseded -> {
        if (superseded.incarnation() == incarnation) {
          listener.onSuperseded(peer);
        }
      }
      case Message.ProbeReply reply -> {
        if (reply.incarnation() == incarnation) {
          session.outboundToken = reply.token();
          listener.onProbeReply(peer, reply);
        }
      }
      case Message.SessionExpired _ -> sendProbe(peer);
      case Message.Shutdown shutdown when packet.token() == session.inboundToken ->
          session.shutdown = shutdown;
      case Message message when packet.token() == session.inboundToken -> {
        lastSender = peer;
        listener.onMessage(peer, message);
      }
      default -> send(peer, new Message.SessionExpired());
    }
  }

  /**
   * A probe with a token is not its sender's first. A process that has ended cannot become active,
   * so this never holds for a running one unless two have overlapped.
   */
  private static boolean isSuperseded(Session session, Message.Probe probe, long token) {
    return token != 0
        && session.activeIncarnation != 0
        && !session.validIncarnations.contains(probe.incarnation());
  }

  private void answerProbe(NodeId peer, Session session, Message.Probe probe) {
    if (probe.incarnation() != session.peerIncarnation) {
      session.peerIncarnation = probe.incarnation();
      session.validIncarnations.add(probe.incarnation());
      session.inboundToken = generateNonce();
      session.priorShutdown = session.shutdown;
      session.shutdown = null;
      listener.onPeerRestarted(peer);
      sendProbe(peer); // The new incarnation has chosen a new token too.
    }
    long token = session.inboundToken;
    int term = store.getTerm();
    LogPosition last = store.getLastPosition();
    Message.Shutdown shutdown = session.priorShutdown;
    store.flush(
        () ->
            send(
                peer,
                new Message.ProbeReply(
                    probe.incarnation(),
                    token,
                    term,
                    last,
                    supportedVersion,
                    env.loop().currentTimeMillis(),
                    shutdown)));
  }

  private long generateNonce() {
    return env.loop().getRandom().nextLong(1, Long.MAX_VALUE);
  }
}
