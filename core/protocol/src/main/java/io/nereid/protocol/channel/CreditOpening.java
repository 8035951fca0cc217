package io.nereid.protocol.channel;

import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;

/**
 * The part of a credit state that its source does not determine.
 *
 * @param stateSequence the head of the state chain, whose debit total is in {@code totals}
 */
public record CreditOpening(
    long creditSequence, Hash priorCreditHash, long stateSequence, Totals totals, Hash salt) {
  public CreditOpening {
    Ranges.requirePositive("credit_sequence", creditSequence);
    Ranges.requireNonNegative("state_sequence", stateSequence);
  }
}
