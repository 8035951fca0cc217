package io.nereid.watchtower.history.repair;

import io.nereid.watchtower.block.BlockBatches;
import io.nereid.watchtower.history.read.BlockReader;
import io.nereid.watchtower.history.read.StoreContext;
import io.nereid.watchtower.index.IndexEntry;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces one zone's unreadable released blocks with fetched copies, one batch at a time. Owned by
 * the event loop.
 */
final class BlockRestorer {
  private static final Logger LOG = LoggerFactory.getLogger(BlockRestorer.class);
  private static final int MAX_BATCH_BLOCKS = 256;

  /**
   * The blocks from {@code fromHeight} to {@code toHeight} that lie between two log positions, the
   * second excluded.
   */
  private record Range(long fromPosition, long toPosition, long fromHeight, long toHeight) {
    Range resumeAt(long height) {
      return new Range(fromPosition, toPosition, height, toHeight);
    }

    boolean isLocal() {
      return toHeight == Long.MAX_VALUE;
    }

    boolean contains(Range other) {
      return fromPosition <= other.fromPosition
          && other.toPosition <= toPosition
          && (other.fromHeight == 0
              ? toHeight == Long.MAX_VALUE
              : toHeight != Long.MAX_VALUE
                  && fromHeight <= other.fromHeight
                  && other.fromHeight <= toHeight);
    }
  }

  /**
   * Of the blocks from {@code fromHeight}, the first {@code count} are all intact or all corrupt.
   */
  private record Finding(long fromHeight, int count, boolean isCorrupt) {}

  private final StoreContext context;
  private final BlockFetcher fetcher;
  private final int zone;
  private final Deque<Range> ranges = new ArrayDeque<>();
  private long corruptHeight;
  private boolean hasLocalDamage;
  private long restoredCount;

  BlockRestorer(StoreContext context, BlockFetcher fetcher, int zone) {
    this.context = context;
    this.fetcher = fetcher;
    this.zone = zone;
  }

  boolean isIdle() {
    return ranges.isEmpty();
  }

  long getRestoredCount() {
    return restoredCount;
  }

  /** Returns the height of a block that awaits its replacement, or 0. */
  long getCorruptHeight() {
    return corruptHeight;
  }

  /** Returns whether a block of the local log awaits its replacement. */
  boolean hasLocalDamage() {
    return hasLocalDamage;
  }

  /**
   * Checks the blocks in a range of the log. If too many wait, a later read or scrub repeats it.
   */
  void addRange(long fromPosition, long toPosition) {
    addRange(new Range(fromPosition, toPosition, 0, Long.MAX_VALUE));
  }

  /** Checks the archived blocks in an inclusive range of heights, which starts at 1 or above. */
  void addArchivedRange(long fromHeight, long toHeight) {
    addRange(new Range(0, 1, fromHeight, toHeight));
  }

  private void addRange(Range range) {
    if (ranges.size() < WatchtowerLimits.MAX_DAMAGED_RANGES
        && ranges.stream().noneMatch(it -> it.contains(range))) {
      ranges.add(range);
      if (ranges.size() == 1) {
        inspectNext();
      }
    }
  }

  private void inspectNext() {
    Range range = ranges.getFirst();
    context
        .reads()
        .<Finding>read(
            zone,
            blocks -> inspect(blocks, range),
            finding -> {
              if (finding == null) {
                retryLater(range);
              } else if (finding.isCorrupt) {
                restore(range.resumeAt(finding.fromHeight), finding.count);
              } else {
                continueWith(
                    finding.count == 0 ? null : range.resumeAt(finding.fromHeight + finding.count));
              }
            });
  }

  private static Finding inspect(BlockReader blocks, Range range) {
    long fromHeight =
        range.fromHeight > 0 ? range.fromHeight : blocks.findFirstHeightAt(range.fromPosition);
    int count = 0;
    boolean isCorrupt = false;
    for (IndexEntry entry : blocks.listBlockEntries(fromHeight, MAX_BATCH_BLOCKS)) {
      if (entry.location() >= range.toPosition
          || entry.sequence() > range.toHeight
          || !BlockBatches.hasCapacity(count, blocks.getReadBytes(), 0)) {
        break;
      }
      boolean isReadable = blocks.isReadable(entry);
      if (count > 0 && isReadable == isCorrupt) {
        break;
      }
      isCorrupt = !isReadable;
      count++;
    }
    return new Finding(fromHeight, count, isCorrupt);
  }

  private void restore(Range range, int count) {
    long toHeight = range.fromHeight + count - 1;
    if (corruptHeight == 0) {
      LOG.error(
          "Blocks {} to {} of zone {} are unreadable; fetching them",
          range.fromHeight,
          toHeight,
          zone);
    }
    corruptHeight = range.fromHeight;
    hasLocalDamage |= range.isLocal();
    fetcher.fetchBlocks(
        zone,
        range.fromHeight,
        toHeight,
        blocks -> {
          if (blocks.isEmpty() || !context.store().hasCapacity()) {
            retryLater(range);
          } else {
            restoredCount += blocks.size();
            context.store().replaceBlocks(blocks);
            context
                .store()
                .flushLog(() -> continueWith(range.resumeAt(range.fromHeight + blocks.size())));
          }
        });
  }

  private void retryLater(Range range) {
    context
        .environment()
        .loop()
        .schedule(WatchtowerLimits.BLOCK_REPAIR_RETRY_DELAY, () -> continueWith(range));
  }

  /** Ranges take turns, so that a block which no node has does not hold up the others. */
  private void continueWith(@Nullable Range remainder) {
    ranges.removeFirst();
    if (remainder != null) {
      ranges.add(remainder);
    }
    hasLocalDamage = hasLocalDamage && ranges.stream().anyMatch(Range::isLocal);
    if (ranges.isEmpty()) {
      corruptHeight = 0;
    } else {
      inspectNext();
    }
  }
}
