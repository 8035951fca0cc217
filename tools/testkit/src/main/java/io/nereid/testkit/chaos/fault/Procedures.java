package io.nereid.testkit.chaos.fault;

import io.nereid.client.Connection;
import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.FreePorts;
import io.nereid.cluster.LocalCluster;
import io.nereid.cluster.StatusClient;
import io.nereid.cluster.deploy.NetworkSpec;
import io.nereid.cluster.deploy.Placement;
import io.nereid.cluster.operator.NodeReplacement;
import io.nereid.cluster.operator.RollingRestart;
import io.nereid.cluster.operator.WatchtowerDrain;
import io.nereid.cluster.operator.WatchtowerMove;
import io.nereid.cluster.operator.ZoneOperator;
import io.nereid.cluster.operator.ZonePlanner;
import io.nereid.cluster.operator.ZoneRegistration;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.health.NodeStatus;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.Clients;
import io.nereid.testkit.chaos.Directories;
import io.nereid.testkit.chaos.Scenario;
import io.nereid.testkit.chaos.Waits;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** The operator's planned procedures, during which no payment may fail. */
public final class Procedures {
  private record Procedure(int minWatchtowerCount, Consumer<ChaosRun> steps) implements Scenario {
    @Override
    public ClusterOptions configureCluster(ClusterOptions options, Path directory) {
      return ServerFaults.addProcesses(options, 3, 2)
          .withWatchtowers(Math.max(minWatchtowerCount, options.watchtowerCount()));
    }

    @Override
    public void run(ChaosRun run) {
      run.waitUntilHealthy();
      steps.accept(run);
    }

    @Override
    public void checkResult(ChaosRun run) {
      run.requireNoMisses();
    }
  }

  private Procedures() {}

  public static void restartProcesses(ChaosRun run) {
    LocalCluster cluster = run.getCluster();
    Topology topology = getTopology(run);
    try (StatusClient client =
        new StatusClient(cluster.getClientConfig(), Waits.RECOVERY_TIMEOUT)) {
      new RollingRestart(topology, client::assessNetwork)
          .restartProcesses(
              List.copyOf(topology.getProcesses().keySet()),
              name -> restartProcess(run, name),
              Waits.RECOVERY_TIMEOUT);
    }
  }

  private static void restartProcess(ChaosRun run, String name) {
    NodeId node = getTopology(run).getProcess(name).getFirst().name();
    try (var _ = run.beginFault("restart", name)) {
      run.getCluster().stop(node);
      run.getCluster().start(node);
    }
  }

  /**
   * Shrinks a pool of four watchtowers, in which each move's nodes also share other zones. Clients
   * keep the first topology.
   */
  public static Scenario createWatchtowerDrain() {
    return new Procedure(
        4,
        run -> {
          NodeId source = NodeId.ofWatchtower(0);
          LocalCluster cluster = run.getCluster();
          try (StatusClient client =
              new StatusClient(cluster.getClientConfig(), Waits.RECOVERY_TIMEOUT)) {
            WatchtowerDrain drain =
                new WatchtowerDrain(
                    cluster.getDeployment(),
                    client::assessNetwork,
                    name -> restartProcess(run, name),
                    Waits.RECOVERY_TIMEOUT);
            WatchtowerMove.planMoves(getTopology(run), source, List.of(), List.of())
                .forEach(drain::executeMove);
          }
          cluster.reloadTopology();
          removeNode(run, source, Placement.removeWatchtower(getTopology(run), source));
        });
  }

  /** Drains a server to a new one, then moves a watchtower and a gateway. All get empty disks. */
  public static Scenario createMoves() {
    return new Procedure(
        Topology.WATCHTOWERS_PER_ZONE,
        run -> {
          String newServer = "server-" + getTopology(run).listServers().size();
          getTopology(run)
              .getProcess("server-0")
              .forEach(node -> moveReplica(run, node.name(), newServer));
          moveWatchtower(run, NodeId.ofWatchtower(0));
          replaceGateway(run, NodeId.ofGateway(0));
        });
  }

