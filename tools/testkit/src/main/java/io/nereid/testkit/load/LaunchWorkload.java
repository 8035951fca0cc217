package io.nereid.testkit.load;

import io.nereid.protocol.core.Ranges;
import java.time.Duration;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A generated workload, and beside it a launch day: one float channel tops new wallets up, and they
 * make their first payments. The float and then the wallets follow the base's accounts.
 */
public final class LaunchWorkload implements Workload {
  /**
   * The accounts of the launch. The wallets follow {@code floatAccount}.
   *
   * @param keySeed selects the wallets' keys, which have home zones
   */
  public record Accounts(int floatAccount, long keySeed) {
    public boolean isNewWallet(int account) {
      return account > floatAccount;
    }
  }

  /** Not every user who is topped up pays at once. */
  private static final double TOP_UPS_PER_FIRST_PAYMENT = 2.5;

  private static final long TOP_UP_AMOUNT = 2_000;

  /** The first payments start this much later than the top-ups. */
  private static final long HEAD_START_NANOS = Duration.ofSeconds(2).toNanos();

  private final GeneratedWorkload base;
  private final Accounts accounts;
  private final int walletCount;

  /** The times, merchants and amounts of the first payments. */
  private final GeneratedWorkload firstPayments;

  /** {@code launchRate} is the first payments a second. */
  public LaunchWorkload(GeneratedWorkload base, double launchRate) {
    GeneratedWorkload.requireRate("launch-rate", launchRate, 1, 1_000_000);
    double seconds = base.warmUp().plus(base.duration()).toNanos() / 1e9;
    long topUpCount = (long) Math.ceil(launchRate * TOP_UPS_PER_FIRST_PAYMENT * seconds);
    this.base = base;
    this.accounts = new Accounts(base.getAccountCount(), base.seed());
    this.walletCount =
        (int)
            Ranges.require(
                "the number of new wallets",
                topUpCount,
                1,
                AccountTable.MAX_ACCOUNTS - 1L - base.getAccountCount());
    this.firstPayments =
        new GeneratedWorkload(
            base.zones(),
            base.shoppers(),
            base.merchants(),
            launchRate,
            launchRate * (base.hotRate() / base.rate()),
            0,
            base.skew(),
            base.warmUp(),
            base.duration(),
            ~base.seed());
  }

  public GeneratedWorkload getBase() {
    return base;
  }

  public double getLaunchRate() {
    return firstPayments.rate();
  }

  @Override
  public Accounts getLaunchAccounts() {
    return accounts;
  }

  /** Numbers the payments of all shards in the order of their offsets. */
  @Override
  public Iterator<Payment> iteratePayments(Shard shard) {
    Merger merger =
        new Merger(
            List.of(base.iteratePayments(Shard.ALL), iterateTopUps(), iterateFirstPayments()));
    return Stream.iterate(merger.poll(), Objects::nonNull, _ -> merger.poll())
        .filter(payment -> shard.ownsAccount(payment.sender()))
        .iterator();
  }

  private Iterator<Payment> iterateTopUps() {
    double intervalNanos = 1e9 / (getLaunchRate() * TOP_UPS_PER_FIRST_PAYMENT);
    int floatAccount = accounts.floatAccount;
    return IntStream.range(0, walletCount)
        .mapToObj(
            wallet ->
                Payment.of(
                    0,
                    (long) (wallet * intervalNanos) - getWarmUp().toNanos(),
                    floatAccount,
                    floatAccount + 1 + wallet,
                    TOP_UP_AMOUNT))
        .iterator();
  }

  private Iterator<Payment> iterateFirstPayments() {
    long firstOffset = HEAD_START_NANOS - getWarmUp().toNanos();
    AtomicInteger lastWallet = new AtomicInteger(accounts.floatAccount);
    return firstPayments
        .streamPayments(Shard.ALL)
        .filter(payment -> payment.offsetNanos() >= firstOffset)
        .limit(walletCount)
        .map(
            payment ->
                Payment.of(
                    0,
                    payment.offsetNanos(),
                    lastWallet.incrementAndGet(),
                    payment.recipient(),
                    Math.min(payment.amount(), TOP_UP_AMOUNT)))
        .iterator();
  }

  @Override
  public int getAccountCount() {
    return accounts.floatAccount + 1 + walletCount;
  }

  @Override
  public long getInitialBalance(int account) {
    if (account == accounts.floatAccount) {
      // Twice, since a run that keeps balances accepts half.
      return 2 * TOP_UP_AMOUNT * walletCount;
    }
    return accounts.isNewWallet(account) ? 0 : base.getInitialBalance(account);
  }

  @Override
  public boolean mayPay(Shard shard, int account) {
    return accounts.isNewWallet(account)
        ? shard.ownsAccount(accounts.floatAccount)
        : base.mayPay(shard, account);
  }

  @Override
  public boolean allowsCrossZoneFunding() {
    return false;
  }

  @Override
  public double computeMeanRate() {
    return base.rate() + getLaunchRate() * (1 + TOP_UPS_PER_FIRST_PAYMENT);
  }

  @Override
  public Duration getDuration() {
    return base.getDuration();
  }

  @Override
  public Duration getWarmUp() {
    return base.getWarmUp();
  }

  @Override
  public int findBusiestZone() {
    return base.findBusiestZone();
  }

  /** Interleaves sequences of payments by their offsets. */
  private static final class Merger {
    private record Head(Payment payment, Iterator<Payment> rest) {}

    private final Queue<Head> heads =
        new PriorityQueue<>(Comparator.comparingLong(head -> head.payment.offsetNanos()));
    private long index;

    Merger(List<Iterator<Payment>> sources) {
      sources.forEach(this::advance);
    }

    @Nullable Payment poll() {
      Head head = heads.poll();
      if (head == null) {
        return null;
      }
      advance(head.rest);
      Payment next = head.payment;
      return Payment.of(
          index++, next.offsetNanos(), next.sender(), next.recipient(), next.amount());
    }

    private void advance(Iterator<Payment> source) {
      if (source.hasNext()) {
        heads.add(new Head(source.next(), source));
      }
    }
  }
}
