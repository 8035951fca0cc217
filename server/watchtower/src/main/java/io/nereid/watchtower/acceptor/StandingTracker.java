package io.nereid.watchtower.acceptor;

import io.nereid.peer.watchtower.ReleaseTopics.Standing;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.net.NodeId;
import io.nereid.watchtower.acceptor.PeerTopics.ChainReport;
import io.nereid.watchtower.history.read.StoreContext;
import io.nereid.watchtower.history.read.ZoneArchive;
import java.time.Duration;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Tracks what the ledger and the peers say about one zone, and derives from it whether this
 * watchtower counts toward the zone's quorum and may serve reads. Owned by the event loop.
 */
public final class StandingTracker {
  /** Covers a new connection to a peer and several of its heartbeats. */
  private static final Duration BACKFILL_TIMEOUT = Duration.ofSeconds(2);

  private final StoreContext context;
  private final ZoneChain chain;
  private final ZoneRecovery recovery;

  /** Null until the first fresh ledger head. */
  private @Nullable ZoneFence fence;

  /** When a peer last reported more than this watchtower holds; at first, the first head's time. */
  private long lastBehindNanos;

  /** The last released height above this watchtower's that a peer reported, and when. */
  private long peerReleasedHeight;

  private long peerReleasedNanos;
  private boolean contradictsLedger;

  StandingTracker(StoreContext context, ZoneChain chain) {
    this.context = context;
    this.chain = chain;
    this.recovery = new ZoneRecovery(context.listPeers(chain.getZone()));
  }

  public @Nullable ZoneFence getFence() {
    return fence;
  }

