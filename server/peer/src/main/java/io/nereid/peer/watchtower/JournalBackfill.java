package io.nereid.peer.watchtower;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the zones' recent blocks from their watchtowers into a new {@link ReleaseJournal}, newest
 * first. The replica that this one replaces may have had the only journal with them. A restart
 * keeps what was copied. Owned by the event loop.
 */
public final class JournalBackfill {
  private static final Logger LOG = LoggerFactory.getLogger(JournalBackfill.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private static final Duration IDLE_INTERVAL = Duration.ofMillis(100);

  /** Limits the reads of the watchtowers. */
  private static final long MAX_BYTES_PER_SECOND = 20 << 20;

  /** The most that one answer holds. */
  private static final int RANGE_BLOCKS = 1_024;

  /** One zone's progress. It copies a range of heights in ascending order, then the one below. */
  private static final class ZoneCursor {
    final int zone;
    final WatchtowerClient watchtowers;

    /** Negative until the watchtowers have reported their heads. */
    long lastHeight = -1;

    long nextHeight;

    /** That of a block in the oldest copied range. */
    long time = Long.MAX_VALUE;

    long retryNanos;

    ZoneCursor(int zone, WatchtowerClient watchtowers, long nowNanos) {
      this.zone = zone;
      this.watchtowers = watchtowers;
      this.retryNanos = nowNanos;
    }

    long getFirstHeight() {
      return Math.max(1, lastHeight - RANGE_BLOCKS + 1);
    }

    void startRange(long height) {
      lastHeight = height;
      nextHeight = getFirstHeight();
    }
  }

  private final EventLoop loop;
  private final ReleaseJournal journal;
  private final String name;
  private final IntPredicate isServed;

  /** The blocks that earlier processes have copied. */
  private final JournalIndex copiedBlocks;

  private final Supplier<@Nullable LedgerHead> ledgerHead;
  private final List<ZoneCursor> cursors = new ArrayList<>();

  private JournalBackfill(
      EventLoop loop,
      ReleaseJournal journal,
      String name,
      IntPredicate isServed,
      JournalIndex copiedBlocks,
      Supplier<@Nullable LedgerHead> ledgerHead) {
    this.name = name;
    this.isServed = isServed;
    this.copiedBlocks = copiedBlocks;
    this.loop = loop;
    this.journal = journal;
    this.ledgerHead = ledgerHead;
  }

  /** Does nothing if an earlier process has finished the backfill {@code name}. */
  public static void start(
      EventLoop loop,
      ReleaseJournal journal,
      String name,
      Map<Integer, WatchtowerClient> clientsByZone,
      IntPredicate isServed,
      Supplier<@Nullable LedgerHead> ledgerHead) {
    if (journal.needsBackfill(name)) {
      journal.indexBackfill(
          copiedBlocks -> {
            JournalBackfill backfill =
                new JournalBackfill(loop, journal, name, isServed, copiedBlocks, ledgerHead);
            clientsByZone.forEach(
                (zone, client) ->
                    backfill.cursors.add(new ZoneCursor(zone, client, loop.nanoTime())));
            loop.schedule(RETRY_DELAY, backfill::copyNext);
          });
    }
  }

  private void copyNext() {
    LedgerHead head = ledgerHead.get();
    // A sealed zone's watchtowers may be gone, and an unregistered zone has no blocks.
    cursors.removeIf(
        it ->
            it.lastHeight == 0
                || !isServed.test(it.zone)
                || (head != null && (!head.hasZone(it.zone) || head.isSealed(it.zone))));
    if (cursors.isEmpty() || journal.isBackfillFull()) {
      journal.finishBackfill(name, () -> LOG.info("Copied the recent blocks into the journal"));
      return;
    }
    // The zones share the size limit as in a leader's journal, so all reach back equally far.
    cursors.stream()
        .filter(it -> loop.nanoTime() - it.retryNanos >= 0)
        .max(Comparator.comparingLong(it -> it.time))
        .ifPresentOrElse(this::queryNext, () -> loop.schedule(IDLE_INTERVAL, this::copyNext));
  }

  private void queryNext(ZoneCursor cursor) {
    if (cursor.lastHeight > 0) {
      cursor.nextHeight = copiedBlocks.findMissingHeight(cursor.zone, cursor.nextHeight);
      if (cursor.nextHeight > cursor.lastHeight) {
        cursor.startRange(cursor.getFirstHeight() - 1);
        loop.execute(this::copyNext);
      } else {
        long startNanos = loop.nanoTime();
        cursor.watchtowers.queryEncodedBlocks(
            cursor.zone, cursor.nextHeight, blocks -> receiveBlocks(cursor, blocks, startNanos));
      }
      return;
    }
    cursor.watchtowers.queryRecoveredHeads(
        cursor.zone,
        0,
        heads -> {
          if (heads == null) {
            retryLater(cursor);
          } else {
            cursor.startRange(heads.stream().mapToLong(BlockId::height).max().orElseThrow());
            copyNext();
          }
        });
  }

  private void receiveBlocks(ZoneCursor cursor, @Nullable List<Bytes> blocks, long startNanos) {
    if (blocks == null || blocks.isEmpty()) {
      retryLater(cursor);
      return;
    }
    long lastHeight =
        Math.min(cursor.lastHeight, copiedBlocks.findEndOfGap(cursor.zone, cursor.nextHeight));
    List<byte[]> payloads =
        blocks.stream().limit(lastHeight - cursor.nextHeight + 1).map(Bytes::array).toList();
    BlockHeader first = Objects.requireNonNull(JournalIndex.decodeHeader(payloads.getFirst()));
    cursor.nextHeight += payloads.size();
    if (cursor.nextHeight > cursor.lastHeight) {
      cursor.time = first.time();
      cursor.startRange(cursor.getFirstHeight() - 1);
    }
    long readBytes = blocks.stream().mapToLong(Bytes::size).sum();
    long endNanos =
        startNanos + Duration.ofSeconds(readBytes).dividedBy(MAX_BYTES_PER_SECOND).toNanos();
    journal.appendBackfill(
        payloads,
        () ->
            loop.schedule(
                Duration.ofNanos(Math.max(0, endNanos - loop.nanoTime())), this::copyNext));
  }

  private void retryLater(ZoneCursor cursor) {
    cursor.retryNanos = loop.nanoTime() + RETRY_DELAY.toNanos();
    loop.schedule(IDLE_INTERVAL, this::copyNext);
  }
}
