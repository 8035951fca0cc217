package io.nereid.testkit.chaos;

import io.nereid.cluster.deploy.Deployment;
import io.nereid.runtime.config.JsonFiles;
import io.nereid.runtime.net.NodeId;
import java.util.Map;

/** Changes the settings in a node's {@code node.json}. */
public final class NodeSettings {
  private NodeSettings() {}

  public static void setChannelLimit(ChaosRun run, int zone, long maxChannels) {
    for (NodeId replica : NodeId.listReplicas(zone)) {
      restartWithSettings(run, replica, "zone", Map.of("max_channels", maxChannels));
    }
  }

  public static void restartWithSettings(
      ChaosRun run, NodeId node, String section, Map<String, Number> values) {
    writeSettings(run.getCluster().getDeployment(), node, section, values);
    try (var _ = run.beginFault("restart", node)) {
      run.getCluster().stop(node);
      run.getCluster().start(node);
    }
    run.waitUntilHealthy();
  }

  public static void writeSettings(
      Deployment deployment, NodeId node, String section, Map<String, Number> values) {
    JsonFiles.write(
        deployment.getNodeDirectory(node).path().resolve("node.json"),
        Map.of("version", 1, "name", node.toString(), section, values));
  }
}
