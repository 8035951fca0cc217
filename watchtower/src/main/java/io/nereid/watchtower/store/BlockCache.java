package io.nereid.watchtower.store;

import io.nereid.protocol.evidence.ProvenBlock;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The most recently read blocks, decoded, within a bound on their heap size. Thread-safe. */
final class BlockCache {
  /** A decoded block with its Merkle trees, relative to its encoding. */
  private static final int HEAP_BYTES_PER_ENCODED_BYTE = 4;

  private record Key(int zone, long height) {}

  private record Value(ProvenBlock block, long heapBytes) {}

  private final LinkedHashMap<Key, Value> blocks = new LinkedHashMap<>(16, 0.75f, true);
  private final long maxBytes;
  private long usedBytes;

  BlockCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  synchronized @Nullable ProvenBlock findBlock(int zone, long height) {
    Value value = blocks.get(new Key(zone, height));
    return value == null ? null : value.block;
  }

  synchronized void addBlock(ProvenBlock block, int encodedBytes) {
    Value value = new Value(block, (long) encodedBytes * HEAP_BYTES_PER_ENCODED_BYTE);
    Key key = new Key(block.getHeader().zone(), block.getHeader().height());
    if (blocks.putIfAbsent(key, value) == null) {
      usedBytes += value.heapBytes;
    }
    while (usedBytes > maxBytes) {
      usedBytes -= blocks.pollFirstEntry().getValue().heapBytes;
    }
  }
}
