package io.nereid.watchtower.store;

import io.nereid.protocol.core.Ranges;

/**
 * The sizes of a watchtower's buffers and files.
 *
 * @param flushRecords index records held in memory before they are written as a run
 * @param flushLogBytes log growth that also starts a flush, which bounds the replay at a start
 * @param cacheBytes heap for decoded blocks
 * @param segmentBytes the size of one file of the block log
 * @param localSegments how many of those files stay out of the archive directory
 * @param localIndexBytes how much of the history index may stay out of the archive directory
 */
public record StoreOptions(
    int flushRecords,
    long flushLogBytes,
    long cacheBytes,
    int segmentBytes,
    int localSegments,
    long localIndexBytes) {
  public static final StoreOptions DEFAULT =
      new StoreOptions(1 << 20, 128 << 20, 192 << 20, 1 << 30, 256, 80L << 30);

  public StoreOptions {
    Ranges.require("flushRecords", flushRecords, 1, 1 << 21);
    Ranges.requirePositive("flushLogBytes", flushLogBytes);
    Ranges.requireNonNegative("cacheBytes", cacheBytes);
    Ranges.requirePositive("localSegments", localSegments);
    Ranges.requireNonNegative("localIndexBytes", localIndexBytes);
  }
}
