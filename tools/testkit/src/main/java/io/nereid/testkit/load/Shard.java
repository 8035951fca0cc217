package io.nereid.testkit.load;

import io.nereid.protocol.core.Ranges;

/**
 * One of {@code count} generators that share a workload. It sends for the accounts whose index is
 * {@code index} modulo {@code count}; if {@code count} divides the zone count, those are whole
 * zones, which keeps batches large.
 */
public record Shard(int index, int count) {
  public static final Shard ALL = new Shard(0, 1);

  public Shard {
    Ranges.require("shard count", count, 1, 1_024);
    Ranges.require("shard index", index, 0, count - 1L);
  }

  /** Parses {@code INDEX/COUNT}. */
  public static Shard parse(String text) {
    if (!text.matches("\\d{1,4}/\\d{1,4}")) {
      throw new IllegalArgumentException("shard is '" + text + "', expected INDEX/COUNT, like 0/4");
    }
    String[] parts = text.split("/", -1);
    return new Shard(Integer.parseInt(parts[0]), Integer.parseInt(parts[1]));
  }

  public boolean ownsAccount(int account) {
    return account % count == index;
  }

  /** Returns how many of the accounts below {@code limit} this shard owns. */
  public int countAccounts(int limit) {
    return Math.max(0, Math.ceilDiv(limit - index, count));
  }

  /** Returns this shard's account number {@code ordinal}. */
  public int getAccount(int ordinal) {
    return index + ordinal * count;
  }
}
