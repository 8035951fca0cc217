package io.nereid.zone.leader;

import io.nereid.protocol.block.LinkTotals;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.CreditSegment;
import io.nereid.protocol.evidence.DebitSegment;
import io.nereid.protocol.ledger.SignedLedgerHeader;
import io.nereid.protocol.merkle.MerkleTree;
import io.nereid.runtime.ScopedLoop;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import io.nereid.zone.state.ZoneState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A leader's exchange with one peer zone. Owned by the event loop. */
final class Link {
  static final Duration TICK = Duration.ofMillis(100);

  private static final Logger LOG = LoggerFactory.getLogger(Link.class);
  private static final long HEARTBEAT_NANOS = Duration.ofMillis(250).toNanos();

  /** After this silence the peer's leader may have changed or died. */
  private static final long SILENT_NANOS = Duration.ofMillis(600).toNanos();

  /** Longer than an election, so that a failover delays payments without refusing any. */
  private static final long DOWN_NANOS = Duration.ofMillis(2_500).toNanos();

  /** An overloaded peer still credits something within this time, and a stalled one does not. */
  private static final long STALLED_NANOS = Duration.ofSeconds(10).toNanos();

  /** A debit that a responsive peer has not credited for this long shows congestion. */
  private static final Duration LAGGING_AGE = Duration.ofMillis(500);

  /** Tells the peer's followers who leads, and connects them, so that a failover needs no dial. */
  private static final long BROADCAST_NANOS = Duration.ofSeconds(5).toNanos();

  /** Receives the peer's countersignatures in link order, each once unless the link rewinds. */
  interface CreditListener {
    void onCredits(CreditSegment segment, MerkleTree tree);

    /** Reports that a segment which was passed on has failed verification. */
    void onCreditsRejected();
  }

  private final ZoneContext context;
  private final ScopedLoop loop;
  private final ZoneState state;
  private final LedgerFollower ledger;
  private final int peer;
  private final CreditListener creditListener;
  private final SegmentInbox<DebitSegment> debits;
  private final SegmentInbox<CreditSegment> credits;
  private final PeerChannels channels;

  /** Countersignatures that are not in the log yet; at most the link's pending transfers. */
  private final Deque<CreditSegment> confirmations = new ArrayDeque<>();

  private LinkTotals released = LinkTotals.ZERO;
  private @Nullable NodeId peerLeader;
  private boolean hasHeardPeer;
  private long sentEpoch;
  private long lastHeardNanos;
  private long lastSentNanos;
  private long lastBroadcastNanos;
  private long lastPollNanos;

  /** The last debit that was released at {@code markedNanos}. It moves on once that is credited. */
  private long markedSequence;

  private long markedNanos;
  private long lastCreditNanos;

  Link(
      ZoneContext context,
      ScopedLoop loop,
      ZoneState state,
      LedgerFollower ledger,
      int peer,
      Runnable onArrival,
      CreditListener creditListener) {
    this.context = context;
    this.loop = loop;
    this.state = state;
    this.ledger = ledger;
    this.peer = peer;
    this.creditListener = creditListener;
    debits =
        new SegmentInbox<>(
            loop,
            state.getLink(peer).receivedCount() + 1,
            (from, callback) -> {
              context.metrics().pullCount++;
              context.watchtowers().queryDebitSegments(peer, context.getZone(), from, callback);
            },
            DebitSegment::firstLinkSequence,
            DebitSegment::getLastLinkSequence,
            onArrival);
    credits =
        new SegmentInbox<>(
            loop,
            state.getConfirmedCount(peer) + 1,
            (from, callback) -> {
              context.metrics().pullCount++;
              context.watchtowers().queryCreditSegments(peer, context.getZone(), from, callback);
            },
            CreditSegment::firstLinkSequence,
            CreditSegment::getLastLinkSequence,
            this::drainCredits);
    channels =
        new PeerChannels(loop, state, peer, keys -> sendRecipients(keys, List.of()), onArrival);

    lastHeardNanos = loop.nanoTime();
    lastPollNanos = lastHeardNanos;
    lastCreditNanos = lastHeardNanos;
    // A new leader is connected to its peers' leaders only. Dialling all their followers at once
    // would delay the failover by the handshakes (journal/tail-latency.md).
    NodeId localNode = context.env().network().getLocalNode();
    NodeId sibling = NodeId.ofReplica(peer, localNode.index());
    Topology topology = context.topology();
    peerLeader =
        topology.getGroupReplica(sibling).equals(topology.getGroupReplica(localNode))
            ? sibling
            : context.peerLeaders().get(peer);
    lastBroadcastNanos = lastHeardNanos - BROADCAST_NANOS * 3 / 4 * peer / context.getZoneCount();
  }

