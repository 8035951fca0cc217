package io.nereid.watchtower.store;

import io.nereid.peer.watchtower.BlockId;
import io.nereid.peer.watchtower.ReleaseTopics.Standing;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.runtime.net.NodeId;
import io.nereid.watchtower.store.BlockInbox.Slot;
import io.nereid.watchtower.store.BlockInbox.Source;
import io.nereid.watchtower.store.PeerTopics.ChainReport;
import io.nereid.watchtower.store.ZoneChain.KnownHeader;
import io.nereid.watchtower.store.ZoneChain.StoredBlock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rules for one zone: which blocks are stored, when they become actionable, and when this
 * watchtower counts toward a quorum. Owned by the event loop. See journal/watchtowers.md.
 */
final class ZoneStore implements ZoneArchive {
  private static final Logger LOG = LoggerFactory.getLogger(ZoneStore.class);
  private static final long MAX_UNRELEASED_BYTES = 64 << 20;
  private static final int MAX_EARLY_RELEASES = 1_024;
  private static final int MAX_COMPARISONS = 4;

  /** Covers a new connection to a peer and several of its heartbeats. */
  private static final Duration BACKFILL_TIMEOUT = Duration.ofSeconds(2);

  private final StoreContext context;
  private final BlockStore store;
  private final int zone;
  private final ZoneChain chain;
  private final BlockInbox inbox;
  private final ZoneRecovery recovery;
  private final List<Consumer<ProvenBlock>> blockListeners = new ArrayList<>();
  private final List<BiConsumer<SignedHeader, SignedHeader>> equivocationListeners =
      new ArrayList<>();
  private final List<Runnable> syncListeners = new ArrayList<>();

  /** Released blocks that have not arrived yet. */
  private final NavigableMap<Long, BlockId> earlyReleases = new TreeMap<>();

  /** Null until the first fresh ledger head. */
  private @Nullable ZoneFence fence;

  /** When a peer last reported more than this watchtower holds; at first, the first head's time. */
  private long lastBehindNanos;

  /** The last block copied from a peer, which may have held the only other copy. */
  private long repairedHeight;

  /** The last released height above this watchtower's that a peer reported, and when. */
  private long peerReleasedHeight;

  private long peerReleasedNanos;
  private boolean forkSuspected;
  private boolean contradictsLedger;
  private int comparisonCount;
  private long rejectedCount;

  ZoneStore(StoreContext context, int zone, BlockInbox.Budget inboxBudget) {
    this.context = context;
    this.store = context.store();
    this.zone = zone;
    this.chain = store.getChain(zone);
    this.inbox = new BlockInbox(chain, inboxBudget);
    this.recovery = new ZoneRecovery(context.listPeers(zone));
  }

  @Override
  public int getZone() {
    return zone;
  }

  @Override
  public @Nullable ZoneHead getHead() {
    return chain.getReleasedHead();
  }

