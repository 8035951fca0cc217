package io.nereid.testkit.chaos.fault;

import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.FreePorts;
import io.nereid.cluster.LocalCluster;
import io.nereid.cluster.StatusClient;
import io.nereid.cluster.deploy.NetworkSpec;
import io.nereid.cluster.deploy.Placement;
import io.nereid.cluster.operator.NodeReplacement;
import io.nereid.cluster.operator.ProcedureRecord;
import io.nereid.cluster.operator.RollingRestart;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.health.NodeStatus;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.Directories;
import io.nereid.testkit.chaos.Scenario;
import io.nereid.testkit.chaos.Waits;
import java.nio.file.Path;
import java.util.List;

/** The operator's planned procedures, during which no payment may fail. */
public final class Procedures {
  private Procedures() {}

  public static void restartProcesses(Round round) {
    ChaosRun run = round.run();
    LocalCluster cluster = run.getCluster();
    Topology topology = getTopology(run);
    try (StatusClient client =
        new StatusClient(cluster.getClientConfig(), Waits.RECOVERY_TIMEOUT)) {
      new RollingRestart(
              topology,
              client::assessNetwork,
              ProcedureRecord.of(cluster.getDeployment(), "restart", RollingRestart.Intent.class))
          .restartProcesses(
              List.copyOf(topology.getProcesses().keySet()),
              name -> {
                NodeId node = topology.getProcess(name).getFirst().name();
                try (var _ = run.beginFault("restart", name)) {
                  cluster.stop(node);
                  cluster.start(node);
                }
              },
              Waits.RECOVERY_TIMEOUT);
    }
  }

  /** Drains a server to a new one, then moves a watchtower and a gateway. All get empty disks. */
  public static Scenario createMoves() {
    return new Scenario() {
      @Override
      public ClusterOptions configureCluster(ClusterOptions options, Path directory) {
        return ServerFaults.addProcesses(options, 3, 2);
      }

      @Override
      public void run(ChaosRun run) {
        run.waitUntilHealthy();
        String newServer = "server-" + getTopology(run).listServers().size();
        getTopology(run)
            .getProcess("server-0")
            .forEach(node -> moveReplica(run, node.name(), newServer));
        moveWatchtower(run, NodeId.ofWatchtower(0));
        replaceGateway(run, NodeId.ofGateway(0));
      }

      @Override
      public void checkResult(ChaosRun run) {
        run.requireNoMisses();
      }
    };
  }

  private static void moveReplica(ChaosRun run, NodeId replica, String server) {
    LocalCluster cluster = run.getCluster();
    int port = FreePorts.findRange(2);
    try (var _ = run.beginFault("move-replica", replica + " to " + server)) {
      cluster.stop(replica);
      cluster
          .getDeployment()
          .moveReplica(
              replica,
              NodeReplacement.planMove(
                  getTopology(run),
                  replica,
                  server,
                  getTopology(run).getNode(replica).host(),
                  port,
                  port + 1));
      cluster.reloadTopology();
      List<NodeId> others =
          Round.excludeNodes(cluster.listNodes(), getTopology(run).listHostedNodes(server));
      startStoppedNodes(cluster, others);
      Waits.waitUntil(
          "the other servers are ready",
          () -> cluster.fetchStatuses(others).stream().allMatch(NodeStatus::isReady));
      cluster.stop(replica);
      cluster.start(replica);
    }
    run.waitUntilHealthy();
  }

  private static void moveWatchtower(ChaosRun run, NodeId watchtower) {
    LocalCluster cluster = run.getCluster();
    try (var _ = run.beginFault("replace", watchtower)) {
      cluster.stop(watchtower);
      Directories.deleteTree(cluster.getDataDirectory(watchtower));
      cluster
          .getDeployment()
          .reissueProcess(
              watchtower.toString(), allocateMachine(run), Placement.Isolation.SHARED_HOST);
      cluster.reloadTopology();
      cluster.start(watchtower);
    }
    run.waitUntilHealthy();
  }

  private static void replaceGateway(ChaosRun run, NodeId gateway) {
    LocalCluster cluster = run.getCluster();
    NodeId successor = cluster.getDeployment().addGateway(allocateMachine(run)).name();
    cluster.reloadTopology();
    cluster.start(successor);
    run.waitUntilHealthy();
    try (var _ = run.beginFault("remove-gateway", gateway)) {
      cluster.stop(gateway);
      cluster.getDeployment().removeGateway(gateway);
      cluster.reloadTopology();
    }
    run.waitUntilHealthy();
  }

  private static void startStoppedNodes(LocalCluster cluster, List<NodeId> nodes) {
    for (NodeId node : nodes) {
      if (!cluster.isRunning(node)) {
        cluster.start(node);
      }
    }
  }

  private static NetworkSpec.Machine allocateMachine(ChaosRun run) {
    int port = FreePorts.findRange(3);
    return new NetworkSpec.Machine(
        getTopology(run).getNode(NodeId.LEDGER).host(), port, port + 1, port + 2, null);
  }

  private static Topology getTopology(ChaosRun run) {
    return run.getCluster().getClientConfig().topology();
  }
}
