package io.nereid.watchtower.duty;

import com.github.luben.zstd.Zstd;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.ledger.ExitTotals;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.AtomicFile;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.FileIdentity;
import io.nereid.watchtower.history.read.ZoneArchive;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Each channel's latest totals in one local file, so that an attestation waits for neither the
 * history index nor the archive. The file is derived: a missing, old or damaged one is completed
 * from the blocks. Totals only rise, so rows merge in any order. Owned by the event loop.
 */
final class TotalsTable implements PayoutComparison.TotalsSource {
  private static final Logger LOG = LoggerFactory.getLogger(TotalsTable.class);

  private static final int COMPRESSION_LEVEL = -1;

  /** Counted before merging, so that a zone with few channels is flushed too. */
  private static final int MIN_FLUSH_BYTES = 1 << 20;

  /** A flush rewrites the file, so the new rows must be at least this part of its size. */
  private static final int FILE_BYTES_PER_NEW_BYTE = 2;

  /** The rows include every block up to {@code height}, and possibly later ones. */
  private record Content(long height, Bytes rows) {
    static final Content EMPTY = new Content(0, Bytes.EMPTY);
  }

  /** A {@link Content} whose rows are a Zstandard frame, since half of their bytes are zeros. */
  private record StoredContent(long height, int rowBytes, Bytes frame) {
    static final Codec<StoredContent> CODEC =
        Codec.of(StoredContent.class)
            .withVersion(2, Map.of(1, in -> compress(Codec.of(Content.class).read(in))));

    static StoredContent compress(Content content) {
      return new StoredContent(
          content.height,
          content.rows.size(),
          new Bytes(Zstd.compress(content.rows.array(), COMPRESSION_LEVEL)));
    }

    Content decompress() {
      return new Content(height, new Bytes(Zstd.decompress(frame.array(), rowBytes)));
    }
  }

  private final EventLoop loop;
  private final ZoneArchive archive;
  private final AtomicFile file;

  private final ConflictDetector conflicts;

  /**
   * Collects the sequences of the blocks from before this process's start, for {@code conflicts}.
   */
  private @Nullable SequenceTable earlierSequences;

  private NewRows newRows = new NewRows();
  private long fileHeight;
  private int fileBytes;
  private long flushedNanos;

  /** The file and {@code newRows} include every block up to this one. */
  private long coveredHeight;

  /**
   * They also include the blocks from this one to {@code lastFollowedHeight}, the actionable head.
   */
  private long firstFollowedHeight;

  private long lastFollowedHeight;
  private boolean busy = true;
  private final Deque<Runnable> waitingReads = new ArrayDeque<>();

  TotalsTable(DutyContext context, ConflictDetector conflicts) {
    this.conflicts = conflicts;
    this.loop = context.env().loop();
    this.archive = context.archive();
    this.file =
        new AtomicFile(
            context.env().disk().openDirectory("totals"),
            "zone-" + context.zone(),
            new FileIdentity(context.genesis().computeNetworkId(), "totals"));
    this.lastFollowedHeight = archive.getStatus().actionableHeight();
    this.firstFollowedHeight = lastFollowedHeight + 1;
    archive.addBlockListener(this::followBlock);
    this.flushedNanos = loop.nanoTime();
    List<Content> stored = new ArrayList<>();
    SequenceTable sequences = conflicts.createTable();
    loop.runBlocking(
        () -> {
          stored.add(readFile());
          TotalsRows.visitRows(
              stored.getFirst().rows.array(),
              row -> sequences.addSequence(row.owner(), row.sequence()));
        },
        () -> {
          earlierSequences = sequences;
          fileHeight = stored.getFirst().height;
          fileBytes = stored.getFirst().rows.array().length;
          coverBlocks(fileHeight);
          finishOperation();
        });
  }

  boolean canReadMissingBlocks() {
    return !busy && !isComplete();
  }

  /** Adds the next blocks that this process has not followed. */
  void readMissingBlocks(Consumer<Boolean> onFinished) {
    busy = true;
    long fromHeight = coveredHeight + 1;
    long toHeight = firstFollowedHeight - 1;
    archive.<List<ProvenBlock>>read(
        history -> history.readBlocks(fromHeight, toHeight),
        blocks -> {
          if (blocks != null) {
            blocks.forEach(block -> visitRows(block, this::addEarlierRow));
            coverBlocks(fromHeight + blocks.size() - 1);
          }
          finishOperation();
          onFinished.accept(blocks != null);
        });
  }

  @Override
  public boolean isComplete() {
    return coveredHeight >= lastFollowedHeight;
  }

