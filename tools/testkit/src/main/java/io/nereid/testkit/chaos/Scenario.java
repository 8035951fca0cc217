package io.nereid.testkit.chaos;

import io.nereid.client.submit.SubmitterOptions;
import io.nereid.cluster.ClusterOptions;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.load.Workload;
import java.nio.file.Path;

/** Faults to inject into a funded cluster. {@link Scenarios} lists the implementations. */
public interface Scenario {
  /** Adjusts the cluster, for example its block interval. */
  default ClusterOptions configureCluster(ClusterOptions options, Path directory) {
    return options;
  }

  default SubmitterOptions getSubmitterOptions() {
    return SubmitterOptions.DEFAULT;
  }

  /** Returns true to route the connection between two nodes through {@link ChaosRun#getProxies}. */
  default boolean needsProxy(NodeId source, NodeId destination) {
    return false;
  }

  /** Returns the load. By default generated payments go on for as long as {@link #run} does. */
  default Workload createWorkload(ChaosOptions options) {
    return ControlledWorkload.extendDuration(options.workload());
  }

  /**
   * Runs on its own thread while the load and the probes run. When it returns, every fault must be
   * healed or its zone sealed, and every exit and withdrawal paid.
   */
  void run(ChaosRun run);

  /** Returns false if {@link #run} cannot leave the network idle, which skips the final reads. */
  default boolean endsIdle() {
    return true;
  }

  /** Runs after the final reads, when the checker knows every channel's history. */
  default void checkResult(ChaosRun run) {}
}
