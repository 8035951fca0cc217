package io.nereid.testkit.chaos.fault;

import io.nereid.cluster.ClusterOptions;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.Scenario;
import io.nereid.testkit.chaos.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;

/**
 * Injects one fault again and again, each time into a healthy cluster. It ends when the duration
 * has elapsed and every variant has run.
 */
public class RepeatedFault implements Scenario {
  private final Fault fault;
  private final int variantCount;

  public RepeatedFault(Fault fault, int variantCount) {
    this.fault = fault;
    this.variantCount = variantCount;
  }

  /** Returns a scenario whose nodes connect through proxies. */
  public static Scenario ofPartitions(Fault fault, int variantCount) {
    return new RepeatedFault(fault, variantCount) {
      @Override
      public boolean needsProxy(NodeId source, NodeId destination) {
        return true;
      }

      @Override
      public ClusterOptions configureCluster(ClusterOptions options, Path directory) {
        return NetworkFaults.addWatchtowers(options);
      }
    };
  }

  public static Scenario ofClockSkew() {
    return new RepeatedFault(ClockFaults::skewClocks, 4) {
      @Override
      public ClusterOptions configureCluster(ClusterOptions options, Path directory) {
        return Agents.install(ClockAgent.class, options, directory);
      }
    };
  }

  @Override
  public void run(ChaosRun run) {
    Random random = run.getRandom();
    int zone = run.getOptions().workload().findBusiestZone();
    run.waitUntilHealthy();
    for (int variant = 0; variant < variantCount || !run.isDurationElapsed(); variant++) {
      Waits.sleep(Duration.ofMillis(random.nextInt(500, 2_000)));
      fault.inject(new Round(run, zone, variant, true, random));
      run.waitUntilHealthy();
      zone = random.nextInt(run.getOptions().zoneCount());
    }
  }
}
