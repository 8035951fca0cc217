package io.nereid.ledger.contract;

import io.nereid.ledger.table.BlobMap;
import io.nereid.ledger.table.TableSet;
import io.nereid.ledger.table.VarintReader;
import io.nereid.ledger.table.VarintWriter;
import io.nereid.protocol.block.LinkTotals;
import io.nereid.protocol.core.Int128;
import java.util.ArrayList;
import java.util.List;

/**
 * For each link, between which of the recipient's books its newest transfers were credited. That
 * stands in for a countersignature that was lost with its zone before it reached the payer's.
 */
final class CreditRanges {
  /** Unconfirmed transfers are the newest of their link. */
  private static final int MAX_RANGES = 16;

  /**
   * The transfers after {@code priorCount} up to {@code count} were credited after block {@code
   * priorHeight}.
   *
   * @param amount their sum, less those that {@link #takeCreditHeight} has located. It bounds what
   *     a stolen key of the payer's zone can take from the recipient's
   */
  private record Range(long priorCount, long count, long priorHeight, Int128 amount) {
    boolean covers(Instruction.Debit debit) {
      return debit.linkSequence() > priorCount
          && debit.linkSequence() <= count
          && !Int128.of(debit.amount()).isGreaterThan(amount);
    }
  }

  private final BlobMap links;

  CreditRanges(TableSet tables) {
    links = new BlobMap(tables);
  }

  /** Records what books of {@code recipient} have received since those of {@code priorHeight}. */
  void addRange(int sender, int recipient, long priorHeight, LinkTotals prior, LinkTotals signed) {
    if (signed.receivedCount() <= prior.receivedCount()) {
      return;
    }
    long key = toKey(sender, recipient);
    List<Range> ranges = readRanges(key);
    Int128 amount = signed.receivedAmount().subtract(prior.receivedAmount()).max(Int128.ZERO);
    ranges.add(new Range(prior.receivedCount(), signed.receivedCount(), priorHeight, amount));
    writeRanges(key, ranges.subList(Math.max(0, ranges.size() - MAX_RANGES), ranges.size()));
  }

  boolean covers(Instruction.Debit debit) {
    return readRanges(toKey(debit)).stream().anyMatch(range -> range.covers(debit));
  }

  /** Returns the lowest height at which {@code debit}, which a range covers, was credited. */
  long takeCreditHeight(Instruction.Debit debit) {
    List<Range> ranges = readRanges(toKey(debit));
    Range range = ranges.stream().filter(it -> it.covers(debit)).findFirst().orElseThrow();
    ranges.set(
        ranges.indexOf(range),
        new Range(
            range.priorCount,
            range.count,
            range.priorHeight,
            range.amount.subtract(debit.amount())));
    writeRanges(toKey(debit), ranges);
    return range.priorHeight + 1;
  }

  private List<Range> readRanges(long key) {
    List<Range> ranges = new ArrayList<>();
    VarintReader in = links.findBlob(key);
    while (in != null && in.hasRemaining()) {
      ranges.add(new Range(in.readLong(), in.readLong(), in.readLong(), in.readInt128()));
    }
    return ranges;
  }

  private void writeRanges(long key, List<Range> ranges) {
    VarintWriter out = new VarintWriter();
    for (Range range : ranges) {
      out.writeLong(range.priorCount)
          .writeLong(range.count)
          .writeLong(range.priorHeight)
          .writeInt128(range.amount);
    }
    links.putBlob(key, out);
  }

  private static long toKey(Instruction.Debit debit) {
    return toKey(debit.sender().zone(), debit.recipient().zone());
  }

  private static long toKey(int sender, int recipient) {
    return (long) sender << Integer.SIZE | recipient;
  }
}
