package io.nereid.client.rpc;

/**
 * Tells when a stream delivers its records much later than streams have before. It compares only
 * differences of two clocks, so the device's may be wrong. All times are in milliseconds.
 */
final class StreamLag {
  /** Longer than an election and a gateway's catch-up after it. */
  private static final long MAX_LAG_MILLIS = 5_000;

  /** The least difference so far between a record's arrival and its block's time. */
  private long minOffset = Long.MAX_VALUE;

  private long openTime;

  void recordOpening(long now) {
    openTime = now;
  }

  /** Returns true if the record is late, and was signed while its stream was open. */
  boolean recordArrival(long blockTime, long now) {
    minOffset = Math.min(minOffset, now - blockTime);
    long expectedTime = blockTime + minOffset;
    boolean isLate = expectedTime >= openTime && now - expectedTime > MAX_LAG_MILLIS;
    if (isLate) {
      // If the clocks have drifted apart instead, this is the only change of gateway.
      minOffset = Long.MAX_VALUE;
    }
    return isLate;
  }
}
