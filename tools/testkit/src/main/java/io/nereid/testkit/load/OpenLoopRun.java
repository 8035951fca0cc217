package io.nereid.testkit.load;

import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Offers each payment at its scheduled time, whatever is outstanding. Owned by the event loop. */
final class OpenLoopRun {
  /** At high rates a timer for each payment would cost more than this delay, which is measured. */
  private static final long MIN_TICK_NANOS = 250_000;

  /** After a stall, outcomes are processed between parts of the backlog. */
  private static final int MAX_EVENTS_PER_TICK = 4_096;

  /** The part of the warm-up over which the rate of ramped payments rises. */
  private static final double RAMP_SHARE = 2.0 / 3;

  private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;
  private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(100);

  private final LoadContext context;
  private final EventLoop loop;
  private final Workload workload;
  private final Iterator<Payment> payments;
  private final long startTime;
  private final PaymentDriver driver;
  private final CompletableFuture<List<UnknownPayment>> result = new CompletableFuture<>();
  private final Cancellable progressTimer;
  private Cancellable drainTimer = () -> {};
  private final Deque<Payment> prepared = new ArrayDeque<>();
  private @Nullable Payment next;

  OpenLoopRun(
      LoadContext context,
      SubmissionPath.Factory pathFactory,
      Workload workload,
      Shard shard,
      long startTime) {
    this.context = context;
    this.loop = context.getLoop();
    this.workload = workload;
    this.payments = workload.iteratePayments(shard);
    this.startTime = startTime;
    this.driver = new PaymentDriver(context, pathFactory, startTime, _ -> finishIfDrained());
    this.progressTimer = loop.scheduleRepeating(PROGRESS_INTERVAL, this::reportProgress);
  }

  /** Completes when every payment has a result, with those whose outcome is unknown. */
  CompletableFuture<List<UnknownPayment>> start(Duration drainTimeout) {
    context.observer().onProgress(LoadObserver.Phase.LOAD, 0, getTotalMillis());
    next = pollPayment();
    offerDuePayments(drainTimeout);
    return result;
  }

  private void offerDuePayments(Duration drainTimeout) {
    long offset = loop.nanoTime() - startTime;
    int count = 0;
    while (getNextEventOffset() <= offset && count < MAX_EVENTS_PER_TICK) {
      if (!prepared.isEmpty() && getNextOfferOffset() <= offset) {
        offer(prepared.remove());
      } else if (next != null) {
        driver.prepare(next);
        prepared.add(next);
        next = pollPayment();
      }
      count++;
    }
    if (next == null && prepared.isEmpty()) {
      drainTimer = loop.schedule(drainTimeout, this::finish);
      finishIfDrained();
    } else {
      long tickNanos = Math.max(MIN_TICK_NANOS, driver.getAdvanceNanos() / 4);
      long delay =
          count == MAX_EVENTS_PER_TICK
              ? 0
              : Math.max(getNextEventOffset() - offset, count > 0 ? tickNanos : 0);
      loop.schedule(Duration.ofNanos(delay), () -> offerDuePayments(drainTimeout));
    }
  }

  /** Returns when the next payment is to be prepared or offered. */
  private long getNextEventOffset() {
    return Math.min(
        getNextOfferOffset(),
        next == null ? Long.MAX_VALUE : next.offsetNanos() - driver.getLeadNanos());
  }

  private long getNextOfferOffset() {
    return prepared.isEmpty()
        ? Long.MAX_VALUE
        : prepared.element().offsetNanos() - driver.getAdvanceNanos();
  }

  private void offer(Payment payment) {
    if (workload.obeysBackpressure() && context.isBacklogged(payment.sender())) {
      driver.decline(payment);
    } else {
      driver.offer(payment);
    }
  }

  private @Nullable Payment pollPayment() {
    while (payments.hasNext()) {
      Payment payment = payments.next();
      if (isWithinRamp(payment) || !driver.isRamped(payment)) {
        return payment;
      }
    }
    return null;
  }

  /** At the full rate, code that is not compiled yet would leave a backlog after the warm-up. */
  private boolean isWithinRamp(Payment payment) {
    double warmUpNanos = (double) workload.getWarmUp().toNanos();
    // The multiples of the golden ratio spread evenly over the unit interval.
    double threshold = payment.index() * GOLDEN_RATIO % 1;
    return payment.offsetNanos() + warmUpNanos >= warmUpNanos * RAMP_SHARE * threshold;
  }

  private void finishIfDrained() {
    if (next == null && prepared.isEmpty() && driver.getOutstandingCount() == 0) {
      loop.execute(this::finish);
    }
  }

  /** Ends the run. The outstanding payments become unknown. */
  void finish() {
    if (!result.isDone()) {
      progressTimer.cancel();
      drainTimer.cancel();
      List<UnknownPayment> unknown = driver.abort();
      context.observer().onProgress(LoadObserver.Phase.LOAD, getTotalMillis(), getTotalMillis());
      result.complete(unknown);
    }
  }

  private void reportProgress() {
    long elapsed = (loop.nanoTime() - startTime) / 1_000_000 + workload.getWarmUp().toMillis();
    if (elapsed > 0 && elapsed < getTotalMillis()) {
      context.observer().onProgress(LoadObserver.Phase.LOAD, elapsed, getTotalMillis());
    }
  }

  private long getTotalMillis() {
    return workload.getWarmUp().plus(workload.getDuration()).toMillis();
  }
}
