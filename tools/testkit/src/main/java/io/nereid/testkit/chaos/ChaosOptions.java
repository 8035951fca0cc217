package io.nereid.testkit.chaos;

import io.nereid.cluster.ClusterOptions;
import io.nereid.testkit.load.Workload;

/**
 * The parameters of one chaos run.
 *
 * @param cluster before the scenario adjusts it
 * @param workload its duration is the least time for which faults repeat
 * @param timingChecks false only reports the bounds that need a fast machine. The 30 s of P4 are
 *     always checked.
 */
public record ChaosOptions(
    ClusterOptions cluster, Workload workload, long seed, boolean timingChecks) {
  public ChaosOptions(int zoneCount, Workload workload, long seed, boolean timingChecks) {
    this(ClusterOptions.ofZones(zoneCount), workload, seed, timingChecks);
  }

  public int zoneCount() {
    return cluster.zoneCount();
  }
}
