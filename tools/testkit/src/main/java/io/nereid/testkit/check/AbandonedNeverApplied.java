package io.nereid.testkit.check;

import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.testkit.check.TransferTable.Flag;

/**
 * P4: a transfer that was refused, lost a conflict, expired or extends such a one is not signed.
 */
final class AbandonedNeverApplied extends Invariant {
  AbandonedNeverApplied(History history) {
    super("P4", history);
  }

  @Override
  void onTransferChanged(Hash id) {
    require(
        !history.transfers.hasFlag(id, Flag.ABANDONED)
            || !history.transfers.hasFlag(id, Flag.DEBITED),
        "transfer %s is both abandoned and debited",
        id);
  }

  @Override
  void onDebit(DebitEvidence debit) {
    long time = debit.inclusion().header().time();
    require(
        time <= debit.terms().expiresAt(),
        "transfer %s was signed at %d, after its expires_at %d",
        debit.transfer().id(),
        time,
        debit.terms().expiresAt());
  }
}
