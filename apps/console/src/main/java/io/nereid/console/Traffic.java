package io.nereid.console;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Sums the payment rates and latency histograms of replicas over one interval. */
final class Traffic {
  private static final String BUCKET_PREFIX = "nereid_zone_payment_seconds_bucket{le=\"";

  /** Rates are per second. The quantiles are absent if no payment became final. */
  record Summary(
      double finalRate,
      double refusedRate,
      double overloadedRate,
      @Nullable Double p50Millis,
      @Nullable Double p99Millis) {}

  /** By upper bound in seconds, the rate of payments that took at most that long. */
  private final NavigableMap<Double, Double> cumulativeRates = new TreeMap<>();

  private double finalRate;
  private double refusedRate;
  private double overloadedRate;

  void addInterval(Scrape previous, Scrape current) {
    finalRate += computeOutcomeRate("final", previous, current);
    refusedRate += computeOutcomeRate("refused", previous, current);
    overloadedRate += computeOutcomeRate("overloaded", previous, current);
    for (String name : current.series().keySet()) {
      if (name.startsWith(BUCKET_PREFIX)) {
        String bound = name.substring(BUCKET_PREFIX.length(), name.lastIndexOf('"'));
        cumulativeRates.merge(
            Double.parseDouble(bound.replace("Inf", "Infinity")),
            current.computeRate(name, previous),
            Double::sum);
      }
    }
  }

  Summary summarize() {
    return new Summary(
        finalRate,
        refusedRate,
        overloadedRate,
        estimateQuantileMillis(0.5),
        estimateQuantileMillis(0.99));
  }

  private static double computeOutcomeRate(String outcome, Scrape previous, Scrape current) {
    return current.computeRate(
        "nereid_zone_submissions_total{outcome=\"" + outcome + "\"}", previous);
  }

  /** Interpolates within a bucket, as Prometheus's {@code histogram_quantile} does. */
  private @Nullable Double estimateQuantileMillis(double quantile) {
    double rank = quantile * cumulativeRates.getOrDefault(Double.POSITIVE_INFINITY, 0.0);
    if (rank == 0) {
      return null;
    }
    double lowerBound = 0;
    double lowerRate = 0;
    for (var bucket : cumulativeRates.headMap(Double.POSITIVE_INFINITY).entrySet()) {
      if (bucket.getValue() >= rank) {
        double fraction = (rank - lowerRate) / (bucket.getValue() - lowerRate);
        return 1_000 * (lowerBound + fraction * (bucket.getKey() - lowerBound));
      }
      lowerBound = bucket.getKey();
      lowerRate = bucket.getValue();
    }
    return 1_000 * lowerBound;
  }
}
