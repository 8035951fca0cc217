package io.nereid.testkit.chaos.exit;

import io.nereid.testkit.load.Payment;
import io.nereid.testkit.load.Shard;
import io.nereid.testkit.load.Workload;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A background load, with a given number of funded channels in zone 0. The first of those channels
 * each make two payments at the start, so that they have a stale state. Thread-safe.
 */
final class CrowdWorkload implements Workload {
  static final int ZONE = 0;
  static final int PAYMENTS_PER_SPENDER = 2;

  /** The spenders add up to 8,000 payments a second, and take at least two seconds. */
  private static final long MIN_SPENDING_GAP_NANOS = 125_000;

  private static final long MIN_SPENDING_NANOS = 2_000_000_000;

  /** The spending is preparation, so it waits for a slow cluster instead of expiring. */
  private static final int MAX_OUTSTANDING = 200 * Runtime.getRuntime().availableProcessors();

  /** The funded channels of zone 0, of which the first {@code spenderCount} spend at the start. */
  record Crowd(int channelCount, long balance, int spenderCount) {
    static final Crowd NONE = new Crowd(0, 0, 0);
  }

  private final Workload background;
  private final int zoneCount;
  private final Crowd crowd;
  private final List<Integer> fundedZones;
  private final Queue<Payment> repeats = new ConcurrentLinkedQueue<>();
  private final Set<Integer> silentZones = ConcurrentHashMap.newKeySet();
  private volatile LongSupplier outstandingCount = () -> Long.MAX_VALUE;

  CrowdWorkload(Workload background, int zoneCount, Crowd crowd, List<Integer> fundedZones) {
    this.fundedZones = fundedZones;
    this.background = background;
    this.zoneCount = zoneCount;
    this.crowd = crowd;
  }

  /** Lets the spenders pay whenever {@code outstandingCount} shows no backlog. */
  void startSpending(LongSupplier outstandingCount) {
    this.outstandingCount = outstandingCount;
  }

  /** Offers {@code missed} again if it is a spender's, whose indexes are negative. */
  void repeatPayment(Payment missed) {
    if (missed.index() < 0) {
      repeats.add(missed);
    }
  }

  /** Drops the later payments from {@code zone}, which nothing could ever answer. */
  void silenceZone(int zone) {
    silentZones.add(zone);
  }

  @Override
  public int getAccountCount() {
    return Math.max(background.getAccountCount(), crowd.channelCount * zoneCount);
  }

  @Override
  public long getInitialBalance(int account) {
    if (account < background.getAccountCount()) {
      return background.getInitialBalance(account);
    }
    return fundedZones.contains(account % zoneCount) ? crowd.balance : 0;
  }

  @Override
  public Duration getDuration() {
    return background.getDuration();
  }

  @Override
  public Duration getWarmUp() {
    return Duration.ZERO;
  }

  @Override
  public int findBusiestZone() {
    return ZONE;
  }

  @Override
  public Iterator<Payment> iteratePayments(Shard shard) {
    Iterator<Payment> others = background.iteratePayments(shard);
    int spendingCount = crowd.spenderCount * PAYMENTS_PER_SPENDER;
    long gapNanos =
        Math.max(MIN_SPENDING_GAP_NANOS, MIN_SPENDING_NANOS / Math.max(1, spendingCount));
    return new Iterator<>() {
      private @Nullable Payment nextOther = pollOther();
      private int spendingIndex;
      private long spendingOffset;

      @Override
      public boolean hasNext() {
        return nextOther != null;
      }

      @Override
      public Payment next() {
        Payment other = Objects.requireNonNull(nextOther);
        Payment it = repeats.poll();
        if (it != null) {
          return Payment.of(it.index(), other.offsetNanos(), it.sender(), it.recipient(), 1);
        }
        if (outstandingCount.getAsLong() >= MAX_OUTSTANDING) {
          spendingOffset = other.offsetNanos();
        } else if (spendingIndex < spendingCount && spendingOffset <= other.offsetNanos()) {
          long offset = spendingOffset;
          spendingOffset += gapNanos;
          int sender = spendingIndex++ / PAYMENTS_PER_SPENDER * zoneCount + ZONE;
          // The recipient is the sender's neighbour in the next zone, which does not exit.
          return Payment.of(-spendingIndex, offset, sender, sender + 1, 1);
        }
        nextOther = pollOther();
        return other;
      }

      private @Nullable Payment pollOther() {
        while (others.hasNext()) {
          Payment payment = others.next();
          if (!silentZones.contains(payment.sender() % zoneCount)) {
            return payment;
          }
        }
        return null;
      }
    };
  }
}
