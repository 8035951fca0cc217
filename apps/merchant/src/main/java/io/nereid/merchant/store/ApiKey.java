package io.nereid.merchant.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the holder of a secret may do.
 *
 * @param dailyLimit the most that its refunds and payouts may total in a UTC day; null for no limit
 */
public record ApiKey(String name, List<Scope> scopes, @Nullable Long dailyLimit, boolean revoked) {
  /** The groups of routes. */
  public enum Scope {
    READ,
    INVOICE,
    REFUND,
    PAYOUT,
    WEBHOOK,
    CHARGE
  }
}
