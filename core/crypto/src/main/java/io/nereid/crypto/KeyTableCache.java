package io.nereid.crypto;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * A direct-mapped cache from public keys to their precomputed tables. A key is admitted after two
 * consecutive misses in its slot with no hit between them, so neither keys that appear once nor two
 * keys that alternate cause evictions. Thread-safe.
 */
final class KeyTableCache {
  @SuppressWarnings("ArrayRecordComponent") // Private, and never compared.
  private record Entry(byte[] publicKey, PointTable table) {}

  private final AtomicReferenceArray<@Nullable Entry> entries;
  private final AtomicIntegerArray lastMissHashes;

  KeyTableCache(int slotCount) {
    entries = new AtomicReferenceArray<>(slotCount);
    lastMissHashes = new AtomicIntegerArray(slotCount);
  }

  @Nullable PointTable get(byte[] publicKey) {
    int slot = getSlot(publicKey);
    Entry entry = entries.get(slot);
    if (entry == null || !Arrays.equals(entry.publicKey(), publicKey)) {
      return null;
    }
    if (lastMissHashes.get(slot) != 0) {
      lastMissHashes.set(slot, 0);
    }
    return entry.table();
  }

  /** Records a miss, and returns whether {@code publicKey} should now be admitted. */
  boolean recordMiss(byte[] publicKey) {
    int hash = Arrays.hashCode(publicKey);
    return lastMissHashes.getAndSet(getSlot(publicKey), hash) == hash;
  }

  /** Publishes {@code table}, which must not be modified afterwards. */
  void put(byte[] publicKey, PointTable table) {
    entries.set(getSlot(publicKey), new Entry(publicKey.clone(), table));
  }

  private int getSlot(byte[] publicKey) {
    return Math.floorMod(Arrays.hashCode(publicKey), entries.length());
  }
}
