package io.nereid.watchtower.acceptor;

import io.nereid.peer.watchtower.ReleaseTopics.Standing;
import io.nereid.peer.watchtower.WitnessHead;
import io.nereid.runtime.membership.ProcessNumbers;
import io.nereid.runtime.net.NodeId;
import io.nereid.watchtower.acceptor.PeerTopics.ChainReport;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tracks what the ledger and the peers say about one zone, and derives from it whether this
 * watchtower counts toward the zone's quorum and may serve reads. Owned by the acceptor's loop.
 */
final class StandingTracker {
  private final AcceptorContext context;
  private final ZoneChain chain;
  private final List<NodeId> watchtowers;

  /** Copied from the fence, since every acknowledgement needs them. */
  private final int[] slotGenerations;

  /** Null until the first fresh ledger head. */
  private @Nullable ZoneFence fence;

  /** When a peer last reported more than this watchtower holds; at first, the first head's time. */
  private long lastBehindNanos;

  /** The last released height above this watchtower's that a peer reported, and when. */
  private long peerReleasedHeight;

  private long peerReleasedNanos;
  private ZoneRecovery recovery;
  private long ledgerHeight;
  private Lease lease = Lease.NONE;
  private boolean contradictsLedger;
  private boolean isKeyEstablished;

  StandingTracker(AcceptorContext context, ZoneChain chain) {
    this.context = context;
    this.chain = chain;
    this.watchtowers = context.topology().getWatchtowers(chain.getZone());
    this.slotGenerations = new int[watchtowers.size()];
    this.recovery = new ZoneRecovery(context.listPeers(chain.getZone()));
  }

  @Nullable ZoneFence getFence() {
    return fence;
  }

  /** Returns false if a later ledger head than that of {@code height} has been applied. */
  boolean advanceLedgerHeight(long height) {
    ledgerHeight = Math.max(ledgerHeight, height);
    return height == ledgerHeight;
  }

  /** Another process of this watchtower may have acknowledged blocks. */
  void restartRecovery() {
    recovery = new ZoneRecovery(context.listPeers(chain.getZone()));
    lastBehindNanos = getNanos();
    if (fence != null) {
      recovery.addBooksHeight(fence.account().booksHeight());
    }
  }

  /**
   * Returns whether a peer has said that both refuse the earlier keys; see {@link Incarnations}.
   */
  boolean isKeyEstablished() {
    return isKeyEstablished;
  }

  void markKeyEstablished() {
    isKeyEstablished = true;
  }

  void setLease(Lease newLease) {
    lease = newLease;
  }

  /** Returns whether {@code newFence} is the first one, or has another key generation. */
  boolean updateFence(ZoneFence newFence) {
    boolean newGeneration = fence == null || fence.getGeneration() != newFence.getGeneration();
    if (newGeneration && fence != null) {
      recovery.excludeBlocksAbove(newFence.getCut().height());
    }
    fence = newFence;
    Arrays.setAll(slotGenerations, slot -> newFence.disputes().slots().get(slot).generation());
    recovery.addBooksHeight(newFence.account().booksHeight());
    if (newGeneration) {
      recovery.clearHeights();
      lastBehindNanos = getNanos();
    }
    return newGeneration;
  }

  /** Fences the zone until this process ends, since a cut excludes a released block. */
  void markLedgerContradiction() {
    contradictsLedger = true;
  }

  @Nullable String describeContradiction() {
    return contradictsLedger
        ? "a released block of zone " + chain.getZone() + " is void under the cut on the ledger"
        : null;
  }

  void receiveLeaderHeights(long releasedHeight, long appendedHeight) {
    recovery.addReleasedHeight(releasedHeight);
    if (isAccepting()) {
      recovery.excludeRetainedBlocks(releasedHeight, appendedHeight);
    }
  }

  void receiveRecoveryPoint(int generation, long height) {
    if (fence != null && generation == fence.getGeneration()) {
      recovery.addLeaderHeight(height);
    }
  }

  /**
   * Returns the number of the process that holds the slot of {@code watchtower}, or 0 if unknown.
   */
  long getSlotIncarnation(NodeId watchtower) {
    return context.incarnations().getIncarnation(watchtower, getSlotGeneration(watchtower));
  }

  /** Returns {@link #getSlotIncarnation} of each of the zone's watchtowers. */
  List<Long> listSlotIncarnations() {
    List<Long> incarnations = new ArrayList<>(watchtowers.size());
    for (int slot = 0; slot < watchtowers.size(); slot++) {
      incarnations.add(
          context.incarnations().getIncarnation(watchtowers.get(slot), slotGenerations[slot]));
    }
    return incarnations;
  }

  private int getSlotGeneration(NodeId watchtower) {
    return slotGenerations[watchtowers.indexOf(watchtower)];
  }

  /** A process whose key was replaced may lack blocks that its successor has acknowledged. */
  private boolean isExcludedFromCut() {
    return fence != null
        && fence.isRetired()
        && !isSealed()
        && getSlotGeneration(context.network().getLocalNode())
            > context.incarnations().getLocalKeyGeneration();
  }

