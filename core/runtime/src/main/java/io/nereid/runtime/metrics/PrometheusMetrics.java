package io.nereid.runtime.metrics;

import io.nereid.runtime.http.Router;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Metrics in the Prometheus text format. Owned by the event loop; timers are thread-safe. */
public final class PrometheusMetrics implements Metrics {
  /**
   * Quantiles are interpolated within a bucket, so the range of payment latencies has narrow ones.
   */
  private static final long[] BUCKET_BOUNDS_MICROS = {
    100,
    250,
    500,
    1_000,
    2_500,
    5_000,
    7_500,
    10_000,
    15_000,
    20_000,
    25_000,
    30_000,
    40_000,
    50_000,
    60_000,
    80_000,
    100_000,
    130_000,
    180_000,
    250_000,
    350_000,
    500_000,
    1_000_000,
    2_500_000,
    5_000_000,
    10_000_000,
    30_000_000
  };

  /** The series that share a name, by their labels. */
  private record Family(String help, String type, Map<String, Consumer<StringBuilder>> series) {}

  private final Map<String, Family> families = new TreeMap<>();

  private final HealthChecks healthChecks = new HealthChecks();

  /** Serves {@code GET /metrics}. */
  public void addRoute(Router router) {
    Map<String, String> headers =
        Map.of("content-type", "text/plain; version=0.0.4; charset=utf-8");
    router.addRoute(
        "GET",
        "/metrics",
        (exchange, _) -> exchange.respond(200, headers, render().getBytes(StandardCharsets.UTF_8)));
  }

  @Override
  public void registerCounter(String name, String help, LongSupplier value, String... labels) {
    register(name, help, "counter", labels, out -> append(out, name, labels, value.getAsLong()));
  }

  @Override
  public void registerGauge(String name, String help, LongSupplier value, String... labels) {
    registerGaugeWhile(() -> true, name, help, value, labels);
  }

  @Override
  public void registerGaugeWhile(
      BooleanSupplier isExported, String name, String help, LongSupplier value, String... labels) {
    register(
        name,
        help,
        "gauge",
        labels,
        out -> {
          if (isExported.getAsBoolean()) {
            append(out, name, labels, value.getAsLong());
          }
        });
  }

  @Override
  public LongConsumer registerTimer(String name, String help, String... labels) {
    AtomicLongArray counts = new AtomicLongArray(BUCKET_BOUNDS_MICROS.length + 1);
    AtomicLong totalMicros = new AtomicLong();
    register(
        name,
        help,
        "histogram",
        labels,
        out -> appendHistogram(out, name, labels, counts, totalMicros.get()));
    return nanos -> {
      long micros = Math.ceilDiv(nanos, 1000);
      int index = Arrays.binarySearch(BUCKET_BOUNDS_MICROS, micros);
      counts.incrementAndGet(index >= 0 ? index : -index - 1);
      totalMicros.addAndGet(micros);
    };
  }

  @Override
  public HealthChecks getHealthChecks() {
    return healthChecks;
  }

  public String render() {
    StringBuilder out = new StringBuilder();
    families.forEach(
        (name, family) -> {
          out.append("# HELP ").append(name).append(' ').append(escape(family.help)).append('\n');
          out.append("# TYPE ").append(name).append(' ').append(family.type).append('\n');
          family.series.values().forEach(series -> series.accept(out));
        });
    return out.toString();
  }

  /** Registering a series again replaces it, as when a component is rebuilt. */
  private void register(
      String name, String help, String type, String[] labels, Consumer<StringBuilder> series) {
    families
        .computeIfAbsent(name, _ -> new Family(help, type, new LinkedHashMap<>()))
        .series
        .put(formatLabels(labels), series);
  }

  private static void appendHistogram(
      StringBuilder out, String name, String[] labels, AtomicLongArray counts, long totalMicros) {
    String[] bucketLabels = Arrays.copyOf(labels, labels.length + 2);
    bucketLabels[labels.length] = "le";
    long cumulativeCount = 0;
    for (int i = 0; i < counts.length(); i++) {
      cumulativeCount += counts.get(i);
      bucketLabels[labels.length + 1] =
          i < BUCKET_BOUNDS_MICROS.length ? formatSeconds(BUCKET_BOUNDS_MICROS[i]) : "+Inf";
      append(out, name + "_bucket", bucketLabels, cumulativeCount);
    }
    append(out, name + "_sum", labels, formatSeconds(totalMicros));
    append(out, name + "_count", labels, cumulativeCount);
  }

  private static void append(StringBuilder out, String name, String[] labels, Object value) {
    out.append(name).append(formatLabels(labels)).append(' ').append(value).append('\n');
  }

  private static String formatLabels(String[] labels) {
    if (labels.length % 2 != 0) {
      throw new IllegalArgumentException(
          "labels is " + Arrays.toString(labels) + ", expected name and value pairs");
    }
    return labels.length == 0
        ? ""
        : IntStream.range(0, labels.length / 2)
            .mapToObj(
                i -> labels[2 * i] + "=\"" + escape(labels[2 * i + 1]).replace("\"", "\\\"") + '"')
            .collect(Collectors.joining(",", "{", "}"));
  }

  private static String formatSeconds(long micros) {
    return BigDecimal.valueOf(micros, 6).stripTrailingZeros().toPlainString();
  }

  private static String escape(String text) {
    return text.replace("\\", "\\\\").replace("\n", "\\n");
  }
}
