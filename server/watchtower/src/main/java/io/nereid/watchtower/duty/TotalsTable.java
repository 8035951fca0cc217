package io.nereid.watchtower.duty;

import io.nereid.protocol.block.Entry;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.ledger.ExitTotals;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.AtomicFile;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.FileIdentity;
import io.nereid.watchtower.store.ZoneArchive;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Each channel's latest totals in one local file, so that an attestation waits for neither the
 * history index nor the archive. The file is derived: a missing, old or damaged one is completed
 * from the blocks. Totals only rise, so rows merge in any order. Owned by the event loop.
 */
final class TotalsTable {
  private static final Logger LOG = LoggerFactory.getLogger(TotalsTable.class);

  private static final int MIN_FLUSH_BYTES = 1 << 20;

  /** A flush rewrites the file, so the new rows must be at least this part of its size. */
  private static final int FILE_BYTES_PER_NEW_BYTE = 3;

  /** Bounds the age of the blocks that a restart reads for an idle zone, which keeps them local. */
  private static final Duration FLUSH_PERIOD = Duration.ofMinutes(10);

  /** The rows include every block up to {@code height}, and possibly later ones. */
  private record Content(long height, Bytes rows) {
    static final Content EMPTY = new Content(0, Bytes.EMPTY);
    static final Codec<Content> CODEC = Codec.of(Content.class).withVersion(1);
  }

  private final EventLoop loop;
  private final ZoneArchive archive;
  private final AtomicFile file;

  private Encoder newRows = new Encoder();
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

  TotalsTable(DutyContext context) {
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
    loop.runBlocking(
        () -> stored.add(readFile()),
        () -> {
          busy = false;
          fileHeight = stored.getFirst().height;
          fileBytes = stored.getFirst().rows.array().length;
          coverBlocks(fileHeight);
        });
  }

  boolean canReadMissingBlocks() {
    return !busy && coveredHeight < lastFollowedHeight;
  }

  /** Adds the next blocks that this process has not followed. */
  void readMissingBlocks(Consumer<Boolean> onFinished) {
    busy = true;
    long fromHeight = coveredHeight + 1;
    long toHeight = firstFollowedHeight - 1;
    archive.<List<ProvenBlock>>read(
        history -> history.readBlocks(fromHeight, toHeight),
        blocks -> {
          busy = false;
          if (blocks != null) {
            blocks.forEach(this::addRows);
            coverBlocks(fromHeight + blocks.size() - 1);
          }
          onFinished.accept(blocks != null);
        });
  }

  /**
   * Passes the totals of {@code owners} at the head, or null if the table is incomplete or busy.
   */
  void readTotals(List<PublicKey> owners, Consumer<@Nullable List<ExitTotals>> callback) {
    if (busy || coveredHeight < lastFollowedHeight) {
      callback.accept(null);
      return;
    }
    flush(
        rows -> {
          if (rows == null) {
            callback.accept(null);
          } else {
            loop.compute(() -> TotalsRows.selectRows(rows.array(), owners), callback);
          }
        });
  }

  private void followBlock(ProvenBlock block) {
    addRows(block);
    lastFollowedHeight = block.getHeader().height();
    coverBlocks(coveredHeight);
  }

  private void coverBlocks(long height) {
    coveredHeight =
        height + 1 >= firstFollowedHeight ? Math.max(height, lastFollowedHeight) : height;
  }

  private void addRows(ProvenBlock block) {
    for (Entry entry : block.getBlock().entries()) {
      if (entry instanceof Entry.Debit debit) {
        Transfer terms = debit.transfer().terms();
        addRow(terms.sender(), terms.sequence(), debit.opening().totals());
      } else if (entry instanceof Entry.Credit credit) {
        addRow(
            credit.transfer().terms().recipient(),
            credit.opening().stateSequence(),
            credit.opening().totals());
      }
    }
  }

  private void addRow(Address channel, long sequence, Totals totals) {
    TotalsRows.CODEC.write(
        newRows,
        new ExitTotals(channel.key(), sequence, totals.debitTotal(), totals.creditTotal()));
  }

  boolean isFlushDue() {
    return !busy
        && (newRows.size() >= Math.max(MIN_FLUSH_BYTES, fileBytes / FILE_BYTES_PER_NEW_BYTE)
            || loop.nanoTime() - flushedNanos >= FLUSH_PERIOD.toNanos());
  }

  /**
   * Merges the new rows into the file, and passes all rows to {@code callback}, or null if it was
   * damaged.
   */
  void flush(Consumer<@Nullable Bytes> callback) {
    if (busy) {
      return;
    }
    busy = true;
    flushedNanos = loop.nanoTime();
    byte[] added = Arrays.copyOf(newRows.getBuffer(), newRows.size());
    newRows = new Encoder();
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
            file.write(Content.CODEC.encode(merged.getFirst()));
          }
        },
        () -> {
          busy = false;
          fileHeight = merged.getFirst().height;
          fileBytes = merged.getFirst().rows.array().length;
          if (fileHeight < height) {
            coveredHeight = fileHeight;
            firstFollowedHeight = lastFollowedHeight + 1;
          }
          callback.accept(fileHeight < height ? null : merged.getFirst().rows);
        });
  }

  private Content readFile() {
    try {
      return file.read().map(Content.CODEC::decode).orElse(Content.EMPTY);
    } catch (CorruptDataException e) {
      LOG.warn("Rebuilding the totals of zone {}: {}", archive.getZone(), e.getMessage());
      return Content.EMPTY;
    }
  }
}
