package io.nereid.watchtower.history.read;

import io.nereid.protocol.evidence.CreditSegment;
import io.nereid.protocol.evidence.DebitSegment;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.watchtower.archive.LruCache;
import java.util.Map;

/**
 * The link segments of recently pulled blocks, so that a block is read and proved once for all the
 * peers that missed it. History reads cannot evict them. Thread-safe.
 */
final class SegmentCache {
  private static final int HEAP_BYTES_PER_ENTRY = 512;

  /** A block's segments, by peer zone. */
  record Segments(Map<Integer, DebitSegment> debits, Map<Integer, CreditSegment> credits) {}

  private record Key(int zone, long height) {}

  private final LruCache<Key, Segments> cache;

  SegmentCache(long maxBytes) {
    this.cache = new LruCache<>(maxBytes);
  }

  Segments readSegments(BlockReader blocks, long height) {
    Key key = new Key(blocks.zone, height);
    Segments segments = cache.findValue(key);
    if (segments == null) {
      ProvenBlock block = blocks.readBlock(height);
      segments = new Segments(block.extractDebitSegments(), block.extractCreditSegments());
      cache.addValue(key, segments, (block.getHeader().entryCount() + 1L) * HEAP_BYTES_PER_ENTRY);
    }
    return segments;
  }
}
