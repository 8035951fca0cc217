package io.nereid.runtime.disk;

import io.nereid.protocol.core.Backports;

/**
 * Decides what a log writes besides its records. Padding makes small syncs faster, but writes every
 * byte twice, and the watermark adds a page to each sync. A log with large writes omits the first
 * and, if it is replicated, most of the second. Not thread-safe. See journal/durable-log.md.
 */
final class WritePolicy {
  static final int PAGE_BYTES = 4 << 10;
  private static final int MAX_PADDING_BYTES = 256 << 10;
  private static final int MAX_WATERMARK_LAG_BYTES = 256 << 10;
  private static final int SMOOTHING_DIVISOR = 16;

  private final boolean isReplicated;
  private int meanWriteBytes;

  WritePolicy(LogMode mode) {
    this.isReplicated = mode == LogMode.REPLICATED || mode == LogMode.TOLERANT;
  }

  void recordWrite(int byteCount) {
    // The cap keeps a single large write from changing the policy.
    meanWriteBytes += (Math.min(byteCount, 4 * PAGE_BYTES) - meanWriteBytes) / SMOOTHING_DIVISOR;
  }

  /**
   * Returns how many zeros follow a write that grows the file to {@code fileSize}, so that later
   * syncs change no metadata. The padding grows with the file, which keeps an idle log small.
   */
  int computePadding(long fileSize) {
    return hasLargeWrites() ? 0 : Backports.clamp(fileSize, PAGE_BYTES, MAX_PADDING_BYTES);
  }

  /** Returns whether to store a watermark that lags the synced data by {@code lagBytes}. */
  boolean isWatermarkDue(long lagBytes) {
    return !isReplicated || !hasLargeWrites() || lagBytes >= MAX_WATERMARK_LAG_BYTES;
  }

  private boolean hasLargeWrites() {
    return meanWriteBytes >= PAGE_BYTES;
  }
}
