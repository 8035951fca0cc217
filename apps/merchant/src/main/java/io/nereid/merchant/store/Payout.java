package io.nereid.merchant.store;

/** The progress of a bulk payout, whose {@code id} is its idempotency key. */
public record Payout(
    String id, boolean completed, long rowCount, long finalCount, long failedCount) {}