  /** Takes a report that {@code peer} sent after it recognized this process. */
  void recordReport(NodeId peer, ChainReport report) {
    if (report.released().height() > chain.getReleasedHeight()) {
      peerReleasedHeight = report.released().height();
      peerReleasedNanos = getNanos();
    }
    if (fence != null && report.generation() == fence.getGeneration()) {
      recovery.addPeerHeight(peer, report.synced().height());
      if (report.synced().height() > chain.getSyncedHeight()) {
        lastBehindNanos = getNanos();
      }
    }
  }

  ChainReport createReport() {
    return new ChainReport(
        chain.getZone(),
        getChainGeneration(),
        getStanding(),
        chain.getSyncedId(),
        chain.getReleasedId());
  }

  AcceptorState.Recovery createRecoveryState() {
    boolean isRecovering = isRecovering();
    return new AcceptorState.Recovery(
        isRecovering || isExcludedFromCut(),
        isAwaitingBackfill(),
        isOutdated(),
        isWitness(0),
        isReadWitness(),
        listSlotIncarnations(),
        isRecovering ? recovery.listSufficientPeers(chain.getSyncedHeight()) : List.of());
  }

  int getGeneration() {
    return fence == null ? 0 : fence.getGeneration();
  }

  /**
   * Returns the newest generation whose cut has been applied to the chain. Before the first ledger
   * head, the last block shows it: that block was stored under its own generation's cut. Peers need
   * these blocks to challenge exits even if this watchtower never reaches the ledger again.
   */
  int getChainGeneration() {
    return fence == null ? chain.getLastGeneration() : fence.getGeneration();
  }

  Standing getStanding() {
    return !isAccepting()
        ? Standing.FENCED
        : isRecovering() ? Standing.RECOVERING : Standing.ACTIVE;
  }

  /**
   * Returns whether the chain holds every block that this watchtower has acknowledged, and is known
   * to be valid under the cut of {@code generation}.
   */
  boolean isWitness(int generation) {
    return fence != null
        && fence.getGeneration() >= generation
        && !contradictsLedger
        && !isRecovering();
  }

  /**
   * Returns whether this head may show a peer that its reads are current. Watchtowers that were all
   * restored agree with each other, so only a leader or two read witnesses can tell; a sealed zone
   * may have neither.
   */
  boolean isReadWitness() {
    long height = chain.getSyncedHeight();
    return holdsAttestedBooks()
        || (isWitness(0)
            && (isSealed()
                || recovery.isConfirmedByLeader(height)
                || recovery.isConfirmedByPeers(height)));
  }

  WitnessHead createWitnessHead() {
    return new WitnessHead(context.network().getLocalNode(), chain.getLastId(), getOwnNumbers());
  }

  /** Takes the answer of a read witness to a query that was sent while {@link #isWitness} held. */
  void receiveWitnessHead(WitnessHead head, List<Long> queryIncarnations) {
    if (queryIncarnations.equals(listSlotIncarnations())
        && !head.isReplacedIn(context.incarnations().getNumbers())) {
      recovery.addWitnessHeight(head.watchtower(), head.block().height());
    }
  }

  /** A process without a number must not pass for the one that has superseded it. */
  private ProcessNumbers getOwnNumbers() {
    NodeId localNode = context.network().getLocalNode();
    return context
        .incarnations()
        .getNumbers()
        .with(localNode.index(), getSlotIncarnation(localNode));
  }

  /** Attested books end the chain, so a restart then needs no peer, which may be lost for good. */
  private boolean holdsAttestedBooks() {
    return fence != null
        && fence.hasAttestedBooks()
        && !contradictsLedger
        && chain.getSyncedHeight() >= fence.account().booksHeight();
  }

  boolean needsRecoveryPoint() {
    return isAccepting() && !recovery.isConfirmedByLeader(chain.getSyncedHeight());
  }

  private boolean isSealed() {
    return fence != null && fence.account().isSealed();
  }

  boolean isAccepting() {
    return fence != null && fence.isOpen() && !contradictsLedger && lease.isFresh(getNanos());
  }

  private boolean isRecovering() {
    return !recovery.isComplete(chain.getSyncedHeight());
  }

  /** Once the zone is sealed, a lone watchtower awaits no backfill from a silent peer. */
  private boolean isAwaitingBackfill() {
    boolean alone =
        isSealed() && getNanos() - lastBehindNanos > WatchtowerLimits.BACKFILL_TIMEOUT.toNanos();
    return isRecovering() && !alone;
  }

  private boolean isOutdated() {
    return isSealed()
        && peerReleasedHeight > chain.getReleasedHeight()
        && getNanos() - peerReleasedNanos <= WatchtowerLimits.BACKFILL_TIMEOUT.toNanos();
  }

  private long getNanos() {
    return context.loop().nanoTime();
  }
}
