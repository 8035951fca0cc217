package io.nereid.watchtower.history.repair;

import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.VerificationException;
import io.nereid.watchtower.block.BlockBatches;
import io.nereid.watchtower.block.LogNote;
import io.nereid.watchtower.history.log.HistoryStore;
import io.nereid.watchtower.history.read.BlockReader;
import io.nereid.watchtower.history.read.RetentionPolicy;
import io.nereid.watchtower.history.read.StoreContext;
import io.nereid.watchtower.history.trim.LogTrimmer;
import io.nereid.watchtower.index.IndexView;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends again what the log has lost of one zone's retained notes. A damaged or truncated log does
 * not tell what it held, so a pass reads each archived block, newest first. Owned by the event
 * loop.
 */
final class EvidenceRestorer {
  private static final Logger LOG = LoggerFactory.getLogger(EvidenceRestorer.class);

  /** Notes share their syncs with new blocks, so a batch ends once it has this many. */
  private static final int MAX_BATCH_NOTES = 128;

  /** The missing notes of the blocks above {@code unreadHeight}. */
  private record Batch(List<LogNote> notes, long unreadHeight) {}

  private final StoreContext context;
  private final HistoryStore store;
  private final int zone;
  private final Supplier<@Nullable Map<Integer, Long>> retainedHeights;
  private long unreadHeight;
  private boolean isPassDue;
  private boolean isIdle = true;

  /** See {@link LogTrimmer} for {@code retainedHeights}. */
  EvidenceRestorer(
      StoreContext context, int zone, Supplier<@Nullable Map<Integer, Long>> retainedHeights) {
    this.context = context;
    this.store = context.store();
    this.zone = zone;
    this.retainedHeights = retainedHeights;
  }

  /** The pass follows the current one, which may be past the blocks whose notes are lost. */
  void requestPass() {
    isPassDue = true;
  }

  boolean isIdle() {
    return isIdle;
  }

  /**
   * Checks the next {@link ArchiveScrubber#STEP_HEIGHTS} blocks, unless none is due. It must be
   * idle.
   */
  boolean tryStartStep() {
    if (unreadHeight == 0 && isPassDue) {
      isPassDue = false;
      unreadHeight = store.getTrimPoint().getHeight(zone);
    }
    if (unreadHeight == 0) {
      return false;
    }
    isIdle = false;
    startBatch(Math.max(0, unreadHeight - ArchiveScrubber.STEP_HEIGHTS));
    return true;
  }

  private void startBatch(long stopHeight) {
    Map<Integer, Long> heights = retainedHeights.get();
    if (unreadHeight == stopHeight || heights == null || !store.hasCapacity()) {
      isIdle = true;
      return;
    }
    long retainedHeight = Objects.requireNonNull(heights.get(zone));
    // A snapshot that is absent may only be lost, which must not bring the archive back into the
    // log.
    long firstCopiedHeight = retainedHeight > 1 ? retainedHeight : Long.MAX_VALUE;
    IndexView view = store.getIndex().openView();
    long topHeight = unreadHeight;
    List<Batch> result = new ArrayList<>(1);
    context
        .environment()
        .loop()
        .runBlocking(
            () -> result.add(readBatch(view, topHeight, stopHeight, firstCopiedHeight)),
            () -> {
              view.close();
              appendBatch(result.getFirst(), stopHeight);
            });
  }

  private void appendBatch(Batch batch, long stopHeight) {
    // After a batch without progress, the zone's next step repeats it.
    long nextStopHeight = batch.unreadHeight == unreadHeight ? unreadHeight : stopHeight;
    unreadHeight = batch.unreadHeight;
    if (batch.notes.isEmpty()) {
      startBatch(nextStopHeight);
    } else {
      LOG.info("Restored {} retained records of zone {}", batch.notes.size(), zone);
      batch.notes.forEach(store::appendNote);
      store.flushLog(() -> startBatch(nextStopHeight));
    }
  }

  /** Reads downward from {@code topHeight}, and excludes {@code stopHeight}. Blocks. */
  private Batch readBatch(IndexView view, long topHeight, long stopHeight, long firstCopiedHeight) {
    BlockReader blocks = context.reads().openReader(zone, view);
    RetentionPolicy policy = new RetentionPolicy(blocks, context, firstCopiedHeight);
    List<LogNote> notes = new ArrayList<>();
    long height = topHeight;
    for (;
        height > stopHeight
            && notes.size() < MAX_BATCH_NOTES
            && BlockBatches.hasCapacity((int) (topHeight - height), blocks.getReadBytes(), 0);
        height--) {
      try {
        notes.addAll(policy.listMissingNotes(height));
      } catch (BlockReader.CorruptBlockException | MalformedException | VerificationException e) {
        // BlockRestorer fetches an unreadable block, and its copy then holds the evidence.
      } catch (UncheckedIOException e) {
        break; // The archive is unavailable, or an index run awaits its rebuild.
      }
    }
    return new Batch(notes, height);
  }
}
