package io.nereid.testkit.bench;

import io.nereid.client.submit.SubmitterObserver;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.testkit.load.LaunchWorkload;
import io.nereid.testkit.load.LoadObserver;
import io.nereid.testkit.load.Payment;
import io.nereid.testkit.load.PaymentResult;
import io.nereid.testkit.load.ProgressPrinter;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntPredicate;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Measures a run. Its {@link SubmitterObserver} methods are called on several threads. */
final class BenchRecorder implements LoadObserver, SubmitterObserver {
  final Tally tally;
  final Violations violations = new Violations();
  final Histogram lateness = Histograms.create();
  private final StallDetector stalls;
  private final @Nullable ResultTable results;
  private final ProgressPrinter progress;
  private final LongAdder requestCount = new LongAdder();
  private final LongAdder sentCount = new LongAdder();
  private final Map<String, LongAdder> retryCauses = new ConcurrentHashMap<>();
  private @Nullable WalletRecorder wallets;
  private boolean hasVisits;
  private LaunchWorkload.@Nullable Accounts launch;
  private long quarterNanos;
  private long finalCount;
  private long signedCount;
  private volatile boolean loadStarted;

  BenchRecorder(
      int zoneCount, int hotAccount, @Nullable ResultTable results, ProgressPrinter progress) {
    this.tally = new Tally(zoneCount, hotAccount);
    this.stalls = new StallDetector(zoneCount);
    this.results = results;
    this.progress = progress;
  }

  long getRequestCount() {
    return requestCount.sum();
  }

  long countResubmissions() {
    return Math.max(0, sentCount.sum() - signedCount);
  }

  Map<String, Long> countRetryCauses() {
    Map<String, Long> counts = new TreeMap<>();
    retryCauses.forEach((cause, count) -> counts.put(cause.toLowerCase(Locale.ROOT), count.sum()));
    return counts;
  }

  @Override
  public void onProgress(Phase phase, long completed, long total) {
    loadStarted |= phase == Phase.LOAD;
    progress.printProgress(phase, completed, total);
  }

  @Override
  public void onOffered(Payment payment, long latenessNanos) {
    if (loadStarted) {
      stalls.recordOffer(payment);
      if (!hasVisits && payment.offsetNanos() >= 0) {
        Histograms.recordNanos(lateness, latenessNanos);
      }
    }
  }

  @Override
  public void onSigned(Payment payment, Submission submission) {
    signedCount += loadStarted ? 1 : 0;
  }

  @Override
  public void onFinished(PaymentResult result) {
    if (!loadStarted) {
      return;
    }
    tally.recordStall(stalls.recordResult(result));
    boolean isMeasured = result.payment().offsetNanos() >= 0;
    finalCount += isMeasured && result.status() == PaymentResult.Status.FINAL ? 1 : 0;
    if (!isMeasured) {
      return;
    }
    if (wallets != null) {
      wallets.recordResult(result);
    } else {
      recordResult(result);
    }
    if (!hasVisits && result.status() == PaymentResult.Status.FINAL) {
      recordAdmitted(result.payment(), result.latencyNanos());
    }
  }

  /** From now on, a payment to a merchant is complete only once that merchant has verified it. */
  WalletRecorder recordWallets(IntPredicate isMerchant, boolean hasVisits) {
    this.hasVisits = hasVisits;
    wallets = new WalletRecorder(isMerchant, this);
    return wallets;
  }

  /**
   * From now on, it tells the payments around an overload in the middle of {@code duration} apart.
   */
  void recordOverload(Duration duration) {
    quarterNanos = duration.toNanos() / 4;
  }

  void recordLaunch(LaunchWorkload.@Nullable Accounts accounts) {
    launch = accounts;
  }

  void recordAdmitted(Payment payment, long latencyNanos) {
    if (payment.offsetNanos() < 3 * quarterNanos) {
      tally.recordLatency(
          payment.offsetNanos() < quarterNanos
              ? Tally.Series.ADMITTED_BEFORE
              : Tally.Series.ADMITTED_DURING,
          latencyNanos);
    }
  }

  /** Returns the measured payments that their payers know to be final. */
  long getFinalCount() {
    return finalCount;
  }

  void recordResult(PaymentResult result) {
    tally.recordResult(result);
    if (launch != null) {
      int sender = result.payment().sender();
      Tally.Series series =
          sender == launch.floatAccount() ? Tally.Series.TOP_UP : Tally.Series.USUAL;
      tally.recordLatency(
          launch.isNewWallet(sender) ? Tally.Series.FIRST_PAYMENT : series,
          Tally.getCountedNanos(result));
    }
    if (results != null) {
      results.recordResult(result);
    }
  }

  @Override
  public void onViolation(String description) {
    violations.add(description);
  }

  @Override
  public void onRequest(String url, List<Submission> submissions) {
    if (loadStarted) {
      recordRequest();
      sentCount.add(submissions.size());
    }
  }

  @Override
  public void onOutcome(String url, Submission submission, Outcome outcome) {
    if (outcome instanceof Outcome.Failed(ApiError error)) {
      recordRetryCause(error.code().name());
    } else if (outcome instanceof Outcome.Pending) {
      recordRetryCause("pending");
    }
  }

  @Override
  public void onRequestFailure(String url, String reason) {
    recordRetryCause("failed_requests");
  }

  void recordRequest() {
    requestCount.increment();
  }

  void recordRetryCause(String cause) {
    if (loadStarted) {
      retryCauses.computeIfAbsent(cause, _ -> new LongAdder()).increment();
    }
  }

  @Override
  public void onInvalidOutcome(String url, Submission submission, Outcome outcome, String reason) {
    violations.add(
        url + " gave invalid evidence for transfer " + submission.transfer().id() + ": " + reason);
  }

  @Override
  public void onMalformedResponse(String url, String reason) {
    violations.add(url + " gave a malformed response: " + reason);
  }
}
