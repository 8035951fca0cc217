package io.nereid.zone.state;

import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.merkle.SumNode;
import java.util.BitSet;
import java.util.List;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The Merkle tree of a zone's titles as of its last checkpoint. Leaf {@code i} is row {@code i}.
 * Workers hash the changed rows ahead of the next checkpoint (journal/title-tree.md).
 */
final class TitleTree {
  /** Bounds the rows that the state machine's thread copies at once. */
  private static final int MAX_STEP_ROWS = 2_048;

  /** Most nodes of a narrower level would be stale again by the checkpoint. */
  private static final int MIN_EARLY_LEVEL_WIDTH = 4_096;

  private final int zone;
  private final ChannelTable channels;
  private final SumTree tree = new SumTree();
  private final DeferredSteps steps = new DeferredSteps();
  private final BitSet changedRows = new BitSet();
  private int changedCount;
  private int nextRow;
  private boolean hashesSums;

  TitleTree(int zone, ChannelTable channels) {
    this.zone = zone;
    this.channels = channels;
    markAllChanged();
  }

  void markChanged(int row) {
    if (!changedRows.get(row)) {
      changedRows.set(row);
      changedCount++;
    }
  }

  /** Selects the node hash of {@code rules}. A change makes every inner node stale. */
  void setRules(ExecutionRules rules) {
    if (hashesSums == rules.isAtLeast(ExecutionRules.V2)) {
      hashesSums = !hashesSums;
      markAllChanged();
    }
  }

  /**
   * Returns a task for a worker that does part of {@link #update}, and changes no title or path; or
   * null if fewer than {@code minRowCount} rows have changed.
   */
  @Nullable Runnable takeWork(Hash seed, int minRowCount, boolean hashesAllLevels) {
    if (changedCount < minRowCount) {
      return null;
    }
    deferRows(seed, hashesAllLevels ? 1 : MIN_EARLY_LEVEL_WIDTH);
    return steps;
  }

  /** Hashes all remaining changes, and returns the root. */
  SumNode update(Hash seed) {
    while (changedCount > MAX_STEP_ROWS) {
      deferRows(seed, Integer.MAX_VALUE);
    }
    deferRows(seed, 1);
    return finishSteps().commit();
  }

  int getLeafCount() {
    return tree.getCommittedLeafCount();
  }

  Int128 getTitle(int leaf) {
    return finishSteps().getCommittedLeaf(leaf).sum();
  }

  List<Hash> getPath(int leaf) {
    return finishSteps().getCommittedPath(leaf);
  }

  private SumTree finishSteps() {
    steps.run();
    return tree;
  }

  private void markAllChanged() {
    changedRows.set(0, channels.size());
    changedCount = channels.size();
  }

  /** Continues where the last step ended, so that busy low rows cannot starve the others. */
  private void deferRows(Hash seed, int minLevelWidth) {
    int[] rows = new int[Math.min(changedCount, MAX_STEP_ROWS)];
    for (int i = 0; i < rows.length; i++) {
      nextRow = changedRows.nextSetBit(nextRow);
      if (nextRow < 0) {
        nextRow = changedRows.nextSetBit(0);
      }
      rows[i] = nextRow;
      changedRows.clear(nextRow);
    }
    changedCount -= rows.length;
    byte[] copies = channels.copyRows(rows);
    int leafCount = channels.size();
    BinaryOperator<SumNode> parentOf = hashesSums ? SumNode::ofChildrenV1 : SumNode::ofChildren;
    steps.add(
        () -> {
          tree.setLeafCount(leafCount);
          Decoder in = new Decoder(copies);
          for (int row : rows) {
            tree.setLeaf(row, computeLeaf(Channel.readRow(in), row, seed));
          }
          tree.hashLevels(minLevelWidth, parentOf);
        });
  }

  private SumNode computeLeaf(Channel channel, int row, Hash seed) {
    return SumNode.ofTitle(
        new Address(zone, channel.key()),
        channel.computeTitle().max(Int128.ZERO),
        BatchExecution.deriveSalt(seed, row));
  }
}
