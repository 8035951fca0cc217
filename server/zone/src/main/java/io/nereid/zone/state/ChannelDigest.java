package io.nereid.zone.state;

import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The digest and the checksum of a {@link ChannelTable}'s rows. A write updates only the checksum.
 * A worker hashes a row once for all its writes since the last step (journal/one-zone.md).
 */
final class ChannelDigest {
  /** Bounds the rows that the state machine's thread copies at once. */
  private static final int MAX_STEP_ROWS = 2_048;

  private static final long ODD_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final Function<int[], byte[]> rowCopier;

  /** Owned by whoever runs {@link #steps}. */
  private final SetDigest digest = new SetDigest();

  private final DeferredSteps steps = new DeferredSteps();
  private final CRC32C crc = new CRC32C();
  private final BitSet isChanged = new BitSet();

  // The changed rows, and their bytes as the digest has them.
  private int[] changedRows = new int[16];
  private byte[] priorBytes = new byte[changedRows.length * Channel.ROW_BYTES];
  private int changedCount;

  /** The rows from here on are not in the digest. */
  private int digestedRowCount;

  private long checksum;

  /** {@code rowCopier} returns the current bytes of some rows, one after another. */
  ChannelDigest(Function<int[], byte[]> rowCopier) {
    this.rowCopier = rowCopier;
  }

  /** Must precede each write of {@code row}, unless the row is new. */
  void removeRow(int row, byte[] page) {
    checksum -= computeChecksum(row, page);
    markChanged(row, page);
  }

  /** Must follow each write of {@code row}. New rows come in ascending order. */
  void addRow(int row, byte[] page) {
    checksum += computeChecksum(row, page);
    markChanged(row, page);
    if (changedCount >= MAX_STEP_ROWS) {
      deferRows();
    }
  }

  /** Returns a value that detects a fault, but not a crafted row. */
  long getChecksum() {
    return checksum;
  }

  Hash toHash(ExecutionRules rules) {
    deferRows();
    steps.run();
    return digest.toHash(rules);
  }

  /** Returns a task for a worker, or null if fewer than {@code minRowCount} rows have changed. */
  @Nullable Runnable takeWork(int minRowCount) {
    if (changedCount >= minRowCount) {
      deferRows();
    }
    return steps.isEmpty() ? null : steps;
  }

  private void markChanged(int row, byte[] page) {
    if (isChanged.get(row)) {
      return;
    }
    isChanged.set(row);
    if (changedCount == changedRows.length) {
      changedRows = Arrays.copyOf(changedRows, 2 * changedCount);
      priorBytes = Arrays.copyOf(priorBytes, 2 * priorBytes.length);
    }
    System.arraycopy(
        page,
        ChannelTable.getOffset(row),
        priorBytes,
        changedCount * Channel.ROW_BYTES,
        Channel.ROW_BYTES);
    changedRows[changedCount++] = row;
  }

  private void deferRows() {
    if (changedCount == 0) {
      return;
    }
    int[] rows = Arrays.copyOf(changedRows, changedCount);
    byte[] prior = Arrays.copyOf(priorBytes, changedCount * Channel.ROW_BYTES);
    byte[] current = rowCopier.apply(rows);
    int firstNewRow = digestedRowCount;
    for (int row : rows) {
      isChanged.clear(row);
      digestedRowCount = Math.max(digestedRowCount, row + 1);
    }
    changedCount = 0;
    steps.add(
        () -> {
          for (int index = 0; index < rows.length; index++) {
            if (rows[index] < firstNewRow) {
              digest.remove(hashRow(rows[index], prior, index));
            }
            digest.add(hashRow(rows[index], current, index));
          }
          digest.finishChanges();
        });
  }

  private long computeChecksum(int row, byte[] page) {
    crc.reset();
    crc.update(page, ChannelTable.getOffset(row), Channel.ROW_BYTES);
    long product = ((long) row << Integer.SIZE | crc.getValue()) * ODD_MULTIPLIER;
    // The shift makes the sum depend on which row has which bytes.
    return (product ^ (product >>> Integer.SIZE)) * ODD_MULTIPLIER;
  }

  private static Hash hashRow(int row, byte[] copies, int index) {
    return Domain.CHANNEL_ROW.hashWith(
        out -> out.writeInt(row).writeRaw(copies, index * Channel.ROW_BYTES, Channel.ROW_BYTES));
  }
}
