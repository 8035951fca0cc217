package io.nereid.testkit.bench;

import io.nereid.testkit.bench.merchants.Merchants;
import io.nereid.testkit.load.LoadEngine;
import io.nereid.testkit.load.Payment;
import io.nereid.testkit.load.PaymentResult;
import io.nereid.testkit.load.VisitObserver;
import io.nereid.testkit.load.VisitTiming;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Measures what only wallets have: the stages, the merchant's wait, and the shopper's reads. A
 * payment counts in its payer's shard, which asks its merchant's shard for the latency.
 */
final class WalletRecorder implements VisitObserver, Merchants.Listener {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final IntPredicate isMerchant;
  private final BenchRecorder recorder;

  /** Owned by the engine's loop until the load has ended. */
  private final ReceiptLog payerLog = new ReceiptLog();

  /** Guarded by {@code this}. */
  private final ResultTable payeeResults = new ResultTable();

  private final Histogram balanceReads = new ConcurrentHistogram(3);
  private final Histogram historyReads = new ConcurrentHistogram(3);
  private volatile long lastVerifiedTime;

  WalletRecorder(IntPredicate isMerchant, BenchRecorder recorder) {
    this.isMerchant = isMerchant;
    this.recorder = recorder;
  }

  /** Records a measured payment, or defers it until its merchant's latency is known. */
  void recordResult(PaymentResult result) {
    Payment payment = result.payment();
    if (result.status() == PaymentResult.Status.FINAL && isMerchant.test(payment.recipient())) {
      payerLog.add(payment, result.latencyNanos());
      return;
    }
    recorder.recordResult(result);
    if (payment.funded()) {
      long nanos = Tally.getCountedNanos(result);
      recorder.tally.recordParties(payment, nanos, nanos);
    }
  }

  @Override
  public synchronized void onVerified(long index, long nanos) {
    if (payeeResults.getLatencyNanos(index) > 0) {
      onViolation("a merchant was given payment " + index + " twice");
    }
    // A latency of 0 means that there is none.
    payeeResults.recordResult(createResult(Payment.of(index, 0, 0, 0, 0), Math.max(1_000, nanos)));
    lastVerifiedTime = System.nanoTime();
  }

  @Override
  public void onViolation(String description) {
    recorder.violations.add(description);
  }

  @Override
  public void onRequest() {
    recorder.recordRequest();
  }

  @Override
  public void onRequestFailure(String cause) {
    recorder.recordRetryCause(cause);
  }

  @Override
  public void onReceipt(Payment payment, VisitTiming timing) {
    recorder.recordAdmitted(payment, timing.exchangeNanos() + timing.verificationNanos());
    Histograms.recordNanos(recorder.lateness, timing.latenessNanos());
    recorder.tally.stages.recordReceipt(timing);
  }

  @Override
  public void onRead(Read read, long latencyNanos) {
    Histograms.recordNanos(read == Read.BALANCE ? balanceReads : historyReads, latencyNanos);
  }

  /**
   * Records each deferred payment with the later of its two latencies. All shards call it after
   * their load.
   */
  void joinMerchants(ShardExchange shards) throws InterruptedException {
    int shardCount = shards.getShard().count();
    List<IntStream.Builder> indexes =
        Stream.generate(IntStream::builder).limit(shardCount).toList();
    payerLog.read(
        (payment, _) -> indexes.get(payment.recipient() % shardCount).add((int) payment.index()));
    Map<Integer, int[]> dueIndexes =
        shards.exchange(shard -> indexes.get(shard.index()).build().toArray(), int[].class);
    lastVerifiedTime = System.nanoTime();
    for (int[] due : dueIndexes.values()) {
      waitForCredits(due);
    }
    Map<Integer, long[]> payeeLatencies =
        shards.exchange(
            shard ->
                IntStream.of(dueIndexes.getOrDefault(shard.index(), new int[0]))
                    .mapToLong(this::getPayeeNanos)
                    .toArray(),
            long[].class);
    int[] positions = new int[shardCount];
    payerLog.read(
        (payment, payerNanos) -> {
          int shard = payment.recipient() % shardCount;
          long[] latencies = payeeLatencies.get(shard);
          recordPayment(payment, payerNanos, latencies == null ? 0 : latencies[positions[shard]++]);
        });
    recorder.tally.addLatencies(Tally.Series.BALANCE_READ, balanceReads.copy());
    recorder.tally.addLatencies(Tally.Series.HISTORY_READ, historyReads.copy());
  }

  /** Returns early once no merchant has verified anything for a payment's timeout. */
  private void waitForCredits(int[] indexes) throws InterruptedException {
    for (int index : indexes) {
      while (getPayeeNanos(index) == 0
          && System.nanoTime() - lastVerifiedTime < LoadEngine.PAYMENT_TIMEOUT.toNanos()) {
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private synchronized long getPayeeNanos(int index) {
    return payeeResults.getLatencyNanos(index);
  }

  /** {@code verifiedNanos} is 0 if the merchant has not verified the payment. */
  private void recordPayment(Payment payment, long payerNanos, long verifiedNanos) {
    if (verifiedNanos == 0) {
      recorder.tally.recordMiss("merchant_never_verified");
    }
    long payeeNanos = verifiedNanos == 0 ? LoadEngine.PAYMENT_TIMEOUT.toNanos() : verifiedNanos;
    recorder.tally.recordParties(payment, payerNanos, payeeNanos);
    recorder.recordResult(createResult(payment, Math.max(payerNanos, payeeNanos)));
  }

  private static PaymentResult createResult(Payment payment, long latencyNanos) {
    return new PaymentResult(payment, PaymentResult.Status.FINAL, "", latencyNanos, null);
  }
}
