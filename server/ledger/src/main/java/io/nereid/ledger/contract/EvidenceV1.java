package io.nereid.ledger.contract;

import io.nereid.protocol.core.Int128;
import io.nereid.protocol.evidence.DebitEvidence;
import org.jspecify.annotations.Nullable;

/**
 * What version 1 of the rules kept of a channel's evidence: the maximum of each component. The
 * layout is frozen, since logs hold it.
 *
 * @param openedSequence the state whose debit total is {@code debitTotal}
 * @param unopened a later state, whose debit total is unknown. It withheld the payout
 */
public record EvidenceV1(
    Int128 debitTotal, Int128 creditTotal, long openedSequence, @Nullable DebitEvidence unopened) {
  static final EvidenceV1 NONE = new EvidenceV1(Int128.ZERO, Int128.ZERO, 0, null);

  long getProvenSequence() {
    return unopened == null ? openedSequence : unopened.terms().sequence();
  }

  EvidenceV1 merge(EvidenceV1 other) {
    long opened = Math.max(openedSequence, other.openedSequence);
    EvidenceV1 latest = other.getProvenSequence() > getProvenSequence() ? other : this;
    return new EvidenceV1(
        debitTotal.max(other.debitTotal),
        creditTotal.max(other.creditTotal),
        opened,
        latest.getProvenSequence() > opened ? latest.unopened : null);
  }

  /** The block is unknown, so it is placed after every receipt and under the oldest key. */
  Observation toObservation(int zone) {
    return new Observation(
        new Provenance(zone, 0, Long.MAX_VALUE), 0, true, openedSequence, debitTotal, creditTotal);
  }
}
