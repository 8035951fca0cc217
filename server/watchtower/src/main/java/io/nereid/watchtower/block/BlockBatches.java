package io.nereid.watchtower.block;

import io.nereid.watchtower.limits.WatchtowerLimits;

/** The size limits of consecutive blocks that are read or sent together. */
public final class BlockBatches {
  private BlockBatches() {}

  /** Returns whether a batch can take one more block of {@code blockBytes}. An empty one can. */
  public static boolean hasCapacity(int blockCount, long batchBytes, int blockBytes) {
    return blockCount == 0
        || (blockCount < WatchtowerLimits.MAX_BATCH_BLOCKS
            && batchBytes + blockBytes <= WatchtowerLimits.MAX_BATCH_BYTES);
  }
}
