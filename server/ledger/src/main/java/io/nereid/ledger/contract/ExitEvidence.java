package io.nereid.ledger.contract;

import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.evidence.DebitEvidence;
import org.jspecify.annotations.Nullable;

/**
 * What some evidence proves about a channel. Every component only rises along the channel's chains.
 *
 * @param openedSequence the state whose debit total is {@code debitTotal}
 * @param unopened a later state, whose debit total is unknown
 */
public record ExitEvidence(
    Int128 debitTotal, Int128 creditTotal, long openedSequence, @Nullable DebitEvidence unopened) {
  static final ExitEvidence NONE = new ExitEvidence(Int128.ZERO, Int128.ZERO, 0, null);

  static ExitEvidence of(Totals totals, long openedSequence) {
    return new ExitEvidence(totals.debitTotal(), totals.creditTotal(), openedSequence, null);
  }

  long getProvenSequence() {
    return unopened == null ? openedSequence : unopened.terms().sequence();
  }

  boolean isHeld() {
    return unopened != null;
  }

  ExitEvidence merge(ExitEvidence other) {
    long opened = Math.max(openedSequence, other.openedSequence);
    ExitEvidence latest = other.getProvenSequence() > getProvenSequence() ? other : this;
    return new ExitEvidence(
        debitTotal.max(other.debitTotal),
        creditTotal.max(other.creditTotal),
        opened,
        latest.getProvenSequence() > opened ? latest.unopened : null);
  }
}
