package io.nereid.client.wallet;

import io.nereid.protocol.api.Submission;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.StateRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A signed transfer that is not in the confirmed chain yet, or that is pending and has callers. */
final class TrackedTransfer {
  final Submission submission;
  final List<PaymentCall> calls = new ArrayList<>();

  /** The state, once the zone has signed it. */
  @Nullable StateRecord record;

  /** Why the zone never signs it. It takes effect once the earlier transfers are confirmed. */
  @Nullable AbandonReason abandonReason;

  TrackedTransfer(Submission submission) {
    this.submission = submission;
  }

  Transfer terms() {
    return submission.terms();
  }

  long getSequence() {
    return terms().sequence();
  }

  Payment.Key getKey() {
    return new Payment.Key(terms().recipient(), terms().reference());
  }

  boolean hasId(Hash transferId) {
    return submission.transfer().id().equals(transferId);
  }

  /** Returns true if no later outcome can change the record. */
  boolean isSettled() {
    return record != null && record.status() != StateRecord.Status.PENDING;
  }
}
