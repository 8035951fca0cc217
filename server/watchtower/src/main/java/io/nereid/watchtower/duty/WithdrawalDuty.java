package io.nereid.watchtower.duty;

import io.nereid.protocol.api.CursorView;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.ledger.Claim;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Files one claim for each of the zone's withdrawals. */
final class WithdrawalDuty {
  private final DutyContext context;
  private final ClaimSubmitter<Long> queue;
  private final Set<Long> acceptedAboveNext = new HashSet<>();

  /** The lowest withdrawal that the ledger has not accepted; 0 until the first cursors arrive. */
  private long nextSequence;

  private long enqueuedSequence;

  WithdrawalDuty(DutyContext context) {
    this.context = context;
    this.queue =
        new ClaimSubmitter<>(
            context, "withdrawal", context.schedule().getRetryPeriod(), this::buildClaims);
  }

  void updateCursors(CursorView cursors) {
    nextSequence = Math.max(nextSequence, cursors.nextWithdrawalSequence());
    acceptedAboveNext.removeIf(sequence -> sequence < nextSequence);
    enqueueClaims();
  }

  void markAccepted(long sequence) {
    queue.confirm(sequence);
    if (nextSequence > 0 && !isAccepted(sequence)) {
      acceptedAboveNext.add(sequence);
      enqueueClaims();
    }
  }

  /** Queues the withdrawals that the archive holds and that were not queued before. */
  void enqueueClaims() {
    if (nextSequence == 0) {
      return;
    }
    while (acceptedAboveNext.remove(nextSequence)) {
      nextSequence++;
    }
    long last =
        Math.min(
            context.getLink(Address.LEDGER_ZONE).sentCount(),
            nextSequence + WatchtowerLimits.WITHDRAWAL_WINDOW_SIZE);
    for (long sequence = Math.max(nextSequence, enqueuedSequence + 1);
        sequence <= last;
        sequence++) {
      queue.add(sequence, context.schedule().getDelay(sequence));
      enqueuedSequence = sequence;
    }
  }

  private void buildClaims(List<Long> sequences, Consumer<@Nullable Claims<Long>> callback) {
    context.readClaims(
        sequences.stream().filter(sequence -> !isAccepted(sequence)).toList(),
        (history, sequence) ->
            new Claim.Withdrawal(history.readDebits(Address.LEDGER_ZONE, sequence, 1).getFirst()),
        callback);
  }

  private boolean isAccepted(long sequence) {
    return sequence < nextSequence || acceptedAboveNext.contains(sequence);
  }
}
