package io.nereid.replication;

import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.Environment;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.net.Topic;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries messages between replicas, and drops those that an earlier incarnation sent.
 *
 * <p>A message must carry a token that its receiver chose. A probe from another incarnation
 * replaces the token, and only the reply to that probe reveals the new one. So no message that was
 * in flight at a restart is accepted after the probe, even if old probes are delayed or duplicated.
 *
 * <p>A new incarnation probes with the token of its {@link RestartRecord}. The receiver confirms a
 * token that it still accepted, until the new incarnation uses its own. A delayed probe can
 * invalidate a token, but never makes one valid again.
 */
final class PeerSessions {
  static final Topic<Packet> TOPIC = Topic.of(10, Packet.class);

  private static final Duration SHUTDOWN_PROBE_TIMEOUT = Duration.ofMillis(200);
  private static final int MAX_RECENT_INCARNATIONS = 64;

  /** The wire format. Probes, their replies and {@code SessionExpired} need no valid token. */
  record Packet(Hash logHash, long token, Message message) {}

  /** Receives what the peers send. */
  interface Listener {
    /** From now on, nothing that {@code peer} acknowledged earlier may count toward a quorum. */
    void onPeerRestarted(NodeId peer);

    /** {@code confirmedToken} is that of a {@link Message.Resumption}, or 0. */
    void onProbeReply(NodeId peer, Message.ProbeReply reply, long confirmedToken);

    /** The shutdown is about to be sent, and {@link #listLatestTokens} has only its receiver's. */
    void onShutdownReceiverChosen();

    void onMessage(NodeId peer, Message message);
  }

  private static final class Session {
    long peerIncarnation;
    long inboundToken;
    long outboundToken;

    /** The outbound token, or until the first reply that of the previous incarnation. */
    long latestToken;

    /** The earlier inbound token with which {@link #peerIncarnation} probed, or 0. */
    long confirmedToken;

    /** The incarnations that have probed, newest last. */
    final SequencedSet<Long> recentIncarnations = new LinkedHashSet<>();

    /** Whether {@link #peerIncarnation} has probed both before and after another incarnation. */
    boolean hasOverlapped;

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
      RestartRecord restartRecord,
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
      session.latestToken = restartRecord.getPriorToken(peer);
      sessions.put(peer, session);
    }
    env.network().subscribe(TOPIC, this::receive);
  }

  void sendProbe(NodeId peer) {
    send(peer, new Message.Probe(incarnation));
  }

  void send(NodeId peer, Message message) {
    Session session = Objects.requireNonNull(sessions.get(peer));
    long token = message instanceof Message.Probe ? session.latestToken : session.outboundToken;
    TOPIC.codec().write(encoder.reset(), new Packet(logHash, token, message));
    env.network().sendBytes(peer, TOPIC.id(), encoder.toByteArray());
  }

  /** Returns, in the order of the peers, the tokens that the next incarnation may probe with. */
  List<Long> listLatestTokens() {
    return sessions.values().stream().map(session -> session.latestToken).toList();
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
          // A start on another host now needs only this peer, so the other would not notice it.
          sessions.forEach(
              (node, session) -> session.latestToken = node.equals(peer) ? session.latestToken : 0);
          listener.onShutdownReceiverChosen();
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
    switch (packet.message()) {
      case Message.ProbeReply reply -> receiveReply(peer, session, reply, 0);
      case Message.Resumption(long priorToken, Message.ProbeReply reply) ->
          receiveReply(peer, session, reply, priorToken);
      case Message _ when stopped -> {}
      case Message.Probe probe -> answerProbe(peer, session, probe, packet.token());
      case Message.SessionExpired _ -> sendProbe(peer);
      case Message.Shutdown shutdown when packet.token() == session.inboundToken ->
          session.shutdown = shutdown;
      case Message message when packet.token() == session.inboundToken -> {
        lastSender = peer;
        session.confirmedToken = 0;
        listener.onMessage(peer, message);
      }
      default -> send(peer, new Message.SessionExpired());
    }
  }

  private void receiveReply(
      NodeId peer, Session session, Message.ProbeReply reply, long confirmedToken) {
    if (reply.incarnation() != incarnation || (stopped && pendingShutdown == null)) {
      return;
    }
    session.outboundToken = reply.token();
    session.latestToken = reply.token();
    if (stopped) {
      sendPendingShutdown(peer);
    } else {
      listener.onProbeReply(peer, reply, confirmedToken);
    }
  }

  private void answerProbe(NodeId peer, Session session, Message.Probe probe, long probeToken) {
    if (probe.incarnation() != session.peerIncarnation) {
      checkSuccession(session, probe.incarnation(), probeToken);
      session.peerIncarnation = probe.incarnation();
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
    long confirmedToken = session.confirmedToken;
    store.flush(
        () -> {
          Message.ProbeReply reply =
              new Message.ProbeReply(
                  probe.incarnation(),
                  token,
                  term,
                  last,
                  supportedVersion,
                  env.loop().currentTimeMillis(),
                  shutdown);
          boolean isResumption =
              confirmedToken != 0
                  && env.network().getPeerVersion(peer) >= Message.Resumption.PEER_VERSION;
          send(peer, isResumption ? new Message.Resumption(confirmedToken, reply) : reply);
        });
  }

  /** An incarnation that ran beside another may lack that one's promises, so none resumes it. */
  private static void checkSuccession(Session session, long newIncarnation, long probeToken) {
    boolean isValid =
        !session.hasOverlapped
            && (probeToken == session.inboundToken || probeToken == session.confirmedToken);
    session.confirmedToken = isValid ? probeToken : 0;
    session.hasOverlapped = session.recentIncarnations.contains(newIncarnation);
    session.recentIncarnations.addLast(newIncarnation);
    if (session.recentIncarnations.size() > MAX_RECENT_INCARNATIONS) {
      session.recentIncarnations.removeFirst();
    }
  }

  private long generateNonce() {
    return env.loop().getRandom().nextLong(1, Long.MAX_VALUE);
  }
}