  int getPeer() {
    return peer;
  }

  PeerChannels getChannels() {
    return channels;
  }

  /** Returns false for a silent peer, whose election says nothing about its capacity. */
  boolean isLagging() {
    return loop.nanoTime() - lastHeardNanos < 2 * HEARTBEAT_NANOS
        && getPendingAge().compareTo(LAGGING_AGE) > 0;
  }

  long countUncredited() {
    return state.getLink(peer).sentCount() + 1 - credits.getNextSequence();
  }

  /** Returns how long a peer that is not sealed has been silent. */
  Duration getSilence() {
    return ledger.isSealed(peer)
        ? Duration.ZERO
        : Duration.ofNanos(loop.nanoTime() - lastHeardNanos);
  }

  /** Returns false while the topology lists a zone that the ledger has not been seen to have. */
  boolean isRegistered() {
    return ledger.isRegistered(peer);
  }

  boolean isDown() {
    return !isRegistered()
        || loop.nanoTime() - lastHeardNanos > DOWN_NANOS
        || isStalled()
        || ledger.isSealed(peer);
  }

  /** A peer that cannot release its blocks keeps sending heartbeats. */
  private boolean isStalled() {
    return loop.nanoTime() - lastCreditNanos > STALLED_NANOS
        && getPendingAge().toNanos() > STALLED_NANOS;
  }

  /**
   * Returns whether the countersignature of {@code linkSequence} is absent, and may arrive soon.
   */
  boolean awaitsCredit(long linkSequence) {
    return linkSequence >= credits.getNextSequence() && !isDown();
  }

  /**
   * Returns a lower bound on the age of the oldest pending transfer to a peer that is not sealed.
   */
  Duration getPendingAge() {
    return markedSequence < credits.getNextSequence() || ledger.isSealed(peer)
        ? Duration.ZERO
        : Duration.ofNanos(loop.nanoTime() - markedNanos);
  }

  void onUpdate(NodeId sender, LinkUpdate update) {
    lastHeardNanos = loop.nanoTime();
    if (!hasHeardPeer || !sender.equals(peerLeader)) {
      hasHeardPeer = true;
      peerLeader = sender;
      send(null, null, true);
    }
    debits.receive(update.debits(), update.sentCount());
    credits.receive(update.credits(), update.receivedCount());
    channels.onUpdate(update);
    if (!update.queries().isEmpty()) {
      sendRecipients(List.of(), update.queries().stream().map(this::answerQuery).toList());
    }
  }

  /** Pushes a released block's segments; {@code totals} are the link's after that block. */
  void onReleased(
      LinkTotals totals,
      @Nullable DebitSegment debitSegment,
      @Nullable CreditSegment creditSegment) {
    // A new leader's first totals tell the peer which of its predecessor's segments were lost.
    boolean hasNewTotals = !totals.equals(released);
    released = totals;
    if (hasNewTotals || debitSegment != null || creditSegment != null) {
      send(debitSegment, creditSegment, false);
    }
  }

  void tick() {
    long now = loop.nanoTime();
    if (!isRegistered()) {
      lastHeardNanos = now; // Its silence counts from its registration.
      return;
    }
    boolean silent = now - lastHeardNanos > SILENT_NANOS;
    // The peer's leader may have changed together with this zone's, and then knows no better.
    if (peerLeader != null && (silent || !hasHeardPeer)) {
      peerLeader = null;
      announce();
    }
    channels.tick(isDown());
    if (markedSequence < credits.getNextSequence()) {
      markedSequence = released.sentCount();
      markedNanos = now;
    }
    if (now - lastSentNanos >= HEARTBEAT_NANOS) {
      send(null, null, true);
    }
    if (now - lastBroadcastNanos >= BROADCAST_NANOS) {
      lastBroadcastNanos = now;
      sendTo(NodeId.listReplicas(peer), createUpdate(null, null, true, List.of(), List.of()));
    }
    // A sealed peer may still send heartbeats, but it never announces the last blocks that its
    // watchtowers hold.
    if ((silent || ledger.isSealed(peer)) && now - lastPollNanos >= SILENT_NANOS) {
      lastPollNanos = now;
      debits.pull();
      if (credits.getNextSequence() <= state.getLink(peer).sentCount()) {
        credits.pull();
      }
    }
  }

