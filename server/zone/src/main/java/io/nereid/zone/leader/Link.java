package io.nereid.zone.leader;

import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.CreditSegment;
import io.nereid.protocol.evidence.DebitSegment;
import io.nereid.protocol.merkle.MerkleTree;
import io.nereid.runtime.ScopedLoop;
import io.nereid.zone.ZoneLimits;
import io.nereid.zone.state.ZoneState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A leader's exchange with one peer zone. Owned by the event loop. */
final class Link implements FairQueue.Route {
  private static final Logger LOG = LoggerFactory.getLogger(Link.class);

  /** Receives the peer's countersignatures in link order, each once unless the link rewinds. */
  interface CreditListener {
    void onCredits(CreditSegment segment, MerkleTree tree);

    /** Reports that a segment which was passed on has failed verification. */
    void onCreditsRejected();
  }

  private final ZoneContext context;
  private final ScopedLoop loop;
  private final ZoneState state;
  private final Links owner;
  private final LedgerFollower ledger;
  private final PeerZone peerZone;
  private final int peer;
  private final CreditListener creditListener;
  private final SegmentInbox<DebitSegment> debits;
  private final SegmentInbox<CreditSegment> credits;
  private final PeerChannels channels;

  /** Countersignatures that are not in the log yet; at most the link's pending transfers. */
  private final Deque<CreditSegment> confirmations = new ArrayDeque<>();

  /** The peer's silence counts from this leader's start, or from the peer's registration. */
  private long startNanos;

  private long lastPollNanos;

  /** The last debit that was released at {@code markedNanos}. It moves on once that is credited. */
  private long markedSequence;

  private long markedNanos;
  private long lastCreditNanos;
  private int arrivalRejectionCount;
  private int confirmationRejectionCount;

