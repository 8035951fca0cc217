package io.nereid.testkit.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.fault.ProcessFaults;
import io.nereid.testkit.chaos.fault.Round;
import io.nereid.testkit.load.GeneratedWorkload;
import io.nereid.testkit.load.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The short scenarios, without the timing bounds that need a fast machine. */
class ChaosIT {
  private static final int ZONE_COUNT = 2;
  private static final String DETECTORS = "(NoEquivocation|LinearizableReads|ReadYourWrites)";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "kill-leader",
        "pause-leader",
        "kill-all",
        "kill-server",
        "degraded-restart",
        "kill-gateway",
        "lost-site",
        "lost-site-crash",
        "rolling-restart",
        "move-replica",
        "move-zone",
        "drain-watchtower",
        "add-zone",
        "partition",
        "old-disk",
        "disk-full",
        "random"
      })
  void keepsEveryPromise(String name) {
    ChaosReport report = runScenario(name, Scenarios.findScenario(name));

    assertThat(report.violations()).isEmpty();
    assertThat(report.faults()).isNotEmpty();
    assertThat(report.finalCount()).isPositive();
    assertThat(List.of("reads", "streamed", "conflicts", "audits", "stored_blocks"))
        .allSatisfy(key -> assertThat(report.measurements().get(key)).as(key).isPositive());
  }

  /** The 30 s of P4 start when a fault ends, so no node may still be down then. */
  @Test
  void endsKillAllWhenEveryNodeListens() {
    ChaosReport report =
        runScenario(
            "restart",
            run -> {
              LocalCluster cluster = run.getCluster();
              ProcessFaults.killAll(new Round(run, 0, 0, true, run.getRandom()));
              assertThat(cluster.listNodes())
                  .allMatch(node -> NodeProcesses.isListening(cluster, node), "listens");
              run.waitUntilHealthy();
            });

    assertThat(report.violations()).isEmpty();
    assertThat(report.measurements().get("longest_restart_ms")).isPositive();
  }

  /** Losing a zone's newest blocks on every disk is outside the fault model, and breaks P1. */
  @Test
  void reportsRollbackOfEveryDisk() {
    ChaosReport report = runScenario("rollback", this::rollBackEveryDisk);

    assertThat(report.violations())
        .anyMatch(violation -> violation.matches("P. " + DETECTORS + ".*"));
  }

  private void rollBackEveryDisk(ChaosRun run) {
    LocalCluster cluster = run.getCluster();
    Path data = cluster.getDataDirectory(NodeId.LEDGER).getParent();
    Path backup = directory.resolve("backup");
    run.waitUntilHealthy();
    try (var _ = run.beginFault("rollback", "every node")) {
      cluster.listNodes().forEach(cluster::pause);
      Directories.copyTree(data, backup);
      cluster.listNodes().forEach(cluster::resume);
      run.waitUntilHealthy();
      Waits.sleep(Duration.ofSeconds(2));
      cluster.killAll();
      Directories.deleteTree(data);
      Directories.copyTree(backup, data);
      cluster.listNodes().forEach(cluster::start);
      Waits.waitUntil(
          "a report of a stale read or an equivocation",
          () ->
              run.getChecker().listViolations().stream()
                  .anyMatch(it -> it.invariant().matches(DETECTORS)));
    }
    throw new ScenarioFailure("the load cannot continue on chains that were rolled back");
  }

  private ChaosReport runScenario(String name, Scenario scenario) {
    // On three servers, two of four zones share a group.
    int zoneCount =
        scenario.configureCluster(ClusterOptions.ofZones(ZONE_COUNT), directory).serverCount() > 0
            ? 4
            : ZONE_COUNT;
    Workload workload =
        new GeneratedWorkload(
            zoneCount,
            200,
            20,
            100,
            0,
            0,
            GeneratedWorkload.DEFAULT_SKEW,
            Duration.ZERO,
            Duration.ofSeconds(1),
            1);
    Path clusterDirectory = directory.resolve("cluster");
    return ChaosRun.execute(
        name,
        scenario,
        new ChaosOptions(zoneCount, workload, 1, false),
        clusterDirectory,
        options -> LocalCluster.start(clusterDirectory, options),
        line -> System.out.println(name + ": " + line));
  }
}
