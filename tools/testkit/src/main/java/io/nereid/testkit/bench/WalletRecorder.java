package io.nereid.testkit.bench;

import io.nereid.testkit.bench.merchants.Merchants;
import io.nereid.testkit.load.LoadEngine;
import io.nereid.testkit.load.Payment;
import io.nereid.testkit.load.PaymentResult;
import io.nereid.testkit.load.Shard;
import io.nereid.testkit.load.WalletVisits;
import java.io.IOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Measures what only wallets have: the merchant's wait, and the shopper's reads. Thread-safe. */
final class WalletRecorder implements WalletVisits.ReadObserver, Merchants.Listener {
  /** One shard's measurements. Histograms and logs are Base64. */
  public record Encoded(
      String payerLog, String payeeLog, Map<WalletVisits.Read, String> readHistograms) {}

  private final int firstMerchant;
  private final Violations violations;
  private final ReceiptLog payerLog = new ReceiptLog();
  private final ReceiptLog payeeLog = new ReceiptLog();
  private final Map<WalletVisits.Read, Histogram> reads = new EnumMap<>(WalletVisits.Read.class);
  private final AtomicLong unverifiedCount = new AtomicLong();
  private volatile long lastVerifiedTime = System.nanoTime();

  WalletRecorder(int firstMerchant, Violations violations) {
    this.firstMerchant = firstMerchant;
    this.violations = violations;
    for (WalletVisits.Read read : WalletVisits.Read.values()) {
      reads.put(read, new ConcurrentHistogram(3));
    }
  }

  /** Returns true if {@code result} is complete only once its merchant has verified it. */
  boolean deferResult(PaymentResult result) {
    Payment payment = result.payment();
    if (result.status() != PaymentResult.Status.FINAL || payment.recipient() < firstMerchant) {
      return false;
    }
    unverifiedCount.incrementAndGet();
    if (payment.offsetNanos() >= 0) {
      payerLog.add(payment.index(), payment.offsetNanos(), result.latencyNanos());
    }
    return true;
  }

  @Override
  public void onVerified(long index, long nanos) {
    payeeLog.add(index, 0, nanos);
    unverifiedCount.decrementAndGet();
    lastVerifiedTime = System.nanoTime();
  }

  @Override
  public void onViolation(String description) {
    violations.add(description);
  }

  @Override
  public void onRead(WalletVisits.Read read, long latencyNanos) {
    Histograms.recordNanos(Objects.requireNonNull(reads.get(read)), latencyNanos);
  }

  /**
   * Waits for the merchants after the last payment. One of several shards does not know how many
   * credits are due, so it waits for as long as another shard's last payment can take.
   */
  void waitForMerchants(Shard shard) throws InterruptedException {
    lastVerifiedTime = System.nanoTime();
    while ((shard.count() > 1 || unverifiedCount.get() > 0)
        && System.nanoTime() - lastVerifiedTime < LoadEngine.PAYMENT_TIMEOUT.toNanos()) {
      Thread.sleep(100);
    }
  }

  Encoded encode() throws IOException {
    Map<WalletVisits.Read, String> histograms = new EnumMap<>(WalletVisits.Read.class);
    reads.forEach((read, histogram) -> histograms.put(read, Histograms.encode(histogram.copy())));
    return new Encoded(payerLog.encode(), payeeLog.encode(), histograms);
  }

  /**
   * Adds the deferred results of {@code shards} to {@code recorder}, each with the later of its two
   * latencies. Every other funded payment is in the payers' and the payees' figures as it is there.
   */
  static BenchReport.WalletLatencies join(List<Encoded> shards, BenchRecorder recorder)
      throws IOException {
    ResultTable payeeResults = new ResultTable();
    Map<WalletVisits.Read, Histogram> reads = new EnumMap<>(WalletVisits.Read.class);
    for (Encoded shard : shards) {
      ReceiptLog.read(
          shard.payeeLog,
          (index, _, nanos) -> {
            if (payeeResults.getLatencyNanos(index) > 0) {
              recorder.violations.add("a merchant was given payment " + index + " twice");
            }
            payeeResults.recordResult(createResult(index, 0, nanos));
          });
      shard.readHistograms.forEach(
          (read, text) ->
              reads.computeIfAbsent(read, _ -> Histograms.create()).add(Histograms.decode(text)));
    }
    Histogram payers = recorder.tally.copyLatency();
    Histogram payees = recorder.tally.copyLatency();
    for (Encoded shard : shards) {
      ReceiptLog.read(
          shard.payerLog,
          (index, offsetNanos, payerNanos) -> {
            long payeeNanos = payeeResults.getLatencyNanos(index);
            if (payeeNanos == 0) {
              payeeNanos = LoadEngine.PAYMENT_TIMEOUT.toNanos();
              recorder.tally.recordMiss("merchant_never_verified");
            }
            Histograms.recordNanos(payers, payerNanos);
            Histograms.recordNanos(payees, payeeNanos);
            recorder.recordResult(
                createResult(index, offsetNanos, Math.max(payerNanos, payeeNanos)));
          });
    }
    return new BenchReport.WalletLatencies(
        Histograms.summarize(payers),
        Histograms.summarize(payees),
        Histograms.summarize(Objects.requireNonNull(reads.get(WalletVisits.Read.BALANCE))),
        Histograms.summarize(Objects.requireNonNull(reads.get(WalletVisits.Read.HISTORY))));
  }

  private static PaymentResult createResult(long index, long offsetNanos, long latencyNanos) {
    return new PaymentResult(
        Payment.of(index, offsetNanos, 0, 0, 0),
        PaymentResult.Status.FINAL,
        "",
        latencyNanos,
        null);
  }
}
