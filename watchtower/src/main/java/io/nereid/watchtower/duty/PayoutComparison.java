package io.nereid.watchtower.duty;

import io.nereid.protocol.audit.ExitAttestation;
import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Int128;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Compares each exit payout of a zone with the channel's true title, for the audit. */
final class PayoutComparison {
  private static final int BATCH_SIZE = 256;
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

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

  private final DutyContext context;
  private final Map<Address, Payout> payouts = new HashMap<>();
  private final Deque<Task> queue = new ArrayDeque<>();
  private List<Task> batch = List.of();
  private long ledgerHeight;
  private Int128 comparedTotal = Int128.ZERO;
  private Int128 overpaidTotal = Int128.ZERO;

  PayoutComparison(DutyContext context) {
    this.context = context;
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
    Task oldest = batch.isEmpty() ? queue.peekFirst() : batch.getFirst();
    long comparedHeight = oldest == null ? ledgerHeight : oldest.priorHeight;
    return comparedHeight < epoch ? null : new ExitAttestation(comparedTotal, overpaidTotal);
  }

  private void startBatch() {
    if (!batch.isEmpty() || queue.isEmpty() || context.archive().getStatus().awaitingBackfill()) {
      return;
    }
    batch = new ArrayList<>();
    while (batch.size() < BATCH_SIZE && !queue.isEmpty()) {
      batch.add(queue.removeFirst());
      batch.getLast().payout.queued = false;
    }
    readBatch();
  }

  private void readBatch() {
    List<Address> channels = batch.stream().map(Task::channel).toList();
    context
        .archive()
        .<List<Totals>>read(
            history -> channels.stream().map(history::readTotals).toList(),
            totals -> {
              if (totals == null) {
                context.env().loop().schedule(RETRY_DELAY, this::readBatch);
                return;
              }
              for (int i = 0; i < totals.size(); i++) {
                compareTitle(batch.get(i).payout, totals.get(i));
              }
              batch = List.of();
              startBatch();
            });
  }

  private void compareTitle(Payout payout, Totals stored) {
    Int128 title = payout.depositTotal.add(stored.creditTotal()).subtract(stored.debitTotal());
    Int128 overpaid = payout.paidTotal.subtract(title).max(Int128.ZERO);
    comparedTotal = comparedTotal.add(payout.paidTotal).subtract(payout.comparedTotal);
    overpaidTotal = overpaidTotal.add(overpaid).subtract(payout.overpaidTotal);
    payout.comparedTotal = payout.paidTotal;
    payout.overpaidTotal = overpaid;
  }
}
