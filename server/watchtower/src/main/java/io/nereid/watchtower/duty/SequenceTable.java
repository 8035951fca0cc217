package io.nereid.watchtower.duty;

import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * The highest state sequence of each channel that was added, in 8 bytes a slot: a 40-bit
 * fingerprint and the sequence's low 24 bits. A collision can only cause a needless index lookup.
 */
final class SequenceTable {
  /** What the table knew of a channel before {@link #addSequence}. */
  enum Result {
    ABSENT,
    /** The sequence is above all of the channel's earlier ones. */
    HIGHER,
    NOT_HIGHER
  }

  private static final int SEQUENCE_BITS = 24;
  private static final long SEQUENCE_MASK = (1L << SEQUENCE_BITS) - 1;
  private static final int INITIAL_SLOTS = 64;

  /** Sequences up to this one are compared exactly, and higher ones modulo 2^24. */
  static final long MAX_EXACT_SEQUENCE = SEQUENCE_MASK / 2;

  private final int maxSlots;

  /** Secret, so that nobody can choose keys that collide. */
  private final long[] multipliers;

  private long[] slots = new long[INITIAL_SLOTS];
  private int size;
  private boolean hasEvicted;

  /** The table is emptied when it outgrows three quarters of {@code maxSlots}, a power of two. */
  SequenceTable(RandomGenerator random, int maxSlots) {
    this(random.longs(4).map(value -> value | 1).toArray(), maxSlots);
  }

  private SequenceTable(long[] multipliers, int maxSlots) {
    this.maxSlots = maxSlots;
    this.multipliers = multipliers;
  }

  /** Returns an empty table that {@link #addAll} can merge with this one. */
  SequenceTable createEmpty() {
    return new SequenceTable(multipliers, maxSlots);
  }

  boolean hasEvicted() {
    return hasEvicted;
  }

  Result addSequence(PublicKey owner, long sequence) {
    return addEntry(computeFingerprint(owner.value()) | (sequence & SEQUENCE_MASK));
  }

  /** For a table of several zones, in which a key can have several channels. */
  void addSequence(Address channel, long sequence) {
    addEntry(computeFingerprint(channel) | (sequence & SEQUENCE_MASK));
  }

  /** Returns the low 24 bits of the highest sequence of {@code channel}, or 0 if it is absent. */
  long getSequence(Address channel) {
    return slots[findSlot(computeFingerprint(channel))] & SEQUENCE_MASK;
  }

  void addAll(SequenceTable other) {
    hasEvicted |= other.hasEvicted;
    // In slot order, the entries of a larger table would form one long probe sequence.
    while (slots.length < other.slots.length) {
      makeRoom();
    }
    Arrays.stream(other.slots).filter(entry -> entry != 0).forEach(this::addEntry);
  }

  private Result addEntry(long entry) {
    if (size >= slots.length / 4 * 3) {
      makeRoom();
    }
    int index = findSlot(entry);
    long prior = slots[index];
    // The shift makes the difference of the two sequences a signed number, modulo 2^24.
    if (prior != 0 && (entry - prior) << (Long.SIZE - SEQUENCE_BITS) <= 0) {
      return Result.NOT_HIGHER;
    }
    slots[index] = entry;
    size += prior == 0 ? 1 : 0;
    return prior == 0 ? Result.ABSENT : Result.HIGHER;
  }

  private long computeFingerprint(Address channel) {
    // Bits 32 and above select the slot.
    return computeFingerprint(channel.key().value()) ^ ((long) channel.zone() << Integer.SIZE);
  }

  private long computeFingerprint(Hash key) {
    long sum =
        key.word0() * multipliers[0]
            + key.word1() * multipliers[1]
            + key.word2() * multipliers[2]
            + key.word3() * multipliers[3];
    return (sum | Long.MIN_VALUE) & ~SEQUENCE_MASK;
  }

  private int findSlot(long entry) {
    int mask = slots.length - 1;
    int index = (int) (entry >>> Integer.SIZE) & mask;
    while (slots[index] != 0 && (slots[index] ^ entry) >>> SEQUENCE_BITS != 0) {
      index = (index + 1) & mask;
    }
    return index;
  }

  private void makeRoom() {
    if (slots.length >= maxSlots) {
      Arrays.fill(slots, 0);
      size = 0;
      hasEvicted = true;
      return;
    }
    long[] entries = slots;
    slots = new long[2 * entries.length];
    for (long entry : entries) {
      if (entry != 0) {
        slots[findSlot(entry)] = entry;
      }
    }
  }
}
