package io.nereid.testkit.chaos;

import io.nereid.testkit.load.GeneratedWorkload;
import io.nereid.testkit.load.Payment;
import io.nereid.testkit.load.Shard;
import io.nereid.testkit.load.Workload;
import java.time.Duration;
import java.util.Iterator;

/** A workload whose speed changes, and which stops, on request. Thread-safe. */
final class ControlledWorkload implements Workload {
  /** No scenario outlasts the requested duration by more. */
  private static final Duration EXTENSION = Duration.ofHours(12);

  private final Workload delegate;
  private volatile double speed = 1;
  private volatile boolean isStopped;
  private volatile boolean obeysBackpressure;

  ControlledWorkload(Workload delegate) {
    this.delegate = delegate;
  }

  /** Returns a generated workload that goes on until it is stopped, and a trace unchanged. */
  static Workload extendDuration(Workload workload) {
    return workload instanceof GeneratedWorkload it
        ? it.withDurations(Duration.ZERO, it.duration().plus(EXTENSION))
        : workload;
  }

  /** Multiplies the rate of the later payments by {@code factor}. */
  void setSpeed(double factor) {
    speed = factor;
  }

  void enableBackpressure() {
    obeysBackpressure = true;
  }

  @Override
  public boolean obeysBackpressure() {
    return obeysBackpressure;
  }

  void stop() {
    isStopped = true;
  }

  @Override
  public Iterator<Payment> iteratePayments(Shard shard) {
    Iterator<Payment> payments = delegate.iteratePayments(shard);
    return new Iterator<>() {
      private long sourceOffset;
      private double scaledOffset;

      @Override
      public boolean hasNext() {
        return !isStopped && payments.hasNext();
      }

      @Override
      public Payment next() {
        Payment it = payments.next();
        scaledOffset += (it.offsetNanos() - sourceOffset) / speed;
        sourceOffset = it.offsetNanos();
        return it.withOffset((long) scaledOffset);
      }
    };
  }

  @Override
  public int getAccountCount() {
    return delegate.getAccountCount();
  }

  @Override
  public long getInitialBalance(int account) {
    return delegate.getInitialBalance(account);
  }

  @Override
  public boolean allowsCrossZoneFunding() {
    return delegate.allowsCrossZoneFunding();
  }

  @Override
  public Duration getDuration() {
    return delegate.getDuration();
  }

  @Override
  public Duration getWarmUp() {
    return delegate.getWarmUp();
  }

  @Override
  public int findBusiestZone() {
    return delegate.findBusiestZone();
  }
}