  @Override
  public ArchiveStatus getStatus() {
    return new ArchiveStatus(
        zone,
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

  @Override
  public <T> void read(Function<ZoneHistory, @Nullable T> query, Consumer<@Nullable T> callback) {
    int zoneCount = context.topology().zoneWatchtowers().size();
    context
        .reads()
        .read(zone, blocks -> query.apply(new HistoryReader(blocks, zoneCount)), callback);
  }

  @Override
  public void addBlockListener(Consumer<ProvenBlock> listener) {
    blockListeners.add(listener);
  }

  @Override
  public void addEquivocationListener(BiConsumer<SignedHeader, SignedHeader> listener) {
    equivocationListeners.add(listener);
  }

  void addSyncListener(Runnable listener) {
    syncListeners.add(listener);
  }

  ZoneChain getChain() {
    return chain;
  }

  BlockInbox getInbox() {
    return inbox;
  }

  @Nullable ZoneFence getFence() {
    return fence;
  }

  long getRejectedCount() {
    return rejectedCount;
  }

  int getGeneration() {
    return fence == null ? 0 : fence.getGeneration();
  }

  Standing getStanding() {
    return !isAccepting()
        ? Standing.FENCED
        : isRecovering() ? Standing.RECOVERING : Standing.ACTIVE;
  }

  /**
   * Returns whether the stored blocks are known to be valid under the cut of {@code generation}.
   */
  boolean hasValidChain(int generation) {
    return fence != null && fence.getGeneration() >= generation && !contradictsLedger;
  }

  /** Returns whether two disks hold every released block. */
  boolean isHistoryReplicated() {
    return fence != null
        && Math.min(chain.getReleasedHeight(), repairedHeight) <= chain.getSyncedHeight();
  }

  private boolean isSealed() {
    return fence != null && fence.account().isSealed();
  }

  private boolean isAccepting() {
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

  /** Returns whether the unreleased blocks may differ from a peer's, and clears that state. */
  boolean takeForkSuspicion() {
    boolean suspected = forkSuspected;
    forkSuspected = false;
    return suspected;
  }

  ChainReport createReport() {
    return new ChainReport(
        zone, getGeneration(), getStanding(), chain.getSyncedId(), chain.getReleasedId());
  }

  void applyFence(ZoneFence newFence) {
    boolean newGeneration = fence == null || fence.getGeneration() != newFence.getGeneration();
    fence = newFence;
    if (newGeneration) {
      recovery.clearHeights();
      lastBehindNanos = getNanos();
      dropVoidBlocks(newFence);
    }
    long endHeight = Math.max(chain.getReleasedHeight(), newFence.account().booksHeight());
    if (newFence.hasFinalBooks() && chain.getLastHeight() > endHeight) {
      LOG.warn(
          "Dropped the unreleased blocks {} to {} of zone {}, whose last books are final",
          endHeight + 1,
          chain.getLastHeight(),
          zone);
      truncateAbove(endHeight);
    }
    releaseSettledBlocks();
  }

  private void dropVoidBlocks(ZoneFence newFence) {
    ZoneHead head = chain.getReleasedHead();
    if (head != null && newFence.isVoid(head.block().header(), chain.getReleasedId())) {
      LOG.error(
          "Zone {} is fenced: released block {} is void under the cut at height {}",
          zone,
          head.getHeight(),
          newFence.getCut().height());
      contradictsLedger = true;
    }
    long lastValidHeight = chain.getLastHeight();
    for (StoredBlock stored : chain.listUnreleased(0)) {
      BlockId id = stored.block().id();
      if (newFence.isVoid(stored.block().proven().getHeader(), id)) {
        // If the block at the cut differs, the chain forked at an unknown height.
        boolean forked = id.height() <= newFence.getCut().height();
        lastValidHeight = forked ? chain.getReleasedHeight() : id.height() - 1;
        break;
      }
    }
    truncateAbove(lastValidHeight);
  }

  private void truncateAbove(long height) {
    chain.truncateAbove(height);
    repairedHeight = Math.min(repairedHeight, height);
    inbox.clear();
  }

  void receiveRecoveryPoint(int generation, long height) {
    if (fence != null && generation == fence.getGeneration()) {
      recovery.addLeaderHeight(height);
    }
  }

  /** Takes a report that {@code peer} sent after it recognized this process. */
  void receiveReport(NodeId peer, ChainReport report) {
    markReleased(report.released());
    if (report.released().height() > chain.getReleasedHeight()) {
      peerReleasedHeight = report.released().height();
      peerReleasedNanos = getNanos();
    }
    if (fence == null || report.generation() != fence.getGeneration()) {
      return;
    }
    BlockId peerBlock = report.synced();
    recovery.addPeerHeight(peer, peerBlock.height());
    if (peerBlock.height() > chain.getSyncedHeight()) {
      lastBehindNanos = getNanos();
    }
    if (chain.containsRecent(peerBlock)) {
      if (report.standing() == Standing.ACTIVE && getStanding() == Standing.ACTIVE) {
        releaseUpTo(Math.min(peerBlock.height(), chain.getSyncedHeight()));
      } else if (chain.containsRecent(fence.getCut())
          && fence.getCut().height() <= Math.min(peerBlock.height(), chain.getSyncedHeight())) {
        // The ledger never lowers a cut, so its two copies count whatever their holders' standing.
        // A recovering holder may await the new leader, which needs these blocks to start.
        releaseUpTo(fence.getCut().height());
      }
    } else if (peerBlock.height() > chain.getReleasedHeight()
        && peerBlock.height() <= chain.getLastHeight()) {
      forkSuspected = true;
    }
  }

  /** Takes the news that a quorum holds the chain up to {@code id}. */
  void markReleased(BlockId id) {
    if (chain.containsRecent(id)) {
      releaseUpTo(id.height());
    } else if (id.height() > chain.getLastHeight() && earlyReleases.size() < MAX_EARLY_RELEASES) {
      earlyReleases.put(id.height(), id);
    }
  }

  /** Takes a block of this zone, whose header is {@code signed}. */
  void receiveBlock(SignedHeader signed, byte[] payload, Source source) {
    BlockHeader header = signed.header();
    PublicKey key = fence == null ? null : fence.findKey(header);
    if (key == null) {
      rejectedCount++;
    } else if (header.height() <= chain.getLastHeight()) {
      compareBlock(signed, payload, key, source);
    } else if (source != Source.LEADER || isAccepting()) {
      Slot slot = inbox.reserveSlot(header.height(), payload.length, source);
      if (slot != null) {
        context.verifier().verify(payload, key, block -> fillSlot(slot, block));
      }
    }
  }

  private void fillSlot(Slot slot, @Nullable DecodedBlock block) {
    slot.block = block;
    if (block == null) {
      rejectedCount++;
      inbox.removeSlot(slot);
    }
    appendBlocks();
  }

  /** Appends the verified blocks that follow the chain, while there is room. */
  void appendBlocks() {
    BlockId priorLast = chain.getLastId();
    Slot slot;
    while ((slot = inbox.findNextSlot()) != null
        && store.hasCapacity()
        && (slot.source == Source.PEER_RELEASED
            || chain.getUnreleasedBytes() < MAX_UNRELEASED_BYTES)) {
      appendBlock(Objects.requireNonNull(slot.block), slot.source);
      inbox.removeSlot(slot);
    }
    BlockId last = chain.getLastId();
    if (!last.equals(priorLast)) {
      store.getLog().flush(() -> finishSync(last));
    }
  }

  private void appendBlock(DecodedBlock block, Source source) {
    BlockHeader header = block.proven().getHeader();
    // The ledger's head may have changed while the block was verified.
    if (fence == null || (source == Source.LEADER && !isAccepting())) {
      return;
    }
    if (source != Source.PEER_RELEASED
        && fence.hasFinalBooks()
        && header.height() > fence.account().booksHeight()) {
      return;
    }
    if (fence.isVoid(header, block.id()) || !chain.isExtendedBy(header)) {
      rejectedCount++;
      forkSuspected = true;
      return;
    }
    try {
      store.appendBlock(chain, block);
    } catch (MalformedException | VerificationException | ArithmeticException e) {
      LOG.warn("Dropped block {} of zone {}: {}", header.height(), zone, e.getMessage());
      rejectedCount++;
      return;
    }
    if (source != Source.LEADER) {
      repairedHeight = header.height();
    }
    BlockId earlyRelease = earlyReleases.remove(header.height());
    if (source == Source.PEER_RELEASED || block.id().equals(earlyRelease)) {
      releaseUpTo(header.height());
    }
  }

  private void finishSync(BlockId id) {
    chain.markSynced(id);
    syncListeners.forEach(Runnable::run);
    releaseSettledBlocks();
    appendBlocks();
  }

  /**
   * No cut can void the blocks up to the zone's books on the ledger. Those books may have started
   * an exit's window, so its challenge must not wait for a quorum that is gone.
   */
  private void releaseSettledBlocks() {
    if (fence != null) {
      releaseUpTo(Math.min(chain.getSyncedHeight(), fence.account().booksHeight()));
    }
  }

  private void releaseUpTo(long height) {
    while (chain.getReleasedHeight() < height) {
      ProvenBlock block = store.releaseNext(chain);
      blockListeners.forEach(listener -> listener.accept(block));
    }
  }

  /** Handles a block at a height that is stored: a retransmission, or an equivocation. */
  private void compareBlock(SignedHeader signed, byte[] payload, PublicKey key, Source source) {
    long height = signed.header().height();
    KnownHeader known = chain.findHeader(height);
    if (known != null && known.signed().header().equals(signed.header())) {
      if (source == Source.PEER_RELEASED) {
        releaseUpTo(height);
      }
      return;
    }
    if (comparisonCount >= MAX_COMPARISONS) {
      return;
    }
    comparisonCount++;
    findHeader(
        height,
        stored -> {
          if (stored == null || stored.header().equals(signed.header())) {
            comparisonCount--;
            return;
          }
          context
              .verifier()
              .verify(
                  payload,
                  key,
                  block -> {
                    comparisonCount--;
                    if (block != null) {
                      resolveConflict(stored, block, source);
                    }
                  });
        });
  }

  private void resolveConflict(SignedHeader stored, DecodedBlock block, Source source) {
    long height = block.id().height();
    if (fence == null || fence.findKey(block.proven().getHeader()) == null) {
      return;
    }
    rejectedCount++;
    if (fence.findKey(stored.header()) != null) {
      equivocationListeners.forEach(listener -> listener.accept(stored, block.getSignedHeader()));
    }
    // A peer serves an unreleased block up to the cut only if its chain has the cut's hash.
    boolean authoritative =
        source == Source.PEER_RELEASED
            || (source == Source.PEER && height <= fence.getCut().height());
    if (authoritative
        && height > chain.getReleasedHeight()
        && chain.containsRecent(BlockId.of(stored.header()))) {
      truncateAbove(height - 1);
    }
  }

  @Override
  public boolean hasRecentHeader(BlockHeader header) {
    KnownHeader known = chain.findHeader(header.height());
    return known != null
        && header.height() <= chain.getReleasedHeight()
        && known.signed().header().equals(header);
  }

  @Override
  public void findHeader(long height, Consumer<@Nullable SignedHeader> callback) {
    KnownHeader known = chain.findHeader(height);
    if (known != null) {
      callback.accept(known.signed());
    } else {
      context.reads().read(zone, blocks -> blocks.findHeader(height), callback);
    }
  }
}
