package io.nereid.watchtower.acceptor;

import io.nereid.peer.watchtower.BlockId;
import io.nereid.peer.watchtower.ReleaseTopics.Standing;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.VerificationException;
import io.nereid.runtime.net.NodeId;
import io.nereid.watchtower.acceptor.BlockInbox.Slot;
import io.nereid.watchtower.acceptor.BlockInbox.Source;
import io.nereid.watchtower.acceptor.PeerTopics.ChainReport;
import io.nereid.watchtower.acceptor.ZoneChain.StoredBlock;
import io.nereid.watchtower.block.DecodedBlock;
import io.nereid.watchtower.block.ZoneHead;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which of one zone's blocks are stored, and when they become actionable. Owned by the
 * acceptor's loop. See journal/watchtowers.md.
 */
final class ZoneStore {
  private static final Logger LOG = LoggerFactory.getLogger(ZoneStore.class);

  private final AcceptorContext context;
  private final BlockLog log;
  private final int zone;
  private final ZoneChain chain;
  private final BlockInbox inbox;
  private final StandingTracker tracker;

  private final List<Runnable> syncListeners = new ArrayList<>();

  /** Released blocks that have not arrived yet. */
  private final NavigableMap<Long, BlockId> earlyReleases = new TreeMap<>();

  /** The last block copied from a peer, which may have held the only other copy. */
  private long repairedHeight;

  private boolean forkSuspected;
  private int comparisonCount;
  private long rejectedCount;
  private String lastRejectionReason = "";

