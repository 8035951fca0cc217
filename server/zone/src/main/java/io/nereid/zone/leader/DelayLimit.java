package io.nereid.zone.leader;

import io.nereid.zone.ZoneLimits;

/**
 * The one rule by which a zone sheds load: a queue may hold the work that completes in {@link
 * ZoneLimits#MAX_QUEUE_DELAY}. That bounds the wait whatever the capacity is. See
 * journal/admission.md.
 */
final class DelayLimit {
  private static final double DURATION_NANOS = (double) ZoneLimits.MAX_QUEUE_DELAY.toNanos();

  /** The completions, each decayed by its age at the last one. A stall leaves it unchanged. */
  private double recentCount;

  private long lastNanos;

  DelayLimit(long nowNanos) {
    lastNanos = nowNanos;
  }

  void recordCompletions(int count, long nowNanos) {
    recentCount = recentCount * StrictMath.exp((lastNanos - nowNanos) / DURATION_NANOS) + count;
    lastNanos = nowNanos;
  }

  /** Returns the limit, which is at least {@code minLength} so that an idle queue takes a burst. */
  long getMaxLength(int minLength) {
    return Math.max(minLength, (long) recentCount);
  }

  /** Returns the work that completes in {@code nanos}. */
  long estimateCompletions(long nanos) {
    return (long) (recentCount * nanos / DURATION_NANOS);
  }
}
