package io.nereid.watchtower.history.read;

import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.watchtower.archive.LruCache;

/**
 * Recently read blocks: those that were decoded as a whole, and those read in parts. Thread-safe.
 */
record BlockCache(LruCache<Key, ProvenBlock> blocks, LruCache<Key, OutlinedBlock> outlinedBlocks) {
  private static final int HEAP_BYTES_PER_ENCODED_BYTE = 4;

  record Key(int zone, long height) {}

  BlockCache(long maxBytes) {
    this(new LruCache<>(maxBytes / 2), new LruCache<>(maxBytes / 2));
  }

  /** Returns the size of a block with all its entries decoded. */
  static long estimateHeapBytes(int encodedBytes) {
    return (long) HEAP_BYTES_PER_ENCODED_BYTE * encodedBytes;
  }
}
