package io.nereid.watchtower.duty;

import io.nereid.protocol.audit.ExitAttestation;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.ledger.ExitTotals;
import io.nereid.runtime.EventLoop;
import io.nereid.watchtower.history.read.ArchiveStatus;
import io.nereid.watchtower.history.read.ZoneArchive;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compares each exit payout of a zone with the channel's true title, for the audit. */
final class PayoutComparison {
  private static final int MAX_HISTORY_BATCH = 256;

  /** A read of the table scans all its rows, which costs more than a few lookups in the history. */
  private static final int MIN_TABLE_BATCH = 16;

  private static final int MAX_TABLE_BATCH = 65_536;

  /** Every channel's totals at the actionable head. */
  interface TotalsSource {
    boolean isComplete();

    /** Passes the totals of {@code owners}, or null if the source is incomplete. */
    void readTotals(List<PublicKey> owners, Consumer<@Nullable List<ExitTotals>> callback);
  }

  /** The ledger's totals of a channel, and the result of their last comparison. */
  private static final class Payout {
    Int128 paidTotal = Int128.ZERO;
    Int128 depositTotal = Int128.ZERO;
    Int128 comparedTotal = Int128.ZERO;
    Int128 overpaidTotal = Int128.ZERO;
    boolean queued;
  }

  /** A comparison that was requested after the ledger block {@code priorHeight}. */
  private record Task(Address channel, Payout payout, long priorHeight) {}

  /** A task in the batch, with the ledger's totals at the start of the batch. */
  private record Comparison(Task task, Int128 paidTotal, Int128 depositTotal) {
    Int128 computeOverpayment(Totals stored) {
      Int128 title = depositTotal.add(stored.creditTotal()).subtract(stored.debitTotal());
      return paidTotal.subtract(title).max(Int128.ZERO);
    }
  }

  private final EventLoop loop;
  private final ZoneArchive archive;
  private final TotalsSource table;
  private final BooleanSupplier isInFallback;
  private final Map<Address, Payout> payouts = new HashMap<>();
  private final Deque<Task> queue = new ArrayDeque<>();
  private List<Comparison> batch = List.of();
  private long ledgerHeight;
  private Int128 comparedTotal = Int128.ZERO;
  private Int128 overpaidTotal = Int128.ZERO;

  PayoutComparison(
      EventLoop loop, ZoneArchive archive, TotalsSource table, BooleanSupplier isInFallback) {
    this.table = table;
    this.isInFallback = isInFallback;
    this.loop = loop;
    this.archive = archive;
  }

  void addPayout(Address channel, Int128 paidTotal, Int128 depositTotal) {
    if (paidTotal.signum() > 0) {
      Payout payout = payouts.computeIfAbsent(channel, _ -> new Payout());
      payout.paidTotal = payout.paidTotal.max(paidTotal);
      payout.depositTotal = payout.depositTotal.max(depositTotal);
      repeatComparison(channel);
    }
  }

  /** Compares {@code channel} again, if it was paid, because its title has changed here. */
  void repeatComparison(Address channel) {
    Payout payout = payouts.get(channel);
    if (payout != null && !payout.queued) {
      payout.queued = true;
      queue.add(new Task(channel, payout, ledgerHeight));
    }
  }

  void finishLedgerBlock(long height) {
    ledgerHeight = height;
    startBatch();
  }

  @Nullable ExitAttestation findAttestation(long epoch) {
    Task oldest = batch.isEmpty() ? queue.peekFirst() : batch.getFirst().task;
    long comparedHeight = oldest == null ? ledgerHeight : oldest.priorHeight;
    return comparedHeight < epoch ? null : new ExitAttestation(comparedTotal, overpaidTotal);
  }

