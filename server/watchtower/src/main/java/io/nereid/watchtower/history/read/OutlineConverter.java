package io.nereid.watchtower.history.read;

import io.nereid.peer.watchtower.ReadPriority;
import io.nereid.runtime.EventLoop;
import io.nereid.watchtower.block.DecodedBlock;
import io.nereid.watchtower.block.LogNote;
import io.nereid.watchtower.history.log.HistoryStore;
import io.nereid.watchtower.index.IndexEntry;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Appends the outlines of the local blocks that an earlier release stored, oldest first, with the
 * zones in turn. The index holds its progress, and a zone is complete at the first block that has
 * its own outline. Owned by the event loop.
 */
public final class OutlineConverter {
  private static final int STEP_BYTES = 1 << 20;
  private static final int STEP_BLOCKS = 256;

  private record Cursor(int zone, long nextHeight) {}

  /** {@code next} is null once the zone is complete. */
  private record Step(List<LogNote> notes, @Nullable Cursor next) {}

  private final EventLoop loop;
  private final HistoryStore store;
  private final ReadPool reads;
  private final Deque<Cursor> cursors = new ArrayDeque<>();

  public OutlineConverter(EventLoop loop, HistoryStore store, ReadPool reads, List<Integer> zones) {
    this.loop = loop;
    this.store = store;
    this.reads = reads;
    zones.forEach(zone -> cursors.add(new Cursor(zone, 1)));
  }

  /** Returns how many zones may have local blocks without an outline. */
  public int countRemainingZones() {
    return cursors.size();
  }

  public void start() {
    Cursor cursor = cursors.peekFirst();
    if (cursor == null) {
      return;
    }
    long startNanos = loop.nanoTime();
    reads.<Step>read(
        cursor.zone,
        null,
        ReadPriority.HISTORY,
        WatchtowerLimits.MAX_CONVERSION_PAUSE,
        blocks -> convertBlocks(blocks, cursor.nextHeight),
        step -> finishStep(step, loop.nanoTime() - startNanos));
  }

  private void finishStep(@Nullable Step step, long elapsedNanos) {
    Cursor cursor = cursors.removeFirst();
    if (step == null) {
      cursors.add(cursor);
      loop.schedule(WatchtowerLimits.MAX_CONVERSION_PAUSE, this::start);
      return;
    }
    if (step.next != null) {
      cursors.add(step.next);
    }
    if (step.notes.isEmpty()) {
      start();
      return;
    }
    step.notes.forEach(store::appendNote);
    Duration pause =
        Duration.ofNanos(
            Math.min(
                WatchtowerLimits.CONVERSION_PAUSE_FACTOR * elapsedNanos,
                WatchtowerLimits.MAX_CONVERSION_PAUSE.toNanos()));
    store.flushLog(() -> loop.schedule(pause, this::start));
  }

  private static Step convertBlocks(BlockReader blocks, long minHeight) {
    IndexEntry last = blocks.findConvertedOutline(Long.MAX_VALUE);
    long convertedHeight = Math.max(blocks.getArchivedHeight(), last == null ? 0 : last.sequence());
    List<LogNote> notes = new ArrayList<>();
    Cursor next = null;
    for (IndexEntry entry :
        blocks.listBlockEntries(Math.max(minHeight, convertedHeight + 1), STEP_BLOCKS)) {
      if (blocks.openOwnOutline(entry) != null) {
        return new Step(notes, null);
      }
      // A corrupt block is skipped. The scrubber replaces it, and reads take the whole copy.
      byte[] payload = blocks.tryReadPayload(entry);
      if (payload != null) {
        notes.add(
            new LogNote.ConvertedOutline(
                DecodedBlock.encodeOutline(payload), blocks.zone, entry.sequence()));
      }
      next = new Cursor(blocks.zone, entry.sequence() + 1);
      if (blocks.getReadBytes() >= STEP_BYTES) {
        break;
      }
    }
    return new Step(notes, next);
  }
}
