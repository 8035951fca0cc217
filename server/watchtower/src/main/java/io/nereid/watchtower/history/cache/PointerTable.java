package io.nereid.watchtower.history.cache;

import io.nereid.protocol.core.PublicKey;
import java.util.Arrays;
import java.util.function.LongPredicate;

/**
 * The pointer to the newest record of each of a zone's channels, in 12 bytes a slot. Channels with
 * the same 32-bit fingerprint share one pointer.
 */
final class PointerTable {
  private static final int INITIAL_SLOTS = 64;

  /** Secret, so that nobody can choose keys that collide. */
  private final long seed;

  private final int maxSlots;
  private final LongPredicate isRetained;
  private int[] fingerprints = new int[INITIAL_SLOTS];
  private long[] pointers = new long[INITIAL_SLOTS];
  private int size;

  /** {@code maxSlots} is a power of two. A full table keeps the newer half of its pointers. */
  PointerTable(long seed, int maxSlots, LongPredicate isRetained) {
    this.seed = seed;
    this.maxSlots = maxSlots;
    this.isRetained = isRetained;
  }

  long getPointer(PublicKey owner) {
    return pointers[findSlot((int) owner.value().mixWith(seed))];
  }

  void setPointer(PublicKey owner, long pointer) {
    if (size >= pointers.length / 4 * 3) {
      rebuildSlots();
    }
    setPointer((int) owner.value().mixWith(seed), pointer);
  }

  private void setPointer(int fingerprint, long pointer) {
    int slot = findSlot(fingerprint);
    size += pointers[slot] == RecordRing.NO_RECORD ? 1 : 0;
    fingerprints[slot] = fingerprint;
    pointers[slot] = pointer;
  }

  private int findSlot(int fingerprint) {
    int slot = fingerprint & (pointers.length - 1);
    while (pointers[slot] != RecordRing.NO_RECORD && fingerprints[slot] != fingerprint) {
      slot = (slot + 1) & (pointers.length - 1);
    }
    return slot;
  }

  private void rebuildSlots() {
    int[] oldFingerprints = fingerprints;
    long[] oldPointers = pointers;
    boolean isFull = oldPointers.length >= maxSlots;
    long minPointer = isFull ? estimateMedianPointer() : RecordRing.NO_RECORD;
    fingerprints = new int[isFull ? maxSlots : 2 * oldPointers.length];
    pointers = new long[fingerprints.length];
    size = 0;
    for (int slot = 0; slot < oldPointers.length; slot++) {
      if (oldPointers[slot] > minPointer && isRetained.test(oldPointers[slot])) {
        setPointer(oldFingerprints[slot], oldPointers[slot]);
      }
    }
  }

  /** The order of the slots is random, so the first ones are a fair sample. */
  private long estimateMedianPointer() {
    long[] sample =
        Arrays.stream(pointers)
            .filter(pointer -> pointer != RecordRing.NO_RECORD)
            .limit(1_024)
            .sorted()
            .toArray();
    return sample[sample.length / 2];
  }
}
