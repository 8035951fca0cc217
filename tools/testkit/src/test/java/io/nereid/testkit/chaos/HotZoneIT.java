package io.nereid.testkit.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.cluster.LocalCluster;
import io.nereid.testkit.load.GeneratedWorkload;
import io.nereid.testkit.load.Workload;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code hot-zone} without its latency limits, which need an idle machine. */
class HotZoneIT {
  private static final int ZONE_COUNT = 2;

  @Test
  void keepsEveryPromiseBesideAnOverloadedMerchant(@TempDir Path directory) {
    Workload workload =
        new GeneratedWorkload(
            ZONE_COUNT,
            2_000,
            100,
            1_000,
            0,
            0,
            GeneratedWorkload.DEFAULT_SKEW,
            Duration.ZERO,
            Duration.ofSeconds(20),
            1);

    ChaosReport report =
        ChaosRun.execute(
            "hot-zone",
            Scenarios.findScenario("hot-zone"),
            new ChaosOptions(ZONE_COUNT, workload, 1, false),
            directory,
            options -> LocalCluster.start(directory, options),
            line -> System.out.println("hot-zone: " + line));

    assertThat(report.violations()).isEmpty();
    assertThat(report.measurements().get("neighbor_payment_count")).isPositive();
    assertThat(report.measurements().get("goodput_per_second")).isPositive();
  }
}
