package io.nereid.client.merchant;

import io.nereid.client.wallet.Payment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A payment of a payout file, and the line on which it ends.
 *
 * @param batchName the name that gave the reference, which the recipient's other such rows may then
 *     exchange with this one; null if the row has its own
 * @param earlierSpellings the other references that earlier releases read from the row
 */
public record PayoutRow(
    long line, Payment payment, @Nullable String batchName, List<String> earlierSpellings) {
  public PayoutRow(long line, Payment payment) {
    this(line, payment, null, List.of());
  }

  PayoutRow withReference(String reference) {
    return new PayoutRow(
        line,
        new Payment(payment.recipient(), payment.amount(), reference),
        batchName,
        earlierSpellings);
  }
}
