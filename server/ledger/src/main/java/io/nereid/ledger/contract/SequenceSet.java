package io.nereid.ledger.contract;

import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** A set of positive link sequences, stored as a gapless prefix and the members above it. */
final class SequenceSet {
  record Snapshot(long prefixLength, List<Long> abovePrefix) {
    static final Snapshot EMPTY = new Snapshot(0, List.of());
  }

  private final NavigableSet<Long> abovePrefix;
  private long prefixLength;

  SequenceSet(Snapshot snapshot) {
    prefixLength = snapshot.prefixLength;
    abovePrefix = new TreeSet<>(snapshot.abovePrefix);
  }

  Snapshot takeSnapshot() {
    return new Snapshot(prefixLength, List.copyOf(abovePrefix));
  }

  /** Returns the highest sequence up to which all are members. */
  long getPrefixLength() {
    return prefixLength;
  }

  boolean contains(long sequence) {
    return sequence <= prefixLength || abovePrefix.contains(sequence);
  }

  /** Returns false if {@code sequence} was a member. */
  boolean add(long sequence) {
    boolean isNew = sequence > prefixLength && abovePrefix.add(sequence);
    addPrefix(0);
    return isNew;
  }

  /** Adds every sequence up to {@code length}. */
  void addPrefix(long length) {
    prefixLength = Math.max(prefixLength, length);
    while (!abovePrefix.isEmpty() && abovePrefix.first() - 1 <= prefixLength) {
      prefixLength = Math.max(prefixLength, abovePrefix.removeFirst());
    }
  }
}
