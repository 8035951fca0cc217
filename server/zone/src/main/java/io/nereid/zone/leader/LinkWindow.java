package io.nereid.zone.leader;

import java.time.Duration;

/**
 * How many payments may be in flight to a peer that credits them more slowly than they are offered.
 * The peer can refuse none, so the excess must be shed here. Owned by the event loop.
 */
final class LinkWindow {
  /** A debit that a responsive peer has not credited for this long shows congestion. */
  static final Duration CONGESTED_AGE = Duration.ofMillis(500);

  private static final long INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** The window is what the peer credits in a fifth of an interval. */
  private static final int WINDOWS_PER_INTERVAL = 5;

  /** The least that all senders together keep in flight, so that the peer's batches stay large. */
  private static final int MIN_TOTAL_SIZE = 512;

  private static final int MIN_SIZE = 8;

  private final int minSize;
  private long intervalStartNanos;
  private long creditedCount;
  private long priorCreditedCount;
  private boolean isCongested;
  private boolean hasShed;

  LinkWindow(int peerCount, long nowNanos) {
    minSize = Math.max(MIN_SIZE, MIN_TOTAL_SIZE / peerCount);
    intervalStartNanos = nowNanos;
  }

  /** Congestion lasts while payments are shed, since the window is what keeps the link short. */
  void update(long nowNanos, boolean isLagging) {
    if (nowNanos - intervalStartNanos >= INTERVAL_NANOS) {
      intervalStartNanos = nowNanos;
      priorCreditedCount = creditedCount;
      creditedCount = 0;
      isCongested &= hasShed;
      hasShed = false;
    }
    isCongested |= isLagging;
  }

  long getSize() {
    return isCongested
        ? Math.max(minSize, Math.max(creditedCount, priorCreditedCount) / WINDOWS_PER_INTERVAL)
        : Integer.MAX_VALUE;
  }

  void recordCredits(int count) {
    creditedCount += count;
  }

  void recordShed() {
    hasShed = true;
  }
}
