package io.nereid.protocol.evidence;

import io.nereid.protocol.channel.Split;
import io.nereid.protocol.core.VerificationException;

/**
 * Proof that the payer's zone has debited every part of {@code split}, which it does for all or
 * none, and that the part of {@code receipt} is final. Any member's receipt will do.
 */
public record SplitReceipt(Split split, Receipt receipt) {
  /** Checks everything but the receipt's signatures, or throws {@link VerificationException}. */
  public void requireConsistent() {
    VerificationException.require(
        split.hasMember(receipt.terms()),
        "transfer %s is not a part of the split %s",
        receipt.debit().transfer().id(),
        split.computeHash());
  }
}
