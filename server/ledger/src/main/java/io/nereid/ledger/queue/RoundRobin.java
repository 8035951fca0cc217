package io.nereid.ledger.queue;

import java.util.function.IntPredicate;

/** Selects the indices from 0 to {@code count - 1} in rotation. */
final class RoundRobin {
  private final int count;
  private int nextIndex;

  RoundRobin(int count) {
    this.count = count;
  }

  /** Returns the next index that is {@code eligible}, or -1 if there is none. */
  int selectNext(IntPredicate eligible) {
    for (int offset = 0; offset < count; offset++) {
      int index = (nextIndex + offset) % count;
      if (eligible.test(index)) {
        nextIndex = index + 1;
        return index;
      }
    }
    return -1;
  }
}