  private void startBatch() {
    if (!batch.isEmpty() || queue.isEmpty() || archive.getStatus().awaitingBackfill()) {
      return;
    }
    batch = new ArrayList<>();
    int maxSize = table.isComplete() ? MAX_TABLE_BATCH : MAX_HISTORY_BATCH;
    while (batch.size() < maxSize && !queue.isEmpty()) {
      Task task = queue.removeFirst();
      task.payout.queued = false;
      batch.add(new Comparison(task, task.payout.paidTotal, task.payout.depositTotal));
    }
    // An earlier status may lack the block of a credit that justifies one of these payouts.
    archive.awaitUpdate(this::readBatchAfterBackfill);
  }

  private void readBatchAfterBackfill() {
    ArchiveStatus status = archive.getStatus();
    if (status.awaitingBackfill()) {
      loop.schedule(WatchtowerLimits.PAYOUT_RETRY_DELAY, this::readBatchAfterBackfill);
    } else {
      readBatch(status.stored().height(), status.booksHeight());
    }
  }

  /**
   * Two watchtowers have synced the credit that justifies a payout, but one of them may not know of
   * its release yet, and reads omit it until then. An overpayment therefore counts only once the
   * blocks up to {@code syncedHeight}, the acceptor's height after the batch began, are actionable
   * or cut, and so are those up to {@code booksHeight}, which may have been on one other watchtower
   * only.
   */
  private void readBatch(long syncedHeight, long booksHeight) {
    while (!table.isComplete() && batch.size() > MAX_HISTORY_BATCH) {
      Task task = batch.removeLast().task;
      task.payout.queued = true;
      queue.addFirst(task);
    }
    List<Address> channels = batch.stream().map(comparison -> comparison.task.channel).toList();
    ArchiveStatus status = archive.getStatus();
    // Books that nobody has backed with blocks by the fallback may be a stolen key's.
    boolean awaitsBooks = !isInFallback.getAsBoolean() || status.outdated();
    boolean omitsBlocks =
        status.actionableHeight()
            < Math.max(
                awaitsBooks ? booksHeight : 0, Math.min(syncedHeight, status.stored().height()));
    readTotals(
        channels,
        totals -> {
          if (totals == null || (omitsBlocks && hasOverpayment(totals))) {
            loop.schedule(
                WatchtowerLimits.PAYOUT_RETRY_DELAY, () -> readBatch(syncedHeight, booksHeight));
            return;
          }
          for (int i = 0; i < totals.size(); i++) {
            recordResult(batch.get(i), totals.get(i));
          }
          batch = List.of();
          // Otherwise the next ledger block starts it, so a stream of credits costs one scan a
          // block.
          if (!table.isComplete() || totals.size() < MIN_TABLE_BATCH) {
            startBatch();
          }
        });
  }

  private void readTotals(List<Address> channels, Consumer<@Nullable List<Totals>> callback) {
    if (channels.size() < MIN_TABLE_BATCH || !table.isComplete()) {
      archive.read(history -> channels.stream().map(history::readTotals).toList(), callback);
      return;
    }
    table.readTotals(
        channels.stream().map(Address::key).toList(),
        rows ->
            callback.accept(
                rows == null
                    ? null
                    : rows.stream()
                        .map(row -> new Totals(row.debitTotal(), row.creditTotal(), Int128.ZERO))
                        .toList()));
  }

  private boolean hasOverpayment(List<Totals> totals) {
    return IntStream.range(0, totals.size())
        .anyMatch(i -> batch.get(i).computeOverpayment(totals.get(i)).signum() > 0);
  }

  private void recordResult(Comparison comparison, Totals stored) {
    Payout payout = comparison.task.payout;
    Int128 overpaid = comparison.computeOverpayment(stored);
    comparedTotal = comparedTotal.add(comparison.paidTotal).subtract(payout.comparedTotal);
    overpaidTotal = overpaidTotal.add(overpaid).subtract(payout.overpaidTotal);
    payout.comparedTotal = comparison.paidTotal;
    payout.overpaidTotal = overpaid;
  }
}
