package io.nereid.zone.leader;

import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.StateRecord;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The newest terminal outcomes of released debits, so that their resubmissions and reads need no
 * watchtower. A miss decides nothing. Owned by the event loop.
 */
final class RecentOutcomes {
  static final int MAX_SIZE = 16_384;

  private static final Codec<Outcome> CODEC = Codec.of(Outcome.class);

  /** Encoded, because the collector would copy each of an outcome's objects several times. */
  private final SequencedMap<Hash, byte[]> byTransferId = new LinkedHashMap<>();

  /** Records a final or withdrawal outcome, and ignores any other. */
  void recordOutcome(Outcome outcome) {
    DebitEvidence debit = findDebit(outcome);
    if (debit != null) {
      byTransferId.put(debit.transfer().id(), CODEC.encode(outcome));
      if (byTransferId.size() > MAX_SIZE) {
        byTransferId.pollFirstEntry();
      }
    }
  }

  /** Finds only a copy with the signature that was verified, so the caller need not verify it. */
  @Nullable Outcome findOutcome(SignedTransfer transfer) {
    byte[] encoded = byTransferId.get(transfer.id());
    Outcome outcome = encoded == null ? null : CODEC.decode(encoded);
    DebitEvidence debit = findDebit(outcome);
    return debit != null && debit.transfer().equals(transfer) ? outcome : null;
  }

  /** Returns {@code record} with its receipt, if it is pending and known to be final. */
  StateRecord completeRecord(StateRecord record) {
    return record.status() == StateRecord.Status.PENDING
            && findOutcome(record.state().debit().transfer())
                instanceof Outcome.Final(Receipt receipt)
        ? StateRecord.ofFinal(record.state(), receipt.credit())
        : record;
  }

  void clear() {
    byTransferId.clear();
  }

  private static @Nullable DebitEvidence findDebit(@Nullable Outcome outcome) {
    return switch (outcome) {
      case Outcome.Final(Receipt receipt) -> receipt.debit();

      case Outcome.Withdrawal(DebitEvidence debit) -> debit;
      case null, default -> null;
    };
  }
}
