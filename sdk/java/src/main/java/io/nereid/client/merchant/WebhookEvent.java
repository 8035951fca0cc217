package io.nereid.client.merchant;

import io.nereid.client.Amounts;
import io.nereid.client.HistoryEntry;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.Receipt;
import org.jspecify.annotations.Nullable;

/**
 * The body of a webhook: one credit of the channel {@code address}.
 *
 * @param id the same in every delivery of the credit, so that the receiver can drop duplicates
 * @param receipt present for a payment or a refund
 */
public record WebhookEvent(
    String id,
    HistoryEntry.Type type,
    Address address,
    String currency,
    HistoryEntry data,
    @Nullable Receipt receipt) {
  static WebhookEvent fromCredit(CreditRecord record, Amounts amounts, boolean isLate) {
    HistoryEntry entry = HistoryEntry.fromCredit(record, amounts, isLate);
    return new WebhookEvent(
        "evt_" + entry.id(),
        entry.type(),
        record.credit().state().channel(),
        amounts.currency().code(),
        entry,
        record.toReceipt());
  }

  /**
   * Adds the terms of a delivery. It stays a deposit, since receivers reject a payment without a
   * receipt.
   */
  WebhookEvent withTerms(Transfer terms) {
    return new WebhookEvent(id, type, address, currency, data.withTerms(terms), receipt);
  }
}
