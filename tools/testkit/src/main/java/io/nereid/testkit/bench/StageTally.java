package io.nereid.testkit.bench;

import io.nereid.testkit.load.VisitTiming;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;

/** How long each stage of the payers' waits took. The tallies of shards add up. */
public final class StageTally {
  /**
   * The form in a shard's report.
   *
   * @param paymentCounts by bucket of the payer's latency
   */
  public record Encoded(List<Long> paymentCounts, Map<String, EncodedStage> stages) {}

  /** A stage's histogram, and its total microseconds by bucket of the payer's latency. */
  public record EncodedStage(String histogram, List<Long> totals) {}

  /** A bucket is 6% wide, and the last one starts at 60 s. */
  private static final int BUCKETS_PER_LOG_UNIT = 16;

  private static final int BUCKET_COUNT = 288;
  private static final int MAX_STAGES = 40;
  private static final double SLOWEST_SHARE = 0.01;
  private static final List<String> LAST_STAGES = List.of("network", "verification");

  /** One entry of {@code Server-Timing}, with any parameters before its duration. */
  private static final Pattern SERVER_STAGE =
      Pattern.compile("([\\w.-]+)\\s*(?:;[^,]*?)??;\\s*dur=(\\d+(?:\\.\\d+)?)[^,]*");

  private static final class Stage {
    final Histogram histogram = Histograms.createCoarse();
    final long[] totals = new long[BUCKET_COUNT];
  }

  private final long[] paymentCounts = new long[BUCKET_COUNT];
  private final Map<String, Stage> stages = new LinkedHashMap<>();

  StageTally() {}

  void recordReceipt(VisitTiming timing) {
    Map<String, Long> durations = new LinkedHashMap<>();
    durations.put("lateness", timing.latenessNanos());
    durations.put("connection", timing.connectionNanos());
    durations.put("signing", timing.signingNanos());
    durations.put("retries", timing.retryNanos());
    long networkNanos = timing.exchangeNanos();
    for (Matcher entry = SERVER_STAGE.matcher(timing.serverTiming()); entry.find(); ) {
      long nanos = Math.round(Double.parseDouble(entry.group(2)) * 1e6);
      durations.merge(entry.group(1), nanos, Long::sum);
      networkNanos -= nanos;
    }
    durations.merge("network", Math.max(0, networkNanos), Long::sum);
    durations.merge("verification", timing.verificationNanos(), Long::sum);
    double micros = durations.values().stream().mapToLong(Long::longValue).sum() / 1e3;
    int bucket =
        Math.clamp((long) (Math.log1p(micros) * BUCKETS_PER_LOG_UNIT), 0, BUCKET_COUNT - 1);
    paymentCounts[bucket]++;
    durations.forEach(
        (name, nanos) -> {
          if (stages.size() < MAX_STAGES || stages.containsKey(name)) {
            Stage stage = getStage(name);
            Histograms.recordNanos(stage.histogram, nanos);
            stage.totals[bucket] += Math.round(nanos / 1e3);
          }
        });
  }

  /** Returns the stages in the order in which a payment passes them. */
  List<BenchReport.Stage> summarize() {
    return stages.entrySet().stream()
        .sorted(Comparator.comparingInt(entry -> LAST_STAGES.indexOf(entry.getKey())))
        .map(
            entry ->
                new BenchReport.Stage(
                    entry.getKey(),
                    entry.getValue().histogram.getTotalCount(),
                    Histograms.getMillis(entry.getValue().histogram, 50),
                    Histograms.getMillis(entry.getValue().histogram, 99),
                    computeMeanMillis(entry.getValue(), 1),
                    computeMeanMillis(entry.getValue(), SLOWEST_SHARE)))
        .toList();
  }

  Encoded encode() {
    Map<String, EncodedStage> encoded = new LinkedHashMap<>();
    stages.forEach(
        (name, stage) ->
            encoded.put(
                name, new EncodedStage(Histograms.encode(stage.histogram), toList(stage.totals))));
    return new Encoded(toList(paymentCounts), encoded);
  }

  void add(Encoded shard) {
    addValues(paymentCounts, shard.paymentCounts);
    shard.stages.forEach(
        (name, encoded) -> {
          getStage(name).histogram.add(Histograms.decode(encoded.histogram));
          addValues(getStage(name).totals, encoded.totals);
        });
  }

  /** Returns the mean over the slowest {@code share} of all payments, with 0 where it is absent. */
  private double computeMeanMillis(Stage stage, double share) {
    double selectedCount = share * LongStream.of(paymentCounts).sum();
    double remainingCount = selectedCount;
    double totalMicros = 0;
    for (int bucket = BUCKET_COUNT - 1; bucket >= 0; bucket--) {
      double count = Math.min(remainingCount, (double) paymentCounts[bucket]);
      totalMicros += count > 0 ? stage.totals[bucket] * count / paymentCounts[bucket] : 0;
      remainingCount -= count;
    }
    return BenchReport.round(totalMicros / selectedCount / 1e3);
  }

  private Stage getStage(String name) {
    return stages.computeIfAbsent(name, _ -> new Stage());
  }

  private static List<Long> toList(long[] values) {
    return LongStream.of(values).boxed().toList();
  }

  private static void addValues(long[] sums, List<Long> values) {
    Arrays.setAll(sums, bucket -> sums[bucket] + values.get(bucket));
  }
}