  /** Returns whether {@code newFence} is the first one, or has another key generation. */
  boolean updateFence(ZoneFence newFence) {
    boolean newGeneration = fence == null || fence.getGeneration() != newFence.getGeneration();
    if (newGeneration && fence != null) {
      recovery.excludeBlocksAbove(newFence.getCut().height());
    }
    fence = newFence;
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

  public @Nullable String describeContradiction() {
    return contradictsLedger
        ? "a released block of zone " + chain.getZone() + " is void under the cut on the ledger"
        : null;
  }

  public void receiveLeaderHeights(long releasedHeight, long appendedHeight) {
    recovery.addReleasedHeight(releasedHeight);
    if (isAccepting()) {
      recovery.excludeRetainedBlocks(releasedHeight, appendedHeight);
    }
  }

  public void receiveRecoveryPoint(int generation, long height) {
    if (fence != null && generation == fence.getGeneration()) {
      recovery.addLeaderHeight(height);
    }
  }

  /** Returns the id of the process that holds the slot of {@code watchtower}, or 0 if unknown. */
  public long getSlotIncarnation(NodeId watchtower) {
    int slot = context.topology().getWatchtowers(chain.getZone()).indexOf(watchtower);
    return context
        .incarnations()
        .getIncarnation(
            watchtower, fence == null ? 0 : fence.disputes().slots().get(slot).generation());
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

  public ChainReport createReport() {
    return new ChainReport(
        chain.getZone(),
        getChainGeneration(),
        getStanding(),
        chain.getSyncedId(),
        chain.getReleasedId());
  }

  public ArchiveStatus getStatus() {
    return new ArchiveStatus(
        chain.getZone(),
        chain.getSyncedId(),
        chain.getReleasedHeight(),
        fence == null ? 0 : fence.account().booksHeight(),
        getGeneration(),
        fence != null && fence.isRetired(),
        isSealed(),
        isRecovering(),
        isAwaitingBackfill(),
        isOutdated(),
        context.lease().isFresh());
  }

  public int getGeneration() {
    return fence == null ? 0 : fence.getGeneration();
  }

  /**
   * Returns the newest generation whose cut has been applied to the chain. Before the first ledger
   * head, the last block shows it: that block was stored under its own generation's cut. Peers need
   * these blocks to challenge exits even if this watchtower never reaches the ledger again.
   */
  public int getChainGeneration() {
    return fence == null ? chain.getLastGeneration() : fence.getGeneration();
  }

  public Standing getStanding() {
    return !isAccepting()
        ? Standing.FENCED
        : isRecovering() ? Standing.RECOVERING : Standing.ACTIVE;
  }

  /**
   * Returns whether the chain holds every block that this watchtower has acknowledged, and is known
   * to be valid under the cut of {@code generation}.
   */
  public boolean isWitness(int generation) {
    return fence != null && fence.getGeneration() >= generation && hasRecovered(Set.of());
  }

  /**
   * Returns whether this head may show a peer that its reads are current. Watchtowers that were all
   * restored agree with each other, so only a leader or two read witnesses can tell; a sealed zone
   * may have neither.
   */
  public boolean isReadWitness() {
    long height = chain.getSyncedHeight();
    return holdsAttestedBooks()
        || (isWitness(0)
            && (isSealed()
                || recovery.isConfirmedByLeader(height)
                || recovery.isConfirmedByPeers(height)));
  }

  /** Takes the answer of a read witness to a query that was sent while {@link #isWitness} held. */
  public void receiveWitnessHeight(NodeId peer, long height) {
    recovery.addWitnessHeight(peer, height);
  }

  /** Attested books end the chain, so a restart then needs no peer, which may be lost for good. */
  private boolean holdsAttestedBooks() {
    return fence != null
        && fence.hasAttestedBooks()
        && !contradictsLedger
        && chain.getSyncedHeight() >= fence.account().booksHeight();
  }

  /**
   * Returns the height of a sealed zone's books, 0 for a zone that is not sealed, or null if the
   * ledger may know more. A countdown that starts after the lease's head outlasts the lease.
   */
  public @Nullable Long findLastBooksHeight() {
    if (fence != null && fence.disputes().isFrozen()) {
      return fence.account().booksHeight();
    }
    boolean isSealExcluded =
        fence != null
            && !isSealed()
            && fence.account().unacknowledgedSince() == 0
            && context.lease().isFresh();
    return isSealExcluded ? Long.valueOf(0) : null;
  }

  /** Asks the ledger for the value of {@link #findLastBooksHeight}. */
  public Cancellable fetchLastBooksHeight(LongConsumer callback) {
    int zone = chain.getZone();
    return context
        .lease()
        .fetchFreshHead(
            head -> callback.accept(head.isSealed(zone) ? head.getZone(zone).booksHeight() : 0));
  }

  public boolean needsRecoveryPoint() {
    return isAccepting() && !recovery.isConfirmedByLeader(chain.getSyncedHeight());
  }

  /** See {@link ZoneArchive#hasRecovered}. */
  public boolean hasRecovered(Set<NodeId> lostPeers) {
    return !contradictsLedger
        && (!isRecovering() || recovery.hasCaughtUpWithPeers(chain.getSyncedHeight(), lostPeers));
  }

  private boolean isSealed() {
    return fence != null && fence.account().isSealed();
  }

  boolean isAccepting() {
    return fence != null && fence.isOpen() && !contradictsLedger && context.lease().isFresh();
  }

  private boolean isRecovering() {
    return !recovery.isComplete(chain.getSyncedHeight());
  }

  /** Once the zone is sealed, a lone watchtower awaits no backfill from a silent peer. */
  private boolean isAwaitingBackfill() {
    boolean alone = isSealed() && getNanos() - lastBehindNanos > BACKFILL_TIMEOUT.toNanos();
    return isRecovering() && !alone;
  }

  private boolean isOutdated() {
    return isSealed()
        && peerReleasedHeight > chain.getReleasedHeight()
        && getNanos() - peerReleasedNanos <= BACKFILL_TIMEOUT.toNanos();
  }

  private long getNanos() {
    return context.environment().loop().nanoTime();
  }
}