  /** Tells the peer who leads this zone. */
  void announce() {
    send(null, null, true);
  }

  /** Returns the next debits, unless they belong to an epoch that this zone cannot enter yet. */
  @Nullable DebitSegment peekArrival() {
    DebitSegment segment = debits.peek();
    return segment != null
            && ledger.hasCurrentRegistry()
            && !state.isLinkClosed(peer)
            && segment.block().header().epoch() <= ledger.getNewestEpoch()
        ? segment
        : null;
  }

  void advanceArrival() {
    debits.advance();
  }

  boolean hasConfirmations() {
    return !confirmations.isEmpty() && ledger.hasCurrentRegistry();
  }

  @Nullable CreditSegment pollConfirmation() {
    return hasConfirmations() ? confirmations.poll() : null;
  }

  void rejectArrival(DebitSegment segment) {
    LOG.warn(
        "Debits {} to {} from zone {} failed verification",
        segment.firstLinkSequence(),
        segment.getLastLinkSequence(),
        peer);
    debits.rewind(segment.firstLinkSequence());
  }

  void rejectConfirmation(CreditSegment segment) {
    LOG.warn(
        "Credits {} to {} of zone {} failed verification",
        segment.firstLinkSequence(),
        segment.getLastLinkSequence(),
        peer);
    confirmations.removeIf(queued -> queued.firstLinkSequence() >= segment.firstLinkSequence());
    credits.rewind(segment.firstLinkSequence());
    creditListener.onCreditsRejected();
  }

  private void drainCredits() {
    for (CreditSegment segment = credits.peek(); segment != null; segment = credits.peek()) {
      MerkleTree tree;
      try {
        if (segment.getRecipientZone() != peer
            || segment.getLastLinkSequence() > state.getLink(peer).sentCount()) {
          throw new VerificationException("the credits do not answer this zone's debits");
        }
        tree = segment.rebuildTree();
      } catch (VerificationException e) {
        rejectConfirmation(segment);
        return;
      }
      credits.advance();
      lastCreditNanos = loop.nanoTime();
      confirmations.add(segment);
      creditListener.onCredits(segment, tree);
    }
  }

  private void send(
      @Nullable DebitSegment debitSegment,
      @Nullable CreditSegment creditSegment,
      boolean heartbeat) {
    sendToLeader(createUpdate(debitSegment, creditSegment, heartbeat, List.of(), List.of()));
  }

  private LinkUpdate.Answer answerQuery(PublicKey recipient) {
    return new LinkUpdate.Answer(
        recipient, state.findChannel(recipient) != null, ChannelLimit.hasReserve(context, state));
  }

  private void sendRecipients(List<PublicKey> queries, List<LinkUpdate.Answer> answers) {
    sendToLeader(createUpdate(null, null, false, queries, answers));
  }

  private void sendToLeader(LinkUpdate update) {
    sendTo(peerLeader == null ? NodeId.listReplicas(peer) : List.of(peerLeader), update);
  }

  private LinkUpdate createUpdate(
      @Nullable DebitSegment debitSegment,
      @Nullable CreditSegment creditSegment,
      boolean heartbeat,
      List<PublicKey> queries,
      List<LinkUpdate.Answer> answers) {
    SignedLedgerHeader header =
        heartbeat || ledger.getNewestEpoch() > sentEpoch ? ledger.getNewestHeader() : null;
    sentEpoch = ledger.getNewestEpoch();
    return new LinkUpdate(
        header,
        released.sentCount(),
        released.receivedCount(),
        debitSegment,
        creditSegment,
        ChannelLimit.computeAllowance(context, state),
        queries,
        answers);
  }

  private void sendTo(List<NodeId> replicas, LinkUpdate update) {
    lastSentNanos = loop.nanoTime();
    byte[] payload = LinkUpdate.TOPIC.codec().encode(update);
    replicas.forEach(
        replica -> context.env().network().sendBytes(replica, LinkUpdate.TOPIC.id(), payload));
  }
}
