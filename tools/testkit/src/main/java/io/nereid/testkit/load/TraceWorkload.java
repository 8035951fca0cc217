package io.nereid.testkit.load;

import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Ranges;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A recorded workload. It is replayed sequentially first, which tells each row how much income from
 * earlier rows it may spend. A concurrent run then has the same outcomes as that replay.
 */
public final class TraceWorkload implements Workload {
  /** One payment of the trace. */
  public record Row(long offsetMicros, int sender, int recipient, long amount) {}

  private final int zones;
  private final int accountCount;
  private final Duration warmUp;
  private final List<Payment> payments;

  /** {@code rows} name accounts below {@code accountCount}. */
  public TraceWorkload(List<Row> rows, int zones, int accountCount) {
    this(rows, zones, accountCount, Duration.ZERO);
  }

  /** The rows of the {@code warmUp} have negative offsets. */
  TraceWorkload(List<Row> rows, int zones, int accountCount, Duration warmUp) {
    this.warmUp = warmUp;
    this.zones = (int) Ranges.require("zones", zones, 1, Genesis.MAX_ZONES);
    this.accountCount =
        (int) Ranges.require("account count", accountCount, 2, AccountTable.MAX_ACCOUNTS);
    this.payments = replayPayments(schedulePayments(rows));
  }

  /** Returns the payments a second. A trace that is shorter than a second counts as one second. */
  @Override
  public double computeMeanRate() {
    return (double) payments.size() / Math.max(1, getDuration().plus(warmUp).toSeconds());
  }

  @Override
  public int getAccountCount() {
    return accountCount;
  }

  @Override
  public long getInitialBalance(int account) {
    return DEFAULT_BALANCE;
  }

  @Override
  public Duration getDuration() {
    return Duration.ofNanos(payments.isEmpty() ? 0 : payments.getLast().offsetNanos());
  }

  @Override
  public Duration getWarmUp() {
    return warmUp;
  }

  @Override
  public Iterator<Payment> iteratePayments(Shard shard) {
    if (shard.count() > 1) {
      throw new IllegalArgumentException("a trace needs 1 shard, not " + shard.count());
    }
    return payments.iterator();
  }

  @Override
  public int findBusiestZone() {
    long[] entryCounts = new long[zones];
    for (Payment payment : payments) {
      entryCounts[payment.sender() % zones]++;
      entryCounts[payment.recipient() % zones]++;
    }
    return IntStream.range(0, zones)
        .boxed()
        .max(Comparator.comparingLong(zone -> entryCounts[zone]))
        .orElseThrow();
  }

  /** Sorts by offset. A row is never scheduled before an earlier row of its sender. */
  private List<Payment> schedulePayments(List<Row> rows) {
    long[] lastOffsets = new long[accountCount];
    Arrays.fill(lastOffsets, -warmUp.toNanos());
    List<Payment> scheduled = new ArrayList<>(rows.size());
    for (Row row : rows) {
      long offset = Math.max(lastOffsets[row.sender], row.offsetMicros * 1_000);
      lastOffsets[row.sender] = offset;
      scheduled.add(Payment.of(scheduled.size(), offset, row.sender, row.recipient, row.amount));
    }
    scheduled.sort(Comparator.comparingLong(Payment::offsetNanos));
    return scheduled;
  }

  private List<Payment> replayPayments(List<Payment> scheduled) {
    long[] income = new long[accountCount];
    long[] spending = new long[accountCount];
    List<Payment> replayed = new ArrayList<>(scheduled.size());
    for (Payment payment : scheduled) {
      int sender = payment.sender();
      boolean funded = payment.amount() <= DEFAULT_BALANCE + income[sender] - spending[sender];
      replayed.add(
          new Payment(
              payment.index(),
              payment.offsetNanos(),
              sender,
              payment.recipient(),
              payment.amount(),
              income[sender],
              funded));
      if (funded) {
        spending[sender] += payment.amount();
        income[payment.recipient()] += payment.amount();
      }
    }
    return replayed;
  }
}
