package io.nereid.protocol.block;

import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.Ranges;

/** What a zone has signed as sent to one peer and as received from it. */
public record LinkTotals(
    long sentCount, Int128 sentAmount, long receivedCount, Int128 receivedAmount) {
  public static final LinkTotals ZERO = new LinkTotals(0, Int128.ZERO, 0, Int128.ZERO);

  public LinkTotals {
    Ranges.requireNonNegative("sent_count or received_count", sentCount | receivedCount);
    sentAmount.requireTotal("sent_amount");
    receivedAmount.requireTotal("received_amount");
  }

  public LinkTotals addSent(long amount) {
    return new LinkTotals(sentCount + 1, sentAmount.add(amount), receivedCount, receivedAmount);
  }

  public LinkTotals addReceived(long amount) {
    return new LinkTotals(sentCount, sentAmount, receivedCount + 1, receivedAmount.add(amount));
  }
}
