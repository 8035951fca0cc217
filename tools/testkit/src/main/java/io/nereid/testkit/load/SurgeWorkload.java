package io.nereid.testkit.load;

import java.time.Duration;
import java.util.Iterator;

/**
 * A generated workload whose rate changes for the middle half of the measured interval. Its clients
 * obey backpressure, so that the last quarter shows the network's recovery and not their backlog.
 */
public final class SurgeWorkload implements Workload {
  private static final int MAX_SPEED = 1_000;

  private final GeneratedWorkload base;
  private final double surgeRate;

  /** The same payments at the base rate throughout. */
  private final GeneratedWorkload source;

  public SurgeWorkload(GeneratedWorkload base, double surgeRate) {
    GeneratedWorkload.requireRate("surge-rate", surgeRate, base.rate(), MAX_SPEED * base.rate());
    this.base = base;
    this.surgeRate = surgeRate;
    this.source =
        base.withDurations(
            base.warmUp(),
            Duration.ofNanos((long) (base.duration().toNanos() * (1 + getSpeed()) / 2)));
  }

  public GeneratedWorkload getBase() {
    return base;
  }

  public double getSurgeRate() {
    return surgeRate;
  }

  @Override
  public Iterator<Payment> iteratePayments(Shard shard) {
    return source
        .streamPayments(shard)
        .map(payment -> payment.withOffset(compressOffset(payment.offsetNanos())))
        .iterator();
  }

  private long compressOffset(long sourceNanos) {
    double quarterNanos = base.duration().toNanos() / 4.0;
    double surgeNanos = Math.clamp(sourceNanos - quarterNanos, 0, 2 * quarterNanos * getSpeed());
    return sourceNanos - (long) (surgeNanos * (1 - 1 / getSpeed()));
  }

  private double getSpeed() {
    return surgeRate / base.rate();
  }

  @Override
  public boolean obeysBackpressure() {
    return true;
  }

  @Override
  public double computeMeanRate() {
    return (base.rate() + surgeRate) / 2;
  }

  @Override
  public int getAccountCount() {
    return base.getAccountCount();
  }

  @Override
  public boolean mayPay(Shard shard, int account) {
    return base.mayPay(shard, account);
  }

  @Override
  public long getInitialBalance(int account) {
    return source.getInitialBalance(account);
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
}
