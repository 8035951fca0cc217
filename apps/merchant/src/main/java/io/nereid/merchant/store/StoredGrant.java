package io.nereid.merchant.store;

import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.grant.Grant;
import io.nereid.protocol.grant.GrantChain;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The mandate of a subscription, or a hold.
 *
 * @param id the idempotency key of its request, which is the grant's label
 * @param amount a subscription's for each period, or a hold's total
 */
public record StoredGrant(
    Kind kind,
    String id,
    GrantChain chain,
    long amount,
    long createdAt,
    Status status,
    int attemptCount,
    long requestCount) {
  /** What the merchant does with the grant. */
  public enum Kind {
    SUBSCRIPTION,
    HOLD;

    public String getNoun() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** All but the first two are final. */
  public enum Status {
    ACTIVE,
    /** A cancellation or a void is queued. */
    ENDING,
    CANCELLED,
    VOIDED,
    CAPTURED,
    EXPIRED,
    EXITED,
    /** By the payer, or by a request that a restore has lost. */
    ENDED,
    ZONE_SEALED
  }

  /** What the API and the events show. {@code charges} are the latest, newest first. */
  public record View(
      Kind kind,
      String id,
      Hash grantId,
      Address payer,
      long amount,
      Status status,
      String startsAt,
      String expiresAt,
      @Nullable Long periodSeconds,
      @Nullable Long capturedAmount,
      List<Charge> charges) {}

  public Grant.Terms terms() {
    return chain.terms();
  }

  public boolean hasEnded() {
    return status != Status.ACTIVE && status != Status.ENDING;
  }

  /**
   * Returns the index of a subscription's period at {@code timeMillis}; negative before the first.
   */
  public long computePeriod(long timeMillis) {
    return Math.floorDiv(timeMillis - terms().startsAt(), terms().limits().periodMillis());
  }

  public long computePeriodStart(long period) {
    return terms().startsAt() + Math.max(0, period) * terms().limits().periodMillis();
  }

  public StoredGrant withStatus(Status newStatus) {
    return new StoredGrant(
        kind, id, chain, amount, createdAt, newStatus, attemptCount, requestCount);
  }

  public View toView(List<Charge> charges) {
    return new View(
        kind,
        id,
        terms().computeId(),
        terms().channel(),
        amount,
        status,
        Instant.ofEpochMilli(terms().startsAt()).toString(),
        Instant.ofEpochMilli(terms().expiresAt()).toString(),
        kind == Kind.SUBSCRIPTION ? terms().limits().periodMillis() / 1_000 : null,
        kind == Kind.HOLD ? Charge.sumPaid(charges) : null,
        charges);
  }
}
