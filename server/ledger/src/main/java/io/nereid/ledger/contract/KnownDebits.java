package io.nereid.ledger.contract;

import io.nereid.ledger.table.BlobList;
import io.nereid.ledger.table.SumTrees;
import io.nereid.ledger.table.TableSet;
import io.nereid.ledger.table.VarintReader;
import io.nereid.protocol.core.Int128;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * The transfers that claims have proved. Those of one channel are a tree of amounts by state
 * sequence, which is named by the index of its first chunk, its head.
 */
final class KnownDebits {
  /** The head of a channel without debits. */
  static final int NO_CHUNK = -1;

  private final BlobList chunks;
  private final SumTrees trees;

  KnownDebits(TableSet tables) {
    chunks = tables.openBlobList();
    trees = new SumTrees(chunks);
  }

  /** Sets the amount of the state {@code sequence}, and returns the channel's head. */
  int putDebit(int head, long sequence, long amount) {
    int root = head == NO_CHUNK ? trees.createTree() : openTree(head);
    Int128 key = Int128.of(sequence);
    Int128 known = Objects.requireNonNullElse(trees.findAmount(root, key), Int128.ZERO);
    trees.addAmount(root, key, Int128.of(amount).subtract(known));
    return root;
  }

  boolean hasDebit(int head, long sequence) {
    return head != NO_CHUNK && trees.findAmount(openTree(head), Int128.of(sequence)) != null;
  }

  Int128 sumDebitsAfter(int head, long sequence) {
    return head == NO_CHUNK ? Int128.ZERO : trees.sumAbove(openTree(head), Int128.of(sequence));
  }

  /**
   * Converts a linked list of snapshot format 3 at its first use, and returns {@code head}. Each of
   * its chunks holds the prior chunk's index plus 1, a positive sequence, and then debits that
   * descend from it.
   */
  private int openTree(int head) {
    if (trees.isNode(head)) {
      return head;
    }
    Map<Long, Long> amounts = new HashMap<>();
    for (int index = head; index != NO_CHUNK; ) {
      VarintReader in = chunks.readBlob(index);
      trees.clearTree(index);
      index = in.readInt() - 1;
      long sequence = in.readLong();
      while (in.hasRemaining()) {
        sequence -= in.readLong();
        amounts.put(sequence, in.readLong());
      }
    }
    amounts.forEach(
        (sequence, amount) -> trees.addAmount(head, Int128.of(sequence), Int128.of(amount)));
    return head;
  }
}
