package io.nereid.watchtower.duty;

import io.nereid.protocol.api.CursorView;
import io.nereid.protocol.ledger.Claim;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * From the seal of either zone, files a link's transfers that the other zone's books do not cover,
 * so that the ledger nets and delivers them even if that zone's watchtowers are lost.
 */
final class PaymentDuty {
  private static final int BATCH_SIZE = Claim.Payments.MAX_PAYMENTS;

  /** The transfers after {@code index * BATCH_SIZE}. Every watchtower cuts the same batches. */
  private record Batch(LinkSide side, long index) {}

  private final DutyContext context;
  private final ClaimSubmitter<Batch> queue;
  private @Nullable CursorView cursors;

  PaymentDuty(DutyContext context) {
    this.context = context;
    this.queue =
        new ClaimSubmitter<>(
            context, "payments", context.schedule().getRetryPeriod(), this::buildClaims);
  }

  void updateCursors(CursorView newCursors) {
    cursors = newCursors;
    for (LinkSide side : LinkSide.listAll(newCursors.links().size())) {
      long settledCount = side.countSettled(newCursors);
      long transferCount = side.countTransfers(context);
      if (settledCount < transferCount
          && (context.getAccount().isSealed() || context.getLedgerHead().isSealed(side.peer()))) {
        long first = settledCount / BATCH_SIZE;
        long end =
            Math.min(
                Math.ceilDiv(transferCount, BATCH_SIZE),
                first + WatchtowerLimits.MAX_QUEUED_PAYMENT_BATCHES);
        for (long index = first; index < end; index++) {
          queue.addOnce(new Batch(side, index), context.schedule().getDelay(index));
        }
      }
    }
  }

  private void buildClaims(List<Batch> batches, Consumer<@Nullable Claims<Batch>> callback) {
    CursorView known = Objects.requireNonNull(cursors);
    context.readClaims(
        batches.stream()
            .filter(batch -> batch.side.countSettled(known) < batch.side.countTransfers(context))
            .toList(),
        (history, batch) -> {
          long priorCount = Math.max(batch.index * BATCH_SIZE, batch.side.countSettled(known));
          long limit = (batch.index + 1) * BATCH_SIZE - priorCount;
          return limit <= 0 ? null : batch.side.readPayments(history, priorCount + 1, (int) limit);
        },
        callback);
  }
}
