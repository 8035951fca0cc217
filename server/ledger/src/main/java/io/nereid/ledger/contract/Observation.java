package io.nereid.ledger.contract;

import io.nereid.protocol.channel.Totals;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.evidence.Inclusion;
import io.nereid.protocol.ledger.ExitTotals;

/**
 * A channel's totals at one entry of its zone's chain.
 *
 * @param fixesDebits true if every balance must subtract {@code debitTotal}: for a state, for the
 *     owner's own exit and for an approval. Any other credit state has only a zone key's signature
 * @param sequence the state whose debit total is {@code debitTotal}
 */
public record Observation(
    Provenance provenance,
    int entryIndex,
    boolean fixesDebits,
    long sequence,
    Int128 debitTotal,
    Int128 creditTotal) {
  /** A channel before its first entry. */
  static final Observation INITIAL =
      new Observation(new Provenance(0, 0, 0), 0, true, 0, Int128.ZERO, Int128.ZERO);

  static Observation of(Inclusion inclusion, boolean fixesDebits, long sequence, Totals totals) {
    return new Observation(
        Provenance.of(inclusion.header()),
        inclusion.index(),
        fixesDebits,
        sequence,
        totals.debitTotal(),
        totals.creditTotal());
  }

  /** Returns the observation of {@code totals} at the end of {@code block}. */
  static Observation ofApproval(Provenance block, ExitTotals totals) {
    return new Observation(
        block,
        Integer.MAX_VALUE,
        true,
        totals.sequence(),
        totals.debitTotal(),
        totals.creditTotal());
  }

  Int128 getPosition() {
    return provenance.toPosition(entryIndex);
  }

  boolean isApproval() {
    return entryIndex == Integer.MAX_VALUE;
  }

  Observation withoutFixedDebits() {
    return new Observation(provenance, entryIndex, false, sequence, debitTotal, creditTotal);
  }

  Int128 getFixedDebitTotal() {
    return fixesDebits ? debitTotal : Int128.ZERO;
  }
}
