package io.nereid.watchtower.store;

import io.nereid.protocol.evidence.ProvenBlock;

/**
 * Recently read blocks. It keeps outlines for many more blocks than it keeps entries, since a mass
 * exit reads one entry for each of a zone's channels, in random order. Thread-safe.
 */
record BlockCache(LruCache<Key, ProvenBlock> blocks, LruCache<Key, BlockOutline> outlines) {
  /** A block with all its entries decoded, relative to its encoding. */
  static final int HEAP_BYTES_PER_ENCODED_BYTE = 4;

  record Key(int zone, long height) {}

  BlockCache(long maxBytes) {
    this(new LruCache<>(maxBytes / 3), new LruCache<>(maxBytes - maxBytes / 3));
  }
}
