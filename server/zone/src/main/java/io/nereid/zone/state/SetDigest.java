package io.nereid.zone.state;

import io.nereid.protocol.core.Hash;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A digest of a set, at a constant cost for each change. Before {@link ExecutionRules#V3} it is the
 * sum of the elements' hashes, word by word, which is not collision-resistant. Both forms are kept
 * under all rules. The lattice hash takes about 1 µs a change, so its updates are deferred.
 */
final class SetDigest {
  private static final int MAX_CHANGE_COUNT = 4_096;

  /** An element's four words, then 1 or -1. */
  private static final int WORDS_PER_CHANGE = 5;

  private final LatticeHash latticeHash = new LatticeHash();
  private final DeferredSteps steps = new DeferredSteps();
  private long[] changes = new long[16 * WORDS_PER_CHANGE];
  private int changeCount;
  private long word0;
  private long word1;
  private long word2;
  private long word3;

  void add(Hash element) {
    addMultiple(element, 1);
  }

  void remove(Hash element) {
    addMultiple(element, -1);
  }

  /** Returns a task for a worker, or null if fewer than {@code minChangeCount} changes wait. */
  @Nullable Runnable takeWork(int minChangeCount) {
    if (changeCount >= minChangeCount) {
      deferChanges();
    }
    return steps.isEmpty() ? null : steps;
  }

  Hash toHash(ExecutionRules rules) {
    if (!rules.isAtLeast(ExecutionRules.V3)) {
      return new Hash(word0, word1, word2, word3);
    }
    finishChanges();
    return latticeHash.toHash();
  }

  /** Does the deferred work on the caller's thread. */
  void finishChanges() {
    if (changeCount > 0) {
      deferChanges();
    }
    steps.run();
  }

  private void addMultiple(Hash element, int factor) {
    word0 += factor * element.word0();
    word1 += factor * element.word1();
    word2 += factor * element.word2();
    word3 += factor * element.word3();
    int offset = changeCount++ * WORDS_PER_CHANGE;
    if (offset == changes.length) {
      changes = Arrays.copyOf(changes, 2 * offset);
    }
    changes[offset] = element.word0();
    changes[offset + 1] = element.word1();
    changes[offset + 2] = element.word2();
    changes[offset + 3] = element.word3();
    changes[offset + 4] = factor;
    if (changeCount == MAX_CHANGE_COUNT) {
      deferChanges();
    }
  }

  private void deferChanges() {
    long[] words = Arrays.copyOf(changes, changeCount * WORDS_PER_CHANGE);
    changeCount = 0;
    steps.add(
        () -> {
          for (int i = 0; i < words.length; i += WORDS_PER_CHANGE) {
            latticeHash.addMultiple(
                new Hash(words[i], words[i + 1], words[i + 2], words[i + 3]), (int) words[i + 4]);
          }
          latticeHash.addPending();
        });
  }
}
