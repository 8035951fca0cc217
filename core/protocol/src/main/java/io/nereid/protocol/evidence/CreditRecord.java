package io.nereid.protocol.evidence;

import io.nereid.protocol.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/** One element of a channel's credit chain. {@code debit} is present exactly for a payment. */
public record CreditRecord(CreditEvidence credit, Source source, @Nullable DebitEvidence debit) {
  /** Where the money came from. Append-only: the binary encoding uses the ordinal. */
  public enum Source {
    PAYMENT,
    DEPOSIT,
    RECLAIM
  }

  public CreditRecord {
    if ((source == Source.PAYMENT) != (debit != null)) {
      throw new MalformedException(
          "source is " + source + " but debit is " + (debit == null ? "absent" : "present"));
    }
  }

  public long getCreditSequence() {
    return credit.state().opening().creditSequence();
  }

  public @Nullable Receipt toReceipt() {
    return debit == null
        ? null
        : new Receipt(
            debit, new Countersignature(credit.state().computeHash(), credit.inclusion()));
  }
}
