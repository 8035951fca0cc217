package io.nereid.testkit.check;

import io.nereid.protocol.core.Hash;
import io.nereid.testkit.check.TransferTable.Flag;

/** P4: a submission that got an error with {@code outcome_known} is never signed. */
final class KnownErrorHasNoEffect extends Invariant {
  KnownErrorHasNoEffect(History history) {
    super("P4", history);
  }

  @Override
  void onTransferChanged(Hash id) {
    require(
        !history.transfers.hasFlag(id, Flag.REJECTED)
            || !history.transfers.hasFlag(id, Flag.DEBITED),
        "transfer %s was debited, although an error said that it has no effect",
        id);
  }
}
