package io.nereid.crypto;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * A direct-mapped cache from public keys to their precomputed tables. A key is admitted on its
 * second consecutive miss in a slot, so keys that appear once evict nothing. Thread-safe.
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
    Entry entry = entries.get(getSlot(publicKey));
    return entry != null && Arrays.equals(entry.publicKey(), publicKey) ? entry.table() : null;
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
