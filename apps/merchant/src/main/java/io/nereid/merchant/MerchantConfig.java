package io.nereid.merchant;

import io.nereid.client.Signer;
import io.nereid.client.WalletDirectory;
import io.nereid.client.merchant.WebhookEndpoint;
import io.nereid.merchant.store.Event;
import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a merchant server.
 *
 * @param webhook null if the shop polls for events
 * @param autoRefunds the kinds of payment that are returned without a request
 */
public record MerchantConfig(
    WalletDirectory wallet,
    Signer signer,
    @Nullable WebhookEndpoint webhook,
    Set<AutoRefund> autoRefunds,
    Duration eventRetention) {
  /** An unmatched payment is never one of them: a new database would return the whole history. */
  public enum AutoRefund {
    LATE(Event.Type.PAYMENT_LATE),
    DUPLICATE(Event.Type.PAYMENT_DUPLICATE),
    WRONG_AMOUNT(Event.Type.PAYMENT_WRONG_AMOUNT);

    private final Event.Type eventType;

    AutoRefund(Event.Type eventType) {
      this.eventType = eventType;
    }
  }

  public boolean refundsAutomatically(Event.Type type) {
    return autoRefunds.stream().anyMatch(refund -> refund.eventType == type);
  }
}
