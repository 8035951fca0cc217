package io.nereid.runtime.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;

class PrometheusMetricsTest {
  private final PrometheusMetrics metrics = new PrometheusMetrics();

  @Test
  void groupsSeriesAndEscapesLabels() {
    metrics.registerGauge("lag", "Lag.", () -> 1, "peer", "a\"\\\n");
    metrics.registerCounter("total", "Total.", () -> 7);
    metrics.registerGauge("lag", "Lag.", () -> 2, "peer", "b");
    assertThat(metrics.render())
        .isEqualTo(
            """
            # HELP lag Lag.
            # TYPE lag gauge
            lag{peer="a\\"\\\\\\n"} 1
            lag{peer="b"} 2
            # HELP total Total.
            # TYPE total counter
            total 7
            """);
  }

  @Test
  void timerBucketsAreCumulativeAndIncludeTheirBound() {
    LongConsumer timer = metrics.registerTimer("wait_seconds", "Wait.");
    timer.accept(1_000_000);
    timer.accept(Duration.ofMinutes(1).toNanos());
    assertThat(metrics.render().lines())
        .contains(
            "wait_seconds_bucket{le=\"0.0005\"} 0",
            "wait_seconds_bucket{le=\"0.001\"} 1",
            "wait_seconds_bucket{le=\"+Inf\"} 2",
            "wait_seconds_sum 60.001",
            "wait_seconds_count 2");
  }
}
