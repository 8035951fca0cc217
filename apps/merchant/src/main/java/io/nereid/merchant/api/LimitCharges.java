package io.nereid.merchant.api;

import io.nereid.client.Connection;
import io.nereid.client.rpc.ChannelReader;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.merchant.RequestException;
import io.nereid.merchant.leader.KeySpending;
import io.nereid.merchant.store.ApiKey;
import io.nereid.merchant.store.ApiKeys;
import io.nereid.merchant.store.Database;
import io.nereid.merchant.store.OutgoingPayment;
import io.nereid.protocol.core.Int128;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Gatherers;

/** Computes what a new request counts against its key's daily limit. */
public record LimitCharges(
    Database database, Connection connection, ReadCredentials owner, KeySpending spending) {
  private static final Duration ZONE_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_CONCURRENT_LOOKUPS = 16;

  /**
   * Returns the total of {@code payments}. If a restore has lost requests of {@code key} today, the
   * limit still counts them, so a repeat is not charged for the payments that the chain has.
   */
  long computeCharge(ApiKey key, List<OutgoingPayment> payments, Instant now) {
    if (key.dailyLimit() != null && !spending.isChecked()) {
      throw new RequestException(
          RequestException.Code.UNAVAILABLE,
          "the API key '%s' has a daily limit, and the zone has not confirmed its spending since this server started or the leader changed; repeat the request"
              .formatted(key.name()));
    }
    boolean hasLostRequests =
        key.dailyLimit() != null
            && database.call(sql -> new ApiKeys(sql).hasLostRequests(key, now));
    return (hasLostRequests
            ? listUnpaidAmounts(payments)
            : payments.stream().map(OutgoingPayment::amount).toList())
        .stream().map(Int128::of).reduce(Int128.ZERO, Int128::add).toLongSaturated();
  }

  private List<Long> listUnpaidAmounts(List<OutgoingPayment> payments) {
    ChannelReader reader = connection.call(() -> connection.getNetwork().createReader(owner));
    return payments.stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_LOOKUPS,
                (OutgoingPayment payment) -> isPaid(reader, payment) ? 0L : payment.amount()))
        .toList();
  }

  private boolean isPaid(ChannelReader reader, OutgoingPayment payment) {
    return !connection
        .await(() -> reader.findPayment(payment.recipient(), payment.reference(), 1, ZONE_TIMEOUT))
        .records()
        .isEmpty();
  }
}
