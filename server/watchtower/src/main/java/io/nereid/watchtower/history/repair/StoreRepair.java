package io.nereid.watchtower.history.repair;

import io.nereid.runtime.EventLoop;
import io.nereid.runtime.metrics.HealthCheck;
import io.nereid.runtime.metrics.Metrics;
import io.nereid.watchtower.history.log.StoreOptions;
import io.nereid.watchtower.history.read.OutlineConverter;
import io.nereid.watchtower.history.read.StoreContext;
import io.nereid.watchtower.index.IndexEntry;
import io.nereid.watchtower.index.LostBlock;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds and repairs damage to the block log and its index while the node serves. Owned by the event
 * loop.
 */
public final class StoreRepair {
  private final StoreContext context;
  private final EventLoop loop;
  private final StoreScrubber scrubber;
  private final IndexRepair indexRepair;
  private final Map<Integer, BlockRestorer> restorers = new TreeMap<>();
  private final ArchiveScrubber archiveScrubber;

  private long lastIntactNanos;

  public StoreRepair(
      StoreContext context,
      BlockFetcher fetcher,
      StoreOptions options,
      Supplier<@Nullable Map<Integer, Long>> retainedHeights) {
    this.context = context;
    this.loop = context.environment().loop();
    this.scrubber = new StoreScrubber(loop, context.store(), this::addDamagedRange);

    this.indexRepair = new IndexRepair(context, fetcher, options.flushRecords());
    // Damage that the start finds may be old, and a restart must not look recovered despite it.
    this.lastIntactNanos = loop.nanoTime() - WatchtowerLimits.DAMAGE_ALERT_DELAY.toNanos();
    Metrics metrics = context.environment().metrics();
    for (int zone : context.topology().listAssignedZones(context.getNetwork().getLocalNode())) {
      BlockRestorer restorer = new BlockRestorer(context, fetcher, zone);
      restorers.put(zone, restorer);
      metrics.registerCounter(
          "nereid_watchtower_restored_blocks_total",
          "Unreadable blocks that were replaced with a fetched copy.",
          restorer::getRestoredCount,
          "zone",
          Integer.toString(zone));
    }
    OutlineConverter converter =
        new OutlineConverter(loop, context.store(), context.reads(), context.listAssignedZones());
    loop.execute(converter::start);
    metrics.registerGauge(
        "nereid_watchtower_unconverted_zones",
        "Zones whose local blocks of an earlier release await their outlines.",
        converter::countRemainingZones);
    this.archiveScrubber = new ArchiveScrubber(context, restorers, retainedHeights);
    metrics.registerCounter(
        "nereid_watchtower_rebuilt_index_runs_total",
        "Damaged or outdated index files that were rebuilt.",
        context.store().getIndex()::getRebuiltCount);
    metrics.registerHealthCheck(
        HealthCheck.DATA_DAMAGED,
        () ->
            loop.nanoTime() - lastIntactNanos < WatchtowerLimits.DAMAGE_ALERT_DELAY.toNanos()
                ? null
                : describeDamage(),
        this::affectsQuorum);
  }

  /** Repairs a block that a read found corrupt, and then the rest of its segment. */
  public void addCorruptBlock(int zone, long height) {
    BlockRestorer restorer = restorers.get(zone);
    if (restorer == null) {
      return; // The zone is no longer assigned to this node.
    }
    context
        .reads()
        .<List<IndexEntry>>read(
            zone,
            blocks -> blocks.listBlockEntries(height, 1),
            entries -> {
              for (IndexEntry entry : Objects.requireNonNullElse(entries, List.<IndexEntry>of())) {
                if (height <= context.store().getTrimPoint().getHeight(zone)) {
                  restorer.addArchivedRange(height, height + ArchiveScrubber.STEP_HEIGHTS);
                } else {
                  restorer.addRange(entry.location(), entry.location() + 1);
                  scrubber.addDamagedPosition(entry.location());
                }
              }
            });
  }

  private void addDamagedRange(long fromPosition, long toPosition) {
    restorers.values().forEach(restorer -> restorer.addRange(fromPosition, toPosition));
    if (toPosition > context.store().getTrimPoint().position()) {
      requestEvidencePass();
    }
  }

  /** Restores the retained evidence that a damaged part of the log may have held. */
  public void requestEvidencePass() {
    archiveScrubber.requestEvidencePass();
  }

  public void tick() {
    archiveScrubber.tick();
    scrubber.tick();
    indexRepair.tick();
    if (describeDamage() == null) {
      lastIntactNanos = loop.nanoTime();
    }
  }

  /** A quorum needs no archived block, and one that a bucket has lost is missing at every node. */
  private boolean affectsQuorum() {
    return context.store().getIndex().findDamagedFile() != null
        || !context.store().getIndex().listLostBlocks().isEmpty()
        || restorers.values().stream().anyMatch(BlockRestorer::hasLocalDamage);
  }

  private @Nullable String describeDamage() {
    for (Map.Entry<Integer, BlockRestorer> entry : restorers.entrySet()) {
      long height = entry.getValue().getCorruptHeight();
      if (height > 0) {
        return "block "
            + height
            + " of zone "
            + entry.getKey()
            + " is unreadable, and is not restored yet";
      }
    }
    List<LostBlock> lostBlocks = context.store().getIndex().listLostBlocks();
    if (!lostBlocks.isEmpty()) {
      return "the index of the archive omits zone %d until a node supplies its block %d"
          .formatted(lostBlocks.getFirst().zone(), lostBlocks.getFirst().height());
    }
    String path = context.store().getIndex().findDamagedFile();
    return path == null ? null : path + " is damaged, and is not rebuilt yet";
  }
}