  Link(
      ZoneContext context,
      ScopedLoop loop,
      ZoneState state,
      Links owner,
      PeerZone peerZone,
      CreditListener creditListener) {
    this.context = context;
    this.loop = loop;
    this.state = state;
    this.owner = owner;
    this.ledger = owner.getLedger();
    this.peerZone = peerZone;
    this.peer = peerZone.getZone();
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
            () -> owner.onArrival(this));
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
        new PeerChannels(
            loop,
            state,
            peerZone,
            keys -> owner.sendRecipients(peerZone, keys, List.of()),
            owner::wakeSequencer);
    startNanos = loop.nanoTime();
    lastPollNanos = startNanos;
    lastCreditNanos = startNanos;
  }

  int getPeer() {
    return peer;
  }

  PeerChannels getChannels() {
    return channels;
  }

  @Override
  public boolean isLagging() {
    return getPendingNanos(loop.nanoTime()) > ZoneLimits.MAX_QUEUE_DELAY.toNanos()
        && isResponsive();
  }

  @Override
  public long countBacklog() {
    return isResponsive() ? state.getLink(peer).sentCount() + 1 - credits.getNextSequence() : 0;
  }

  /** A silent peer's election says nothing about its capacity. */
  private boolean isResponsive() {
    return getSilenceNanos(loop.nanoTime()) < ZoneLimits.MAX_QUEUE_DELAY.toNanos();
  }

  /** Returns how long a peer that is not sealed has been silent. */
  Duration getSilence() {
    return ledger.isSealed(peer)
        ? Duration.ZERO
        : Duration.ofNanos(getSilenceNanos(loop.nanoTime()));
  }

  private long getSilenceNanos(long nowNanos) {
    return Math.min(nowNanos - startNanos, nowNanos - peerZone.getHeardNanos());
  }

  /** Returns false while the topology lists a zone that the ledger has not been seen to have. */
  boolean isRegistered() {
    return ledger.isRegistered(peer);
  }

  @Override
  public boolean isDown() {
    return isDown(loop.nanoTime());
  }

  boolean isDown(long nowNanos) {
    return !isRegistered()
        || getSilenceNanos(nowNanos) > ZoneLimits.LINK_DOWN_NANOS
        || isStalled(nowNanos)
        || ledger.isSealed(peer);
  }

  /** A peer that cannot release its blocks keeps sending heartbeats. */
  private boolean isStalled(long nowNanos) {
    return nowNanos - lastCreditNanos > ZoneLimits.LINK_STALLED_NANOS
        && getPendingNanos(nowNanos) > ZoneLimits.LINK_STALLED_NANOS;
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
    return Duration.ofNanos(getPendingNanos(loop.nanoTime()));
  }

  long getPendingNanos(long nowNanos) {
    return markedSequence < credits.getNextSequence() || ledger.isSealed(peer)
        ? 0
        : nowNanos - markedNanos;
  }

  /** {@code block} is the header of the segments of {@code update}, if it has any. */
  void onUpdate(@Nullable SignedHeader block, LinkUpdate.PeerUpdate update) {
    if (!isRegistered()) {
      peerZone.getGroup().requestComplete();
      return;
    }
    debits.receive(
        block == null || update.debits() == null ? null : update.debits().toSegment(block),
        update.sentCount());
    credits.receive(
        block == null || update.credits() == null ? null : update.credits().toSegment(block),
        update.receivedCount());
    channels.onUpdate(update);
    if (!update.queries().isEmpty()) {
      owner.sendRecipients(
          peerZone, List.of(), update.queries().stream().map(this::answerQuery).toList());
    }
  }

  void tick(long nowNanos) {
    if (!isRegistered()) {
      startNanos = nowNanos;
      return;
    }
    channels.tick(isDown(nowNanos));
    if (markedSequence < credits.getNextSequence()) {
      markedSequence = owner.getReleasedTotals(peer).sentCount();
      markedNanos = nowNanos;
    }
    // A sealed peer may still send heartbeats, but it never announces the last blocks that its
    // watchtowers hold.
    if ((getSilenceNanos(nowNanos) > ZoneLimits.LINK_SILENCE_NANOS || ledger.isSealed(peer))
        && nowNanos - lastPollNanos >= ZoneLimits.LINK_SILENCE_NANOS) {
      lastPollNanos = nowNanos;
      debits.pull();
      if (credits.getNextSequence() <= state.getLink(peer).sentCount()) {
        credits.pull();
      }
    }
  }

  /** Returns whether the next debits are here, even if {@link #peekArrival} withholds them. */
  boolean hasDebits() {
    return debits.peek() != null;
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
    return !confirmations.isEmpty();
  }

  @Nullable CreditSegment pollConfirmation() {
    return confirmations.poll();
  }

  int getArrivalRejectionCount() {
    return arrivalRejectionCount;
  }

  int getConfirmationRejectionCount() {
    return confirmationRejectionCount;
  }

  void rejectArrival(DebitSegment segment) {
    arrivalRejectionCount++;
    LOG.warn(
        "Debits {} to {} from zone {} failed verification",
        segment.firstLinkSequence(),
        segment.getLastLinkSequence(),
        peer);
    debits.rewind(segment.firstLinkSequence());
    peerZone.getGroup().requestComplete();
  }

  /** {@code segment} is one from {@link #pollConfirmation}. */
  void rejectConfirmation(CreditSegment segment) {
    confirmationRejectionCount++;
    rewindCredits(segment);
  }

  private void rewindCredits(CreditSegment segment) {
    LOG.warn(
        "Credits {} to {} of zone {} failed verification",
        segment.firstLinkSequence(),
        segment.getLastLinkSequence(),
        peer);
    confirmations.removeIf(queued -> queued.firstLinkSequence() >= segment.firstLinkSequence());
    credits.rewind(segment.firstLinkSequence());
    peerZone.getGroup().requestComplete();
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
        rewindCredits(segment);
        return;
      }
      credits.advance();
      lastCreditNanos = loop.nanoTime();
      confirmations.add(segment);
      owner.onConfirmation(this);
      creditListener.onCredits(segment, tree);
    }
  }

  private LinkUpdate.Answer answerQuery(PublicKey recipient) {
    return new LinkUpdate.Answer(
        recipient, state.findChannel(recipient) != null, ChannelLimit.hasReserve(context, state));
  }
}
