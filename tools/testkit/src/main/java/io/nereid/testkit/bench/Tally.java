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
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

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
      List<String> latencyHistogramBySecond,
      Map<Series, String> seriesHistograms,
      Map<Counter, Long> counts,
      List<String> zoneHistograms,
      StageTally.Encoded stages) {}

  /** The latencies that only some runs have. */
  public enum Series {
    PAYER,
    PAYEE,
    HOT,
    HOT_PAYER,
    HOT_PAYEE,
    BALANCE_READ,
    HISTORY_READ,
    FLOOD_READ,
    /** The admitted payments of the first quarter of the measured interval. */
    ADMITTED_BEFORE,
    /** Those of its middle half, in which a surge or a flood lies. */
    ADMITTED_DURING,
    /** With a launch, the payments of the base workload. */
    USUAL,
    TOP_UP,
    FIRST_PAYMENT
  }

  /** The counts that only some runs have. */
  public enum Counter {
    FLOOD_READS,
    FLOOD_PAGES,
    FLOOD_REQUESTS
  }

  private static final long NANOS_PER_SECOND = 1_000_000_000;
  private static final int SECONDS_PER_MINUTE = 60;

  private static final class Second {
    final Histogram latency = Histograms.createCoarse();

    long finalCount;
  }

  private final Map<Status, Long> statusCounts = new EnumMap<>(Status.class);
  private final Map<String, Long> reasons = new TreeMap<>();
  private final Histogram latency = Histograms.create();
  private final List<Second> seconds = new ArrayList<>();
  private final Map<Series, Histogram> series = new EnumMap<>(Series.class);
  private final Map<Counter, Long> counts = new EnumMap<>(Counter.class);
  private final int zoneCount;
  private final int hotAccount;

  /** By the sender's zone, and then by the recipient's. */
  private final List<Histogram> zoneLatencies;

  final StageTally stages = new StageTally();
  private long missCount;
  private long lastFinalNanos;
  private long longestStallNanos;

  /** {@code hotAccount} is the busiest merchant, or -1. */
  Tally(int zoneCount, int hotAccount) {
    this.zoneCount = zoneCount;
    this.hotAccount = hotAccount;
    this.zoneLatencies = Stream.generate(Histograms::createCoarse).limit(2L * zoneCount).toList();
  }

  void recordResult(PaymentResult result) {
    Payment payment = result.payment();
    long latencyNanos = getCountedNanos(result);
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
      missCount++;
    }
    Histograms.recordNanos(latency, latencyNanos);
    Histograms.recordNanos(
        getSecond(payment.offsetNanos() / NANOS_PER_SECOND).latency, latencyNanos);
    Histograms.recordNanos(zoneLatencies.get(payment.sender() % zoneCount), latencyNanos);
    Histograms.recordNanos(
        zoneLatencies.get(zoneCount + payment.recipient() % zoneCount), latencyNanos);
    if (payment.recipient() == hotAccount) {
      recordLatency(Series.HOT, latencyNanos);
    }
  }

  /** A quick refusal must not improve the percentiles. */
  static long getCountedNanos(PaymentResult result) {
    return result.status() == Status.FINAL
        ? result.latencyNanos()
        : Math.max(result.latencyNanos(), LoadEngine.PAYMENT_TIMEOUT.toNanos());
  }

  /** Records how long each of the two parties of {@code payment} waited. */
  void recordParties(Payment payment, long payerNanos, long payeeNanos) {
    recordLatency(Series.PAYER, payerNanos);
    recordLatency(Series.PAYEE, payeeNanos);
    if (payment.recipient() == hotAccount) {
      recordLatency(Series.HOT_PAYER, payerNanos);
      recordLatency(Series.HOT_PAYEE, payeeNanos);
    }
  }

  void recordLatency(Series name, long nanos) {
    Histograms.recordNanos(getSeries(name), nanos);
  }

  void addLatencies(Series name, Histogram histogram) {
    getSeries(name).add(histogram);
  }

  void addCount(Counter name, long count) {
    counts.merge(name, count, Long::sum);
  }

  long getCount(Counter name) {
    return counts.getOrDefault(name, 0L);
  }

  /** Counts a final payment as a miss. */
  void recordMiss(String reason) {
    missCount++;
    reasons.merge(reason, 1L, Long::sum);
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

  /** Returns null if the run has no such latencies. */
  BenchReport.@Nullable Percentiles computeLatency(Series name) {
    Histogram histogram = series.get(name);
    return histogram == null ? null : Histograms.summarize(histogram);
  }

  List<BenchReport.Zone> computeZones() {
    return IntStream.range(0, zoneCount)
        .mapToObj(
            zone ->
                new BenchReport.Zone(
                    zone,
                    Histograms.summarize(zoneLatencies.get(zone)),
                    Histograms.summarize(zoneLatencies.get(zoneCount + zone))))
        .toList();
  }

  List<BenchReport.Second> computeTimeline() {
    return IntStream.range(0, seconds.size())
        .mapToObj(
            index ->
                new BenchReport.Second(
                    index,
                    seconds.get(index).finalCount,
                    Histograms.getMillis(seconds.get(index).latency, 50),
                    Histograms.getMillis(seconds.get(index).latency, 99)))
        .toList();
  }

  /** {@code rssMibByMinute} is empty in the reports of all but shard 0. */
  List<BenchReport.Minute> computeMinutes(
      double measuredSeconds, List<Map<String, Long>> rssMibByMinute) {
    List<BenchReport.Minute> minutes = new ArrayList<>();
    for (int minute = 0; minute * SECONDS_PER_MINUTE < measuredSeconds; minute++) {
      Histogram histogram = Histograms.createCoarse();
      seconds.stream()
          .skip((long) minute * SECONDS_PER_MINUTE)
          .limit(SECONDS_PER_MINUTE)
          .forEach(second -> histogram.add(second.latency));
      minutes.add(
          new BenchReport.Minute(
              minute,
              Histograms.summarize(histogram),
              minute < rssMibByMinute.size() ? rssMibByMinute.get(minute) : Map.of()));
    }
    return minutes;
  }

  Encoded encode() {
    Map<Series, String> seriesHistograms = new EnumMap<>(Series.class);
    series.forEach((name, histogram) -> seriesHistograms.put(name, Histograms.encode(histogram)));
    return new Encoded(
        statusCounts,
        missCount,
        reasons,
        lastFinalNanos,
        longestStallNanos,
        Histograms.encode(latency),
        seconds.stream().map(second -> second.finalCount).toList(),
        seconds.stream().map(second -> Histograms.encode(second.latency)).toList(),
        seriesHistograms,
        counts,
        zoneLatencies.stream().map(Histograms::encode).toList(),
        stages.encode());
  }

  /** A shard sees only its own payments finish, so the merged stall is an upper bound. */
  void add(Encoded shard) {
    shard.statusCounts.forEach((status, count) -> statusCounts.merge(status, count, Long::sum));
    missCount += shard.missCount;
    shard.reasons.forEach((reason, count) -> reasons.merge(reason, count, Long::sum));
    lastFinalNanos = Math.max(lastFinalNanos, shard.lastFinalNanos);
    recordStall(shard.longestStallNanos);
    latency.add(Histograms.decode(shard.latencyHistogram));
    shard.seriesHistograms.forEach((name, text) -> addLatencies(name, Histograms.decode(text)));
    for (int index = 0; index < zoneLatencies.size(); index++) {
      zoneLatencies.get(index).add(Histograms.decode(shard.zoneHistograms.get(index)));
    }
    shard.counts.forEach(this::addCount);
    stages.add(shard.stages);
    for (int index = 0; index < shard.finalCountBySecond.size(); index++) {
      Second second = getSecond(index);
      second.finalCount += shard.finalCountBySecond.get(index);
      second.latency.add(Histograms.decode(shard.latencyHistogramBySecond.get(index)));
    }
  }

  private Histogram getSeries(Series name) {
    return series.computeIfAbsent(name, _ -> Histograms.create());
  }

  private Second getSecond(long index) {
    while (seconds.size() <= index) {
      seconds.add(new Second());
    }
    return seconds.get((int) index);
  }
}
