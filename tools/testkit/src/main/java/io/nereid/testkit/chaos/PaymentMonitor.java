package io.nereid.testkit.chaos;

import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.block.RefusalReason;
import io.nereid.testkit.check.HistoryChecker;
import io.nereid.testkit.check.probe.LoadRecorder;
import io.nereid.testkit.load.Payment;
import io.nereid.testkit.load.PaymentResult;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Records the load, and tells scenarios how its payments fare. Thread-safe. */
public final class PaymentMonitor extends LoadRecorder {
  private final int zoneCount;

  /** By sender and recipient zone, the latest scheduled send of a payment with that result. */
  private final AtomicLongArray finalSendTimes;

  private final AtomicLongArray linkDownSendTimes;
  private final AtomicLong offeredCount = new AtomicLong();
  private final AtomicLong finishedCount = new AtomicLong();
  private final AtomicLong finalCount = new AtomicLong();
  private final Map<String, Long> missCounts = new ConcurrentHashMap<>();
  private final Map<Payment, Long> offerTimes = new ConcurrentHashMap<>();
  private final Recorder latencies = new Recorder(2);
  private volatile Payment lastFinal = Payment.of(0, 0, 0, 0, 1);
  private final AtomicLong maxWatchedNanos = new AtomicLong();
  private volatile long watchStartTime = System.nanoTime();
  private volatile boolean isLoading;
  private volatile Consumer<Payment> missListener = _ -> {};

  PaymentMonitor(HistoryChecker checker, int zoneCount) {
    super(checker);
    this.zoneCount = zoneCount;
    long[] never = new long[zoneCount * zoneCount];
    Arrays.fill(never, System.nanoTime());
    this.finalSendTimes = new AtomicLongArray(never);
    this.linkDownSendTimes = new AtomicLongArray(never);
  }

  @Override
  public void onProgress(Phase phase, long completed, long total) {
    isLoading = phase == Phase.LOAD;
  }

  @Override
  public void onOffered(Payment payment, long latenessNanos) {
    offeredCount.addAndGet(isLoading ? 1 : 0);
    if (isLoading) {
      offerTimes.put(payment, System.nanoTime());
    }
  }

  @Override
  public void onFinished(PaymentResult result) {
    if (!isLoading) {
      return;
    }
    finishedCount.incrementAndGet();
    offerTimes.remove(result.payment());
    Payment payment = result.payment();
    int route = payment.sender() % zoneCount * zoneCount + payment.recipient() % zoneCount;
    long sendTime = System.nanoTime() - result.latencyNanos();
    if (result.status() == PaymentResult.Status.FINAL) {
      finalCount.incrementAndGet();
      finalSendTimes.accumulateAndGet(route, sendTime, Math::max);
      latencies.recordValue(Math.max(0, result.latencyNanos() / 1_000_000));
      if (sendTime - watchStartTime >= 0) {
        maxWatchedNanos.accumulateAndGet(result.latencyNanos(), Math::max);
      }
      lastFinal = payment;
      return;
    }
    missCounts.merge(result.reason(), 1L, Long::sum);
    missListener.accept(payment);
    if (result.outcome() instanceof Outcome.Refused refused
        && refused.reason() == RefusalReason.LINK_DOWN) {
      linkDownSendTimes.accumulateAndGet(route, sendTime, Math::max);
    }
  }

  /** Returns whether a payment that was due after {@code time}, a {@code nanoTime}, is final. */
  public boolean hasFinalSince(long time, int senderZone, int recipientZone) {
    return finalSendTimes.get(senderZone * zoneCount + recipientZone) - time > 0;
  }

  /** Like {@link #hasFinalSince}, for a refusal with {@code link_down}. */
  public boolean hasLinkDownSince(long time, int senderZone, int recipientZone) {
    return linkDownSendTimes.get(senderZone * zoneCount + recipientZone) - time > 0;
  }

  /** {@code listener} receives each payment that did not become final, on the load's loop. */
  public void setMissListener(Consumer<Payment> listener) {
    missListener = listener;
  }

  public long getFinalCount() {
    return finalCount.get();
  }

  public long getOfferedCount() {
    return offeredCount.get();
  }

  public long getOutstandingCount() {
    return offeredCount.get() - finishedCount.get();
  }

  /** Returns, by reason, how many payments did not become final. */
  public Map<String, Long> getMissCounts() {
    return new TreeMap<>(missCounts);
  }

  /** Returns the latencies of the final payments since the last call, in milliseconds. */
  public Histogram takeLatencies() {
    return latencies.getIntervalHistogram();
  }

  /** Returns whether a payment that was offered before {@code time} has no result yet. */
  public boolean hasOpenPaymentBefore(long time) {
    return offerTimes.values().stream().anyMatch(offerTime -> offerTime - time < 0);
  }

  /** Starts {@link #getMaxWatchedMillis} again, without the payments that were due earlier. */
  public void startWatch() {
    watchStartTime = System.nanoTime();
    maxWatchedNanos.set(0);
  }

  /** Returns the longest latency of a final payment that was due since {@link #startWatch}. */
  public long getMaxWatchedMillis() {
    return maxWatchedNanos.get() / 1_000_000;
  }

  Payment getLastFinal() {
    return lastFinal;
  }
}
