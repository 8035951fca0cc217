package io.nereid.testkit.chaos.exit;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.cluster.LocalCluster;
import io.nereid.testkit.chaos.ChaosOptions;
import io.nereid.testkit.chaos.ChaosReport;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.Scenario;
import io.nereid.testkit.chaos.Scenarios;
import io.nereid.testkit.load.GeneratedWorkload;
import io.nereid.testkit.load.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** Small versions of the scenarios, without the timing bounds that need a fast machine. */
class ExitScenariosIT {
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

  /** A window must outlast the stalls of a dozen JVMs that share few cores. */
  private static final Duration BLOCK_INTERVAL = Duration.ofMillis(CORE_COUNT < 8 ? 400 : 200);

  /** A scenario, and the measurements that show that it met the case that it is about. */
  private record Case(String name, int zoneCount, int window, List<String> positiveMeasurements) {}

  private static final List<Case> CASES =
      List.of(
          new Case("exit-race", 3, 75, List.of("exits_paid_exactly", "races_in_sealed_zone")),
          new Case("mass-exit", 3, 60, List.of("exits_paid_exactly", "challenges", "deliveries")),
          new Case(
              "ledger-failover",
              2,
              100,
              List.of("exits_paid_exactly", "refiled_exits", "longest_ledger_failover_ms")),
          new Case("lost-group", 7, 150, List.of("rebuild_ms", "exits_paid_exactly")),
          new Case("archive-outage", 2, 150, List.of("exits_paid_exactly")),
          new Case("wallet-exit", 2, 50, List.of("exits_paid_exactly")),
          new Case("lost-credits", 2, 50, List.of("credits_above_books")),
          new Case("lost-device", 2, 50, List.of("blocks_above_books")),
          new Case("last-books", 2, 50, List.of("exits_paid_exactly", "last_blocks")),
          new Case(
              "exit-flood", 2, 60, List.of("exits_paid_exactly", "challenges", "paused_blocks")),
          new Case("drain", 2, 3_600, List.of("missed_net_debit_cap", "withdrawals")),
          new Case(
              "lost-zone-rebuild",
              2,
              3_600,
              List.of("rebuild_ms", "void_blocks", "old_replica_requests", "final_during_return")),
          new Case(
              "grants",
              2,
              150,
              List.of(
                  "device_payments",
                  "device_refusals",
                  "draws",
                  "split_parts",
                  "exits_paid_exactly")),
          new Case("equivocation", 2, 3_600, List.of("false_proofs", "retired_keys")));

  @TempDir Path directory;

  @ParameterizedTest
  @FieldSource("CASES")
  void keepsEveryPromise(Case test) {
    ChaosReport report = runScenario(test);

    assertThat(report.violations()).isEmpty();
    assertThat(report.measurements().get("audits").longValue()).isPositive();
    assertThat(test.positiveMeasurements)
        .allSatisfy(
            key -> assertThat(report.measurements().get(key).longValue()).as(key).isPositive());
  }

  private ChaosReport runScenario(Case test) {
    ExitOptions options = createOptions(test.name.equals("lost-group") ? 100 : 1_000, test.window);
    return runScenario(
        directory, test.name, test.zoneCount, Scenarios.findScenario(test.name, options));
  }

  static ExitOptions createOptions(int channelCount, int window) {
    return new ExitOptions(channelCount, 0.1, BLOCK_INTERVAL, window, false);
  }

  static ChaosReport runScenario(Path directory, String name, int zoneCount, Scenario scenario) {
    Workload workload =
        new GeneratedWorkload(
            zoneCount,
            120,
            12,
            150,
            0,
            0,
            GeneratedWorkload.DEFAULT_SKEW,
            Duration.ZERO,
            Duration.ofSeconds(1),
            1);
    Path clusterDirectory = directory.resolve(name);
    return ChaosRun.execute(
        name,
        scenario,
        new ChaosOptions(zoneCount, workload, 1, false),
        clusterDirectory,
        cluster -> LocalCluster.start(clusterDirectory, cluster),
        line -> System.out.println(name + ": " + line));
  }
}
