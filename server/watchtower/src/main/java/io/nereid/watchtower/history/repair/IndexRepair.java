package io.nereid.watchtower.history.repair;

import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.runtime.EventLoop;
import io.nereid.watchtower.archive.ArchiveUnavailableException;
import io.nereid.watchtower.archive.EncodedBlock;
import io.nereid.watchtower.block.BlockBatches;
import io.nereid.watchtower.block.DecodedBlock;
import io.nereid.watchtower.history.log.HistoryStore;
import io.nereid.watchtower.history.read.StoreContext;
import io.nereid.watchtower.index.LostBlock;
import io.nereid.watchtower.index.RunBuilder;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rebuilds damaged and outdated index runs in the background. Owned by the event loop. */
final class IndexRepair {
  private static final Logger LOG = LoggerFactory.getLogger(IndexRepair.class);
  private static final int MAX_PROBED_HEIGHTS = 64;

  private final EventLoop loop;
  private final HistoryStore store;
  private final BlockFetcher fetcher;
  private final List<Integer> assignedZones;
  private final int maxTableRecords;
  private boolean isProbing;
  private int probeIndex;

  IndexRepair(StoreContext context, BlockFetcher fetcher, int maxTableRecords) {
    this.loop = context.environment().loop();
    this.store = context.store();
    this.assignedZones = context.listAssignedZones();
    this.fetcher = fetcher;
    this.maxTableRecords = maxTableRecords;
  }

  void tick() {
    probePartialRebuilds();
    RunBuilder builder = store.getIndex().startRebuild(maxTableRecords);
    if (builder != null) {
      waitForLostBlock(builder, 0);
    }
  }

  /** Starts the scan once a block that the last one lacked is back. It probes each in turn. */
  private void waitForLostBlock(RunBuilder builder, int probeCount) {
    Runnable startScan =
        () -> scanNext(builder, new RunScan(builder, store.getLog(), store.getKeys()), List.of());
    List<LostBlock> awaited = builder.listAwaitedBlocks();
    if (awaited.isEmpty()) {
      startScan.run();
      return;
    }
    probeBlock(
        awaited.get(probeCount % awaited.size()),
        isAvailable -> {
          if (isAvailable) {
            startScan.run();
          } else {
            loop.schedule(
                WatchtowerLimits.LOST_BLOCK_PROBE_PERIOD,
                () -> waitForLostBlock(builder, probeCount + 1));
          }
        });
  }

  /** These wait without a builder, which would keep other runs from their rebuilds. */
  private void probePartialRebuilds() {
    List<LostBlock> awaited = store.getIndex().listBlocksOfPartialRebuilds();
    if (isProbing || awaited.isEmpty()) {
      return;
    }
    isProbing = true;
    probeIndex = (probeIndex + 1) % awaited.size();
    LostBlock block = awaited.get(probeIndex);
    probeBlock(
        block,
        isAvailable -> {
          if (isAvailable) {
            store.getIndex().markAvailable(block);
          }
          loop.schedule(WatchtowerLimits.LOST_BLOCK_PROBE_PERIOD, () -> isProbing = false);
        });
  }

  /** {@code callback} receives whether a scan would get past {@code block} now. */
  private void probeBlock(LostBlock block, Consumer<Boolean> callback) {
    if (!assignedZones.contains(block.zone())) {
      callback.accept(true);
      return;
    }
    AtomicBoolean isArchived = new AtomicBoolean();
    loop.runBlocking(
        () -> {
          try {
            isArchived.set(store.getArchive().findBlock(block.zone(), block.height()) != null);
          } catch (ArchiveUnavailableException e) {
            // The health check reports it.
          }
        },
        () ->
            fetcher.fetchBlocks(
                block.zone(),
                block.height(),
                block.height(),
                blocks -> callback.accept(isArchived.get() || !blocks.isEmpty())));
  }