  @Override
  public void readTotals(List<PublicKey> owners, Consumer<@Nullable List<ExitTotals>> callback) {
    if (busy) {
      waitingReads.add(() -> readTotals(owners, callback));
      return;
    }
    if (!isComplete()) {
      callback.accept(null);
      return;
    }
    busy = true;
    byte[] added = newRows.copyRows();
    long expectedHeight = fileHeight;
    long seed = loop.getRandom().nextLong();
    List<List<ExitTotals>> selected = new ArrayList<>();
    loop.runBlocking(
        () -> {
          Content stored = readFile();
          if (stored.height == expectedHeight) {
            byte[] rows = TotalsRows.mergeRows(stored.rows.array(), added, seed);
            selected.add(TotalsRows.selectRows(rows, owners));
          }
        },
        () -> {
          if (selected.isEmpty()) {
            // The flush finds the same damage, and starts the repair.
            flush(() -> callback.accept(null));
          } else {
            finishOperation();
            callback.accept(selected.getFirst());
          }
        });
  }

  private void finishOperation() {
    if (earlierSequences != null && isComplete()) {
      conflicts.completeTable(earlierSequences);
      earlierSequences = null;
    }
    busy = false;
    while (!busy && !waitingReads.isEmpty()) {
      waitingReads.removeFirst().run();
    }
  }

  private void followBlock(ProvenBlock block) {
    visitRows(block, this::addRow);
    lastFollowedHeight = block.getHeader().height();
    coverBlocks(coveredHeight);
  }

  private void coverBlocks(long height) {
    coveredHeight =
        height + 1 >= firstFollowedHeight ? Math.max(height, lastFollowedHeight) : height;
  }

  private static void visitRows(ProvenBlock block, Consumer<ExitTotals> visitor) {
    for (Entry entry : block.getBlock().entries()) {
      if (entry instanceof Entry.Debit debit) {
        Transfer terms = debit.transfer().terms();
        visitor.accept(createRow(terms.sender(), terms.sequence(), debit.opening().totals()));
      } else if (entry instanceof Entry.Credit credit) {
        visitor.accept(
            createRow(
                credit.transfer().terms().recipient(),
                credit.opening().stateSequence(),
                credit.opening().totals()));
      }
    }
  }

  private static ExitTotals createRow(Address channel, long sequence, Totals totals) {
    return new ExitTotals(channel.key(), sequence, totals.debitTotal(), totals.creditTotal());
  }

  private void addRow(ExitTotals row) {
    newRows.addRow(row);
  }

  private void addEarlierRow(ExitTotals row) {
    addRow(row);
    if (earlierSequences != null) {
      earlierSequences.addSequence(row.owner(), row.sequence());
    }
  }

  boolean isFlushDue() {
    return !busy
        && ((newRows.getAddedByteCount() >= MIN_FLUSH_BYTES
                && newRows.getByteCount() >= fileBytes / FILE_BYTES_PER_NEW_BYTE)
            || loop.nanoTime() - flushedNanos >= WatchtowerLimits.TOTALS_FLUSH_PERIOD.toNanos());
  }

  /** Merges the new rows into the file. No other operation may be in progress. */
  void flush(Runnable onFinished) {
    busy = true;
    flushedNanos = loop.nanoTime();
    byte[] added = newRows.copyRows();
    newRows = new NewRows();
    long expectedHeight = fileHeight;
    long height = coveredHeight;
    long seed = loop.getRandom().nextLong();
    List<Content> merged = new ArrayList<>();
    loop.runBlocking(
        () -> {
          Content stored = readFile();
          long validHeight =
              stored.height == expectedHeight ? height : Math.min(stored.height, height);
          merged.add(
              new Content(
                  validHeight, new Bytes(TotalsRows.mergeRows(stored.rows.array(), added, seed))));
          if (added.length > 0 || validHeight != stored.height) {
            file.write(StoredContent.CODEC.encode(StoredContent.compress(merged.getFirst())));
          }
        },
        () -> {
          fileHeight = merged.getFirst().height;
          fileBytes = merged.getFirst().rows.array().length;
          if (fileHeight < height) {
            coveredHeight = fileHeight;
            firstFollowedHeight = lastFollowedHeight + 1;
          }
          finishOperation();
          onFinished.run();
        });
  }

  private Content readFile() {
    try {
      return file.read()
          .map(StoredContent.CODEC::decode)
          .map(StoredContent::decompress)
          .orElse(Content.EMPTY);
    } catch (CorruptDataException e) {
      LOG.warn("Rebuilding the totals of zone {}: {}", archive.getZone(), e.getMessage());
      return Content.EMPTY;
    }
  }
}