  ZoneStore(AcceptorContext context, int zone, BlockInbox.Budget inboxBudget) {
    this.context = context;
    this.log = context.log();
    this.zone = zone;
    this.chain = log.getChain(zone);
    this.inbox = new BlockInbox(chain, inboxBudget);
    this.tracker = new StandingTracker(context, chain);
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

  StandingTracker getTracker() {
    return tracker;
  }

  /**
   * Passes the stored header at {@code height} to {@code callback}; null if it is absent or cannot
   * be read now. For the newest released block and later ones, the callback runs inside this call.
   */
  void findHeader(long height, Consumer<@Nullable SignedHeader> callback) {
    SignedHeader known = chain.findHeader(height);
    if (known != null || !context.feed().hasTaskCapacity()) {
      callback.accept(known);
    } else {
      context
          .feed()
          .<@Nullable SignedHeader>request(
              (history, reply) -> history.readHeader(zone, height, reply), callback);
    }
  }

  long getRejectedCount() {
    return rejectedCount;
  }

  /** Returns whether two disks hold every released block. */
  boolean isHistoryReplicated() {
    return tracker.getFence() != null
        && Math.min(chain.getReleasedHeight(), repairedHeight) <= chain.getSyncedHeight();
  }

  /** Returns whether the unreleased blocks may differ from a peer's, and clears that state. */
  boolean takeForkSuspicion() {
    boolean suspected = forkSuspected;
    forkSuspected = false;
    return suspected;
  }

  void applyFence(ZoneFence newFence) {
    if (tracker.updateFence(newFence)) {
      dropVoidBlocks(newFence);
    }
    long endHeight = Math.max(chain.getReleasedHeight(), newFence.account().booksHeight());
    if (newFence.hasAttestedBooks() && chain.getLastHeight() > endHeight) {
      LOG.warn(
          "Dropped the unreleased blocks {} to {} of zone {}, whose chain two attestations have ended",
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
      tracker.markLedgerContradiction();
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
    context.feed().markChanged(zone);
  }

  /** Takes a report that {@code peer} sent after it recognized this process. */
  void receiveReport(NodeId peer, ChainReport report) {
    markReleased(report.released());
    tracker.recordReport(peer, report);
    ZoneFence fence = tracker.getFence();
    if (fence == null || report.generation() != fence.getGeneration()) {
      return;
    }
    BlockId peerBlock = report.synced();
    if (chain.containsRecent(peerBlock)) {
      if (fence.hasUnattestedBooks()
          || (report.standing() == Standing.ACTIVE && tracker.getStanding() == Standing.ACTIVE)) {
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
    } else if (id.height() > chain.getLastHeight()
        && earlyReleases.size() < WatchtowerLimits.MAX_EARLY_RELEASES) {
      earlyReleases.put(id.height(), id);
    }
  }

  /** Takes a block of this zone, whose header is {@code signed}. */
  void receiveBlock(SignedHeader signed, byte[] payload, Source source) {
    BlockHeader header = signed.header();
    ZoneFence fence = tracker.getFence();
    PublicKey key = fence == null ? null : fence.findKey(header);
    if (key == null) {
      rejectBlock(
          header, "the key of its generation " + header.generation() + " is unknown or retired");
    } else if (header.height() <= chain.getLastHeight()) {
      compareBlock(signed, payload, key, source);
    } else if (source != Source.LEADER || tracker.isAccepting()) {
      Slot slot = inbox.reserveSlot(header.height(), payload.length, source);
      if (slot != null) {
        slot.arrivalNanos = context.loop().nanoTime();
        if (source != Source.LEADER) {
          context.catchUp().addCopiedBlock(slot.byteCount);
        }
        context.verifier().verify(payload, key, block -> fillSlot(slot, block));
      }
    }
  }

  /**
   * Logs a reason once until it changes or a block is stored, since the sender retransmits its
   * blocks.
   */
  private void rejectBlock(BlockHeader header, String reason) {
    rejectedCount++;
    if (!reason.equals(lastRejectionReason)) {
      lastRejectionReason = reason;
      LOG.warn("Dropped block {} of zone {}: {}", header.height(), zone, reason);
    }
  }

  private void fillSlot(Slot slot, @Nullable DecodedBlock block) {
    slot.block = block;
    if (block == null) {
      rejectedCount++;
      inbox.removeSlot(slot);
    }
    appendBlocks();
    if (slot.source != Source.LEADER) {
      context.catchUp().finishVerification(slot.byteCount);
    }
  }

  /** Appends the verified blocks that follow the chain, while there is room. */
  void appendBlocks() {
    Slot first = inbox.findNextSlot();
    if (first == null) {
      return;
    }
    BlockId priorLast = chain.getLastId();
    Slot slot;
    while ((slot = inbox.findNextSlot()) != null
        && log.hasCapacity()
        && (slot.source == Source.PEER_RELEASED
            || chain.getUnreleasedBytes() < WatchtowerLimits.MAX_UNRELEASED_BYTES)) {
      appendBlock(Objects.requireNonNull(slot.block), slot.source);
      inbox.removeSlot(slot);
    }
    BlockId last = chain.getLastId();
    if (!last.equals(priorLast)) {
      log.flush(
          () -> {
            if (first.source == Source.LEADER) {
              context.syncTimer().accept(context.loop().nanoTime() - first.arrivalNanos);
            }
            finishSync(last);
          });
    }
  }

  private void appendBlock(DecodedBlock block, Source source) {
    BlockHeader header = block.proven().getHeader();
    ZoneFence fence = tracker.getFence();
    // The ledger's head may have changed while the block was verified.
    if (fence == null || (source == Source.LEADER && !tracker.isAccepting())) {
      return;
    }
    if (source != Source.PEER_RELEASED
        && fence.hasAttestedBooks()
        && header.height() > fence.account().booksHeight()) {
      return;
    }
    if (fence.isVoid(header, block.id()) || !chain.isExtendedBy(header)) {
      rejectBlock(header, "it is above a key change's cut, or does not extend the stored chain");
      forkSuspected = true;
      return;
    }
    try {
      log.appendBlock(chain, block);
    } catch (MalformedException | VerificationException | ArithmeticException e) {
      rejectBlock(header, String.valueOf(e.getMessage()));
      return;
    }
    lastRejectionReason = "";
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
    context.feed().markChanged(zone);
    releaseSettledBlocks();
    appendBlocks();
  }

  /**
   * No cut can void the blocks up to the zone's books on the ledger, so they need no quorum. A
   * chain that ends below those books could be a fork. It is released only after the seal, when it
   * may be the last evidence left.
   */
  private void releaseSettledBlocks() {
    ZoneFence fence = tracker.getFence();
    if (fence == null) {
      return;
    }
    BlockId books = new BlockId(fence.account().booksHeight(), fence.disputes().booksHash());
    if (chain.getLastHeight() < books.height()
        ? fence.account().isSealed()
        : chain.containsRecent(books)) {
      releaseUpTo(Math.min(chain.getSyncedHeight(), books.height()));
    }
  }

  private void releaseUpTo(long height) {
    while (chain.getReleasedHeight() < height) {
      log.releaseNext(chain);
    }
  }

  /** Handles a block at a height that is stored: a retransmission, or an equivocation. */
  private void compareBlock(SignedHeader signed, byte[] payload, PublicKey key, Source source) {
    long height = signed.header().height();
    if (chain.containsRecent(BlockId.of(signed.header()))) {
      if (source == Source.PEER_RELEASED) {
        releaseUpTo(height);
      }
      return;
    }
    if (comparisonCount >= WatchtowerLimits.MAX_OPEN_COMPARISONS) {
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
    ZoneFence fence = tracker.getFence();
    if (fence == null || fence.findKey(block.proven().getHeader()) == null) {
      return;
    }
    rejectBlock(block.proven().getHeader(), "it conflicts with the stored block of that height");
    if (fence.findKey(stored.header()) != null) {
      if (context.feed().hasTaskCapacity()) {
        context.feed().post(history -> history.reportEquivocation(stored, block.getSignedHeader()));
      }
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
}