  private void scanNext(RunBuilder builder, RunScan scan, List<DecodedBlock> fetchedBlocks) {
    if (!store.getIndex().needsRebuild(builder)) {
      store.getIndex().cancelRebuild(builder);
      return;
    }
    var result =
        new Object() {
          RunScan.@Nullable Gap gap;
          boolean hasFailed;
          boolean isArchiveUnavailable;
        };
    loop.runBlocking(
        () -> {
          try {
            scan.fillGap(fetchedBlocks);
            builder.writeDueParts();
            builder.recordProgress(() -> scan.createBoundary().encode());
            if (!builder.hasUnsavedProgress()) {
              result.gap = scan.scanNext();
            }
          } catch (ArchiveUnavailableException e) {
            result.isArchiveUnavailable = true;
          } catch (UncheckedIOException e) {
            LOG.error("Restarting the rebuild of an index file: {}", e.getMessage());
            result.hasFailed = true;
          }
        },
        () -> {
          if (result.hasFailed) {
            loop.schedule(
                WatchtowerLimits.INDEX_REPAIR_RETRY_DELAY,
                () -> store.getIndex().cancelRebuild(builder));
          } else if (builder.hasUnsavedProgress()) {
            // The replacements that the parts rely on are durable before they are.
            store.flushLog(
                () -> {
                  store.getIndex().saveRebuildProgress(builder);
                  scanNext(builder, scan, List.of());
                });
          } else if (result.isArchiveUnavailable) {
            loop.schedule(
                WatchtowerLimits.INDEX_REPAIR_RETRY_DELAY,
                () -> scanNext(builder, scan, List.of()));
          } else if (result.gap != null
              && result.gap.fromHeight() <= store.getTrimPoint().getHeight(result.gap.zone())) {
            readArchivedGap(builder, scan, result.gap);
          } else if (result.gap != null) {
            fetchGap(builder, scan, result.gap);
          } else if (scan.isComplete()) {
            // The replacements that the run relies on are durable before it is.
            store.flushLog(() -> store.getIndex().finishRebuild(builder));
          } else {
            scanNext(builder, scan, List.of());
          }
        });
  }

  private void readArchivedGap(RunBuilder builder, RunScan scan, RunScan.Gap gap) {
    long toHeight = Math.min(gap.toHeight(), store.getTrimPoint().getHeight(gap.zone()));
    List<DecodedBlock> blocks = new ArrayList<>();
    AtomicLong lastDamagedHeight = new AtomicLong();
    loop.runBlocking(
        () -> {
          try {
            readArchivedBatch(gap.zone(), gap.fromHeight(), toHeight, blocks);
            if (blocks.isEmpty()) {
              lastDamagedHeight.set(findEndOfDamage(gap.zone(), gap.fromHeight(), toHeight));
            }
          } catch (ArchiveUnavailableException e) {
            // The health check reports it.
          }
        },
        () -> {
          if (!blocks.isEmpty()) {
            scanNext(builder, scan, blocks);
          } else if (lastDamagedHeight.get() > 0) {
            fetchGap(
                builder,
                scan,
                new RunScan.Gap(gap.zone(), gap.fromHeight(), lastDamagedHeight.get()));
          } else {
            loop.schedule(
                WatchtowerLimits.INDEX_REPAIR_RETRY_DELAY,
                () -> readArchivedGap(builder, scan, gap));
          }
        });
  }

  private void readArchivedBatch(
      int zone, long fromHeight, long toHeight, List<DecodedBlock> blocks) {
    for (long byteCount = 0;
        fromHeight + blocks.size() <= toHeight
            && BlockBatches.hasCapacity(blocks.size(), byteCount, 0); ) {
      ProvenBlock block = store.getArchive().findBlock(zone, fromHeight + blocks.size());
      if (block == null) {
        return;
      }
      blocks.add(DecodedBlock.decode(EncodedBlock.encode(block.getBlock()).payload().array()));
      byteCount += blocks.getLast().payload().size();
    }
  }

  private long findEndOfDamage(int zone, long fromHeight, long toHeight) {
    long height = fromHeight;
    while (height < Math.min(toHeight, fromHeight + MAX_PROBED_HEIGHTS)
        && store.getArchive().findBlock(zone, height + 1) == null) {
      height++;
    }
    return height;
  }

  private void fetchGap(RunBuilder builder, RunScan scan, RunScan.Gap gap) {
    if (!assignedZones.contains(gap.zone())) {
      // No peer serves a zone that has moved away.
      scan.skipZone(gap.zone());
      loop.runBlocking(
          () -> store.getIncompleteZones().addZone(gap.zone()),
          () -> scanNext(builder, scan, List.of()));
      return;
    }
    fetcher.fetchBlocks(
        gap.zone(),
        gap.fromHeight(),
        gap.toHeight(),
        blocks -> {
          if (blocks.isEmpty()
              && scan.countFailedFetch(gap) >= WatchtowerLimits.MAX_LOST_BLOCK_FETCHES
              && gap.fromHeight() <= store.getTrimPoint().getHeight(gap.zone())) {
            builder.omitZone(new LostBlock(gap.zone(), gap.fromHeight()));
            scan.skipZone(gap.zone());
            scanNext(builder, scan, List.of());
          } else if (blocks.isEmpty() || !store.hasCapacity()) {
            // The archive may have been repaired in the meantime.
            loop.schedule(
                WatchtowerLimits.INDEX_REPAIR_RETRY_DELAY,
                () -> scanNext(builder, scan, List.of()));
          } else {
            store.replaceBlocks(blocks);
            scanNext(builder, scan, blocks);
          }
        });
  }
}
