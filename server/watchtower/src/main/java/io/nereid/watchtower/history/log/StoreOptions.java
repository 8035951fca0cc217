package io.nereid.watchtower.history.log;

import io.nereid.protocol.core.Ranges;
import io.nereid.watchtower.archive.ObjectStore;
import org.jspecify.annotations.Nullable;

/**
 * The sizes of a watchtower's buffers and files.
 *
 * @param flushRecords index records held in memory before they are written as a run
 * @param flushLogBytes log growth that also starts a flush, which bounds the replay at a start
 * @param cacheBytes heap for decoded blocks
 * @param segmentBytes the size of one file of the block log
 * @param localSegments how many of those files are kept; the blocks of older ones are archived
 * @param localIndexBytes index runs are archived, once their blocks are, while the local ones
 *     exceed this
 * @param sharedArchive where all watchtowers archive their blocks, or null for each one's own
 *     archive directory
 */
public record StoreOptions(
    int flushRecords,
    long flushLogBytes,
    long cacheBytes,
    int segmentBytes,
    int localSegments,
    long localIndexBytes,
    @Nullable ObjectStore sharedArchive) {
  public static final StoreOptions DEFAULT =
      new StoreOptions(1 << 20, 128 << 20, 192 << 20, 1 << 30, 256, 80L << 30);

  public StoreOptions {
    Ranges.require("flushRecords", flushRecords, 1, 1 << 21);
    Ranges.requirePositive("flushLogBytes", flushLogBytes);
    Ranges.requireNonNegative("cacheBytes", cacheBytes);
    Ranges.requirePositive("localSegments", localSegments);
    Ranges.requireNonNegative("localIndexBytes", localIndexBytes);
  }

  public StoreOptions(
      int flushRecords,
      long flushLogBytes,
      long cacheBytes,
      int segmentBytes,
      int localSegments,
      long localIndexBytes) {
    this(
        flushRecords,
        flushLogBytes,
        cacheBytes,
        segmentBytes,
        localSegments,
        localIndexBytes,
        null);
  }

  /**
   * Returns whether the index flushes {@code recordCount} records, which cover {@code logBytes}.
   */
  boolean isFlushDue(int recordCount, long logBytes) {
    return recordCount >= flushRecords || (recordCount > 0 && logBytes >= flushLogBytes);
  }

  public StoreOptions withSharedArchive(@Nullable ObjectStore archive) {
    return new StoreOptions(
        flushRecords,
        flushLogBytes,
        cacheBytes,
        segmentBytes,
        localSegments,
        localIndexBytes,
        archive);
  }
}
