package io.nereid.watchtower.store.repair;

import io.nereid.runtime.EventLoop;
import io.nereid.watchtower.index.RunBuilder;
import io.nereid.watchtower.store.log.BlockStore;
import io.nereid.watchtower.store.log.DecodedBlock;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rebuilds damaged index runs in the background, one at a time. Owned by the event loop. */
final class IndexRepair {
  private static final Logger LOG = LoggerFactory.getLogger(IndexRepair.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private final EventLoop loop;
  private final BlockStore store;
  private final BlockFetcher fetcher;
  private final int maxTableRecords;

  IndexRepair(EventLoop loop, BlockStore store, BlockFetcher fetcher, int maxTableRecords) {
    this.loop = loop;
    this.store = store;
    this.fetcher = fetcher;
    this.maxTableRecords = maxTableRecords;
  }

  void tick() {
    RunBuilder builder = store.getIndex().startRebuild(maxTableRecords);
    if (builder != null) {
      scanNext(builder, new RunScan(builder, store.getLog(), store.getKeys()), List.of());
    }
  }

  private void scanNext(RunBuilder builder, RunScan scan, List<DecodedBlock> fetchedBlocks) {
    var result =
        new Object() {
          RunScan.@Nullable Gap gap;
          boolean hasFailed;
        };
    loop.runBlocking(
        () -> {
          try {
            scan.fillGap(fetchedBlocks);
            result.gap = scan.scanNext();
          } catch (UncheckedIOException e) {
            LOG.error("Restarting the rebuild of an index file: {}", e.getMessage());
            result.hasFailed = true;
            builder.discard();
          }
        },
        () -> {
          if (result.hasFailed) {
            loop.schedule(RETRY_DELAY, store.getIndex()::cancelRebuild);
          } else if (result.gap != null) {
            fetchGap(builder, scan, result.gap);
          } else if (scan.isComplete()) {
            // The replacements that the run relies on are durable before it is.
            store.getLog().flush(() -> store.getIndex().finishRebuild(builder));
          } else {
            scanNext(builder, scan, List.of());
          }
        });
  }

  private void fetchGap(RunBuilder builder, RunScan scan, RunScan.Gap gap) {
    fetcher.fetchBlocks(
        gap.zone(),
        gap.fromHeight(),
        gap.toHeight(),
        blocks -> {
          if (blocks.isEmpty() || !store.hasCapacity()) {
            loop.schedule(RETRY_DELAY, () -> fetchGap(builder, scan, gap));
          } else {
            store.replaceBlocks(blocks);
            scanNext(builder, scan, blocks);
          }
        });
  }
}
