package io.nereid.watchtower.acceptor;

import io.nereid.peer.ledger.LedgerTopics.ZoneBlock;
import io.nereid.peer.watchtower.BlockId;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.ledger.Claim;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.watchtower.acceptor.ZoneChain.StoredBlock;
import io.nereid.watchtower.block.DecodedBlock;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets the ledger decide where a sealed zone's chain ends. A block whose release is unknown here
 * may have been final, so it is copied to the ledger's disk and then claimed; it becomes actionable
 * only once the ledger's books cover it. Such blocks of other watchtowers are fetched from there.
 * Owned by the acceptor's loop. See journal/last-blocks.md.
 */
final class LastBlockExchange {
  private final EventLoop loop;
  private final HistoryFeed feed;
  private final int zone;
  private final ZoneStore zoneStore;
  private final StandingTracker tracker;
  private final ZoneChain chain;

  /** The ledger has synced the blocks from the released one up to this one. */
  private BlockId uploadedId = BlockId.EMPTY_CHAIN;

  private @Nullable Cancellable upload;
  private @Nullable Cancellable download;
  private long downloadHeight;
  private long claimNanos;

  LastBlockExchange(AcceptorContext context, ZoneStore zoneStore) {
    this.loop = context.loop();
    this.feed = context.feed();
    this.zone = zoneStore.getChain().getZone();
    this.zoneStore = zoneStore;
    this.tracker = zoneStore.getTracker();
    this.chain = zoneStore.getChain();
    this.claimNanos = loop.nanoTime() - WatchtowerLimits.LAST_BLOCKS_RETRY_NANOS;
  }

  void tick() {
    ZoneFence fence = tracker.getFence();
    if (fence == null || !fence.account().isSealed()) {
      return;
    }
    long booksHeight = fence.account().booksHeight();
    downloadBlocks(booksHeight);
    if (!fence.disputes().isFrozen()
        && chain.getSyncedHeight() > Math.max(booksHeight, chain.getReleasedHeight())) {
      uploadBlocks();
      claimUploadedBlocks(booksHeight);
    } else if (upload != null) {
      upload.cancel();
      upload = null;
    }
  }

  private void uploadBlocks() {
    if (upload != null) {
      return;
    }
    long fromHeight = chain.containsRecent(uploadedId) ? uploadedId.height() + 1 : 0;
    List<ZoneBlock> blocks =
        chain.listUnreleasedBatch(fromHeight, chain.getSyncedHeight()).stream()
            .map(block -> new ZoneBlock(block.id(), block.payload()))
            .toList();
    if (!blocks.isEmpty()) {
      upload =
          feed.<Boolean>callLedger(
              (ledger, reply) -> ledger.storeZoneBlocks(zone, blocks, () -> reply.accept(true)),
              _ -> {
                upload = null;
                uploadedId = blocks.getLast().id();
                tick();
              });
    }
  }

  private void claimUploadedBlocks(long booksHeight) {
    StoredBlock last = chain.findUnreleased(uploadedId);
    if (last != null
        && uploadedId.height() > booksHeight
        && feed.hasTaskCapacity()
        && loop.nanoTime() - claimNanos >= WatchtowerLimits.LAST_BLOCKS_RETRY_NANOS) {
      claimNanos = loop.nanoTime();
      Claim claim = new Claim.LastBooks(last.block().getSignedHeader(), last.books());
      feed.post(history -> history.getLedger().submit(claim));
    }
  }

  /** The ledger stays silent about a block that it lacks, which a peer then has to supply. */
  private void downloadBlocks(long booksHeight) {
    long fromHeight = zoneStore.getInbox().getFirstMissingHeight();
    if (download != null && fromHeight != downloadHeight) {
      download.cancel();
      download = null;
    }
    if (download == null && fromHeight <= booksHeight && zoneStore.getInbox().hasRepairCapacity()) {
      downloadHeight = fromHeight;
      download =
          feed.<List<ZoneBlock>>callLedger(
              (ledger, reply) -> ledger.fetchZoneBlocks(zone, fromHeight, reply),
              this::receiveBlocks);
    }
  }

  private void receiveBlocks(List<ZoneBlock> blocks) {
    download = null;
    for (ZoneBlock block : blocks) {
      byte[] payload = block.payload().array();
      SignedHeader signed = DecodedBlock.findZoneHeader(payload, zone);
      if (signed != null) {
        zoneStore.receiveBlock(signed, payload, BlockInbox.Source.PEER);
      }
    }
  }
}
