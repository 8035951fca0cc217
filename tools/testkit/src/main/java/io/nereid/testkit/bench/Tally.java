package io.nereid.testkit.bench;

import io.nereid.testkit.load.LoadEngine;
import io.nereid.testkit.load.Payment;
import io.nereid.testkit.load.PaymentResult;
import io.nereid.testkit.load.PaymentResult.Status;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** The counts and latencies of measured payments. The tallies of shards add up. */
public final class Tally {
  /** The form in a shard's report. Histograms count microseconds. */
  public record Encoded(
      Map<Status, Long> statusCounts,
      long missCount,
      Map<String, Long> reasons,
      long lastFinalNanos,
      long longestStallNanos,
      String latencyHistogram,
      List<Long> finalCountBySecond,
      List<String> latencyHistogramBySecond) {}

  private static final long NANOS_PER_SECOND = 1_000_000_000;

  private static final class Second {
    /** Two digits keep an hour of these in about 40 MB. */
    final Histogram latency = new Histogram(2);

    long finalCount;
  }

  private final Map<Status, Long> statusCounts = new EnumMap<>(Status.class);
  private final Map<String, Long> reasons = new TreeMap<>();
  private final Histogram latency = Histograms.create();
  private final List<Second> seconds = new ArrayList<>();
  private long missCount;
  private long lastFinalNanos;
  private long longestStallNanos;

  Tally() {}

  void recordResult(PaymentResult result) {
    Payment payment = result.payment();
    long latencyNanos = result.latencyNanos();
    statusCounts.merge(result.status(), 1L, Long::sum);
    if (result.status() == Status.FINAL) {
      long finishNanos = payment.offsetNanos() + latencyNanos;
      lastFinalNanos = Math.max(lastFinalNanos, finishNanos);
      getSecond(finishNanos / NANOS_PER_SECOND).finalCount++;
    } else {
      reasons.merge(result.reason(), 1L, Long::sum);
      if (!payment.funded()) {
        return;
      }
      // A quick refusal must not improve the percentiles.
      missCount++;
      latencyNanos = Math.max(latencyNanos, LoadEngine.PAYMENT_TIMEOUT.toNanos());
    }
    Histograms.recordNanos(latency, latencyNanos);
    Histograms.recordNanos(
        getSecond(payment.offsetNanos() / NANOS_PER_SECOND).latency, latencyNanos);
  }

  /** Counts a final payment as a miss. */
  void recordMiss(String reason) {
    missCount++;
    reasons.merge(reason, 1L, Long::sum);
  }

  Histogram copyLatency() {
    return latency.copy();
  }

  void recordStall(long nanos) {
    longestStallNanos = Math.max(longestStallNanos, nanos);
  }

  long getCount(Status status) {
    return statusCounts.getOrDefault(status, 0L);
  }

  long countOffered() {
    return statusCounts.values().stream().mapToLong(Long::longValue).sum();
  }

  long getMissCount() {
    return missCount;
  }

  Map<String, Long> getReasons() {
    return reasons;
  }

  long getLastFinalNanos() {
    return lastFinalNanos;
  }

  long getLongestStallNanos() {
    return longestStallNanos;
  }

  BenchReport.Percentiles computeLatency() {
    return Histograms.summarize(latency);
  }

  List<BenchReport.Second> computeTimeline() {
    return IntStream.range(0, seconds.size())
        .mapToObj(
            index ->
                new BenchReport.Second(
                    index,
                    seconds.get(index).finalCount,
                    Histograms.getMillis(seconds.get(index).latency, 99)))
        .toList();
  }

  Encoded encode() {
    return new Encoded(
        statusCounts,
        missCount,
        reasons,
        lastFinalNanos,
        longestStallNanos,
        Histograms.encode(latency),
        seconds.stream().map(second -> second.finalCount).toList(),
        seconds.stream().map(second -> Histograms.encode(second.latency)).toList());
  }

  /** A shard sees only its own payments finish, so the merged stall is an upper bound. */
  void add(Encoded shard) {
    shard.statusCounts.forEach((status, count) -> statusCounts.merge(status, count, Long::sum));
    missCount += shard.missCount;
    shard.reasons.forEach((reason, count) -> reasons.merge(reason, count, Long::sum));
    lastFinalNanos = Math.max(lastFinalNanos, shard.lastFinalNanos);
    recordStall(shard.longestStallNanos);
    latency.add(Histograms.decode(shard.latencyHistogram));
    for (int index = 0; index < shard.finalCountBySecond.size(); index++) {
      Second second = getSecond(index);
      second.finalCount += shard.finalCountBySecond.get(index);
      second.latency.add(Histograms.decode(shard.latencyHistogramBySecond.get(index)));
    }
  }

  private Second getSecond(long index) {
    while (seconds.size() <= index) {
      seconds.add(new Second());
    }
    return seconds.get((int) index);
  }
}