  /** Adds a watchtower, and a zone that uses it. Clients with the first topology then pay there. */
  public static Scenario createZoneAddition() {
    return new Procedure(
        Topology.WATCHTOWERS_PER_ZONE,
        run -> {
          addNode(run, Placement.addWatchtower(getTopology(run), allocateMachine(run)));
          int zone = getTopology(run).getZoneCount();
          LocalCluster cluster = run.getCluster();
          cluster
              .getDeployment()
              .addNodes(
                  ZonePlanner.planZone(
                      getTopology(run), List.of(), List.of(), List.of(), FreePorts.findRange(6)));
          cluster.reloadTopology();
          restartProcesses(run);
          registerZone(run, zone);
          exchangePayments(run, zone);
          run.waitUntilHealthy();
        });
  }

  private static void registerZone(ChaosRun run, int zone) {
    LocalCluster cluster = run.getCluster();
    ClientConfig network = cluster.getClientConfig();
    try (var _ = run.beginFault("register-zone", zone);
        Connection connection = Connection.open(network);
        StatusClient client = new StatusClient(network, Waits.RECOVERY_TIMEOUT)) {
      ZoneRegistration registration =
          new ZoneRegistration(cluster.getDeployment(), connection, zone);
      ZoneOperator operator =
          new ZoneOperator(
              connection.getNetwork(), cluster.getOperatorKey(), zone, run::printProgress);
      registration.checkPreconditions(client.assessNetwork(), Waits.RECOVERY_TIMEOUT);
      registration.registerZone(
          operator,
          network.genesis().zones().getFirst().bond(),
          cluster.getTreasuryKey(),
          Waits.RECOVERY_TIMEOUT);
      long start = System.nanoTime();
      connection.await(() -> operator.waitForLeader(0, Waits.RECOVERY_TIMEOUT));
      run.recordMeasurement("first_leader_ms", Waits.measureMillis(start));
    }
  }

  /** Requires final payments within {@code zone}, and to and from every other zone. */
  private static void exchangePayments(ChaosRun run, int zone) {
    Clients clients = run.getClients();
    clients.call(network -> network.fetchZoneCount(Waits.RECOVERY_TIMEOUT));
    Address member = clients.addFundedChannel(zone, SigningKey.generate(run.getRandom()));
    for (int peer = 0; peer <= zone; peer++) {
      Address other = clients.addFundedChannel(peer, SigningKey.generate(run.getRandom()));
      for (List<Address> pair : List.of(List.of(member, other), List.of(other, member))) {
        Outcome outcome =
            clients.call(
                _ ->
                    clients
                        .getProbeContext()
                        .payOnce(pair.get(0), pair.get(1), Waits.RECOVERY_TIMEOUT));
        run.require(
            outcome instanceof Outcome.Final,
            "NoFailedPayment",
            "a payment between " + pair + " is " + outcome);
      }
    }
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
                  null,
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
    addNode(run, Placement.addGateway(getTopology(run), allocateMachine(run)));
    removeNode(run, gateway, Placement.removeGateway(getTopology(run), gateway));
  }

  private static void removeNode(ChaosRun run, NodeId node, Topology next) {
    LocalCluster cluster = run.getCluster();
    try (var _ = run.beginFault("remove", node)) {
      cluster.stop(node);
      cluster.getDeployment().removeNode(node, next);
      cluster.reloadTopology();
    }
    run.waitUntilHealthy();
  }

  /** Starts the last node of {@code next}, which is new. */
  private static void addNode(ChaosRun run, Topology next) {
    LocalCluster cluster = run.getCluster();
    cluster.getDeployment().addNodes(next);
    cluster.reloadTopology();
    cluster.start(next.nodes().getLast().name());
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
        getTopology(run).getNode(NodeId.LEDGER).host(), port, port + 1, port + 2);
  }

  private static Topology getTopology(ChaosRun run) {
    return run.getCluster().getClientConfig().topology();
  }
}
