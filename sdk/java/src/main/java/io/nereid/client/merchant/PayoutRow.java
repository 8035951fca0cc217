package io.nereid.client.merchant;

import io.nereid.client.wallet.Payment;

/**
 * A payment of a payout file, and the line on which it ends.
 *
 * @param hasBatchReference true if the batch name gave the reference, which the recipient's other
 *     such rows may then exchange with this one
 */
public record PayoutRow(long line, Payment payment, boolean hasBatchReference) {
  public PayoutRow(long line, Payment payment) {
    this(line, payment, false);
  }
}
