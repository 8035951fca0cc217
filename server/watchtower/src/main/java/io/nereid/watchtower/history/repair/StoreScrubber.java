package io.nereid.watchtower.history.repair;

import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.LogCursor;
import io.nereid.runtime.disk.RecordLog;
import io.nereid.watchtower.block.BlockRecord;
import io.nereid.watchtower.history.log.HistoryStore;
import io.nereid.watchtower.index.HistoryIndex;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the log and the index in the background, so that damage is repaired while the peers still
 * have their copies. A pass reads the newest segment first. Owned by the event loop.
 */
final class StoreScrubber {
  private static final Logger LOG = LoggerFactory.getLogger(StoreScrubber.class);

  /** Learns of a range of the log, whose end is excluded, that holds no valid record. */
  interface DamageListener {
    void onDamagedRange(long fromPosition, long toPosition);
  }

  private record DamagedRange(long fromPosition, long toPosition) {}

  private final EventLoop loop;
  private final RecordLog log;
  private final HistoryIndex index;
  private final DamageListener listener;

  /** The start positions of the segments that are known to be damaged, which are read first. */
  private final NavigableSet<Long> damagedSegments = new TreeSet<>();

  private @Nullable LogCursor cursor;
  private long segmentStart;
  private long segmentLimit;
  private long passEndPosition;
  private long nextPassNanos;
  private boolean isReading;

  StoreScrubber(EventLoop loop, HistoryStore store, DamageListener listener) {
    this.loop = loop;
    this.log = store.getLog();
    this.index = store.getIndex();
    this.listener = listener;
    this.nextPassNanos = loop.nanoTime();
    damagedSegments.addAll(log.listDamagedSegments());
  }

  /** Reads the segment that holds {@code position} next. */
  void addDamagedPosition(long position) {
    damagedSegments.add(log.getSegmentStart(position));
  }

  void tick() {
    if (isReading) {
      return;
    }
    if (passEndPosition == 0 && loop.nanoTime() - nextPassNanos >= 0) {
      nextPassNanos = loop.nanoTime() + WatchtowerLimits.LOG_SCRUB_INTERVAL.toNanos();
      passEndPosition = log.getDurablePosition();
      index.resetVerification();
    }
    isReading = true;
    index.verifyPages(WatchtowerLimits.INDEX_SCRUB_STEP_PAGES, this::readLog);
  }

  private void readLog() {
    LogCursor current = cursor == null ? openNextSegment() : cursor;
    if (current == null) {
      isReading = false;
      return;
    }
    List<DamagedRange> ranges = new ArrayList<>();
    AtomicBoolean hasFailed = new AtomicBoolean();
    loop.runBlocking(
        () -> hasFailed.set(!readStep(current, ranges)),
        () -> {
          isReading = false;
          cursor = !hasFailed.get() && isInSegment(current.getPosition()) ? current : null;
          ranges.forEach(range -> listener.onDamagedRange(range.fromPosition, range.toPosition));
        });
  }

  /** Returns false if the segment cannot be opened now, which is no sign of damage. Blocks. */
  private boolean readStep(LogCursor current, List<DamagedRange> ranges) {
    long stopPosition = current.getPosition() + WatchtowerLimits.LOG_SCRUB_STEP_BYTES;
    try {
      for (long position;
          (position = current.getPosition()) < stopPosition && isInSegment(position); ) {
        byte[] record = current.readNext();
        if (record == null || BlockRecord.lacksBase(log, record)) {
          ranges.add(new DamagedRange(position, current.getPosition()));
        }
      }
      return true;
    } catch (UncheckedIOException e) {
      LOG.warn("Skipped a segment until the next pass: {}", e.getMessage());
      return false;
    }
  }

  private @Nullable LogCursor openNextSegment() {
    if (!damagedSegments.isEmpty()) {
      segmentStart = damagedSegments.removeFirst();
    } else if (passEndPosition > 0) {
      segmentStart = log.getSegmentStart(passEndPosition - 1);
      passEndPosition = segmentStart;
    } else {
      return null;
    }
    segmentLimit = log.getDurablePosition();
    return new LogCursor(log, segmentStart);
  }

  private boolean isInSegment(long position) {
    return position < segmentLimit && log.getSegmentStart(position) == segmentStart;
  }
}
