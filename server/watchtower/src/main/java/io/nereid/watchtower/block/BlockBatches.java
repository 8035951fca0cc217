package io.nereid.watchtower.block;

/** The size limits of consecutive blocks that are read or sent together. */
public final class BlockBatches {
  public static final int MAX_BLOCKS = 1_024;
  private static final long MAX_BYTES = 2 << 20;

  private BlockBatches() {}

  /** Returns whether a batch can take one more block of {@code blockBytes}. An empty one can. */
  public static boolean hasCapacity(int blockCount, long batchBytes, int blockBytes) {
    return blockCount == 0 || (blockCount < MAX_BLOCKS && batchBytes + blockBytes <= MAX_BYTES);
  }
}
