package io.nereid.cluster.deploy;

import io.nereid.client.Connection;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.wallet.AsyncWallet;
import io.nereid.harness.SimulatedCluster;
import io.nereid.node.config.NodeDirectory;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.JsonFiles;
import io.nereid.runtime.config.KeyFiles;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.health.HealthProbe;
import io.nereid.runtime.health.NetworkHealth;
import io.nereid.runtime.health.NodeReport;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.Responses;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.net.VersionRange;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import io.nereid.zone.replica.ReplicaKey;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The operator's machine of a {@link SimulatedCluster} with two zones and four watchtowers: its
 * deployment directory, and the process of one command.
 *
 * <p>A command's steps are its start, each restart of a node, and for each order to the ledger the
 * moments before it is sent, while it is queued, and after its confirmation.
 */
final class SimulatedOperator implements Connection {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration MAX_CALL_TIME = Duration.ofMinutes(2);

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final Host host;
  private final Deployment deployment;

  /** The topologies that differ from the cluster's, as the nodes' next processes read them. */
  private final Map<NodeId, Topology> installedTopologies = new HashMap<>();

  private final Map<NodeId, Integer> keyGenerations = new HashMap<>();
  private NetworkClient network;
  private IntConsumer stepListener = _ -> {};
  private int stepCount;
  private int postCount;

  SimulatedOperator(SimulatedCluster cluster, Path directory) throws IOException {
    this.cluster = cluster;
    simulation = cluster.getSimulation();
    host = simulation.addClient("operator", _ -> {});
    deployment =
        Deployment.create(
            directory,
            Specs.create("w x y z", "a b c", "d e f"),
            Placement.Isolation.SEPARATE_HOSTS);
    ClientConfig created = deployment.readNetwork();
    KeyFiles.write(deployment.getOperatorKeyFile(), cluster.getOperatorKey());
    JsonFiles.write(
        deployment.getClientFile(),
        new ClientConfig(cluster.getGenesis(), created.topology(), created.caCertificate()));
    deployment.assignZones(
        NodeId.ofWatchtower(2),
        new Topology(created.topology().nodes(), cluster.getTopology().zoneWatchtowers()));
    for (int zone = 0; zone < cluster.getTopology().getZoneCount(); zone++) {
      deployment.writeZoneKey(zone, 0, new ReplicaKey(cluster.getZoneKey(zone, 0), 0));
    }
    listPeers().forEach(this::addReportRoute);
    network = createNetwork();
  }

  static AsyncWallet createWallet(SimulatedCluster cluster, int zone) {
    Host host = cluster.getClientHost();
    return new AsyncWallet(
        new NetworkClient(
            host.getLoop(), host.getHttpClient(), cluster.getGenesis(), cluster.getTopology()),
        host.getDisk().openDirectory("wallet-" + zone),
        zone,
        SigningKey.generate(cluster.getSimulation().getRandom()));
  }

  Deployment getDeployment() {
    return deployment;
  }

  List<NodeId> listPeers() {
    return cluster.getTopology().listPeerNames();
  }

  /** Starts the process of a command, which passes the index of each step to {@code listener}. */
  void startCommand(IntConsumer listener) {
    host.restart();
    network = createNetwork();
    stepListener = listener;
    stepCount = 0;
    postCount = 0;
    announceStep();
  }

  void killCommand() {
    host.crash();
  }

  /** Marks a step that the operator takes by hand. */
  void announceStep() {
    stepListener.accept(stepCount++);
  }

  NetworkHealth assessNetwork() {
    simulation.runFor(Duration.ofMillis(500));
    return await(
        () ->
            new HealthProbe(
                    host.getLoop(),
                    host.getHttpClient(),
                    cluster.getGenesis(),
                    cluster.getTopology(),
                    PROBE_TIMEOUT)
                .assessNetwork());
  }

  /** Copies the files of a drain to {@code process}, and restarts it. */
  void installProcess(String process) {
    NodeId node = NodeId.parse(process);
    NodeDirectory directory = deployment.getNodeDirectory(node);
    if (node.role() == NodeId.Role.WATCHTOWER) {
      int generation = directory.readWatchtowerCredentials().generation();
      if (generation > keyGenerations.getOrDefault(node, 1)) {
        keyGenerations.put(node, generation);
        cluster.replaceWatchtowerKey(node);
      }
    }
    Topology topology =
        new Topology(
            cluster.getTopology().nodes(), directory.readNetwork().topology().zoneWatchtowers());
    installedTopologies.put(node, topology);
    cluster.installTopology(node, topology);
    restartProcess(process);
  }

  /** Sends SIGTERM to {@code process}, and starts it again. */
  void restartProcess(String process) {
    stopProcess(process);
    startNode(NodeId.parse(process));
    announceStep();
  }

  void stopProcess(String process) {
    requireRunning();
    NodeId node = NodeId.parse(process);
    Host target = simulation.getHost(node);
    if (node.role() == NodeId.Role.ZONE && target.isRunning()) {
      cluster.shutDownReplica(target);
      simulation.tryRunUntil(() -> !target.isRunning(), Duration.ofSeconds(5));
    }
    target.crash();
  }

  /** Adds a zone to the cluster and to the deployment, and starts its replicas. */
  void addZone() {
    int zone = cluster.addZone();
    NodeId.listReplicas(zone).forEach(this::addReportRoute);
    deployment.addNodes(
        Placement.addZone(
            deployment.readNetwork().topology(),
            Stream.of("g", "h", "i")
                .map(name -> new Placement.ReplicaHost(Specs.parseMachine(name), null))
                .toList(),
            cluster.getTopology().getWatchtowers(zone),
            Placement.Isolation.SEPARATE_HOSTS));
    deployment.writeZoneKey(zone, 0, new ReplicaKey(cluster.getZoneKey(zone, 0), 0));
  }

  /** Starts {@code node} unless it runs. */
  void startNode(NodeId node) {
    if (!simulation.getHost(node).isRunning()) {
      simulation.getHost(node).start();
      addReportRoute(node);
    }
  }

  /** Copies the deployment's keys of {@code zone}, after the first, to its replicas. */
  void installKeys(int zone) {
    ReplicaKey key;
    for (int generation = 1;
        (key = deployment.findZoneKey(zone, generation)) != null;
        generation++) {
      cluster.installZoneKey(zone, generation, key);
    }
  }

  /** Simulated processes serve no {@code /v1/node}. */
  private void addReportRoute(NodeId node) {
    Host target = simulation.getHost(node);
    Topology topology = installedTopologies.getOrDefault(node, cluster.getTopology());
    Hash digest = topology.computeAssignmentDigest();
    long startTime = target.getLoop().currentTimeMillis();
    target
        .getEnvironment()
        .router()
        .addRoute(
            "GET",
            "/v1/node",
            (exchange, _) ->
                Responses.sendJson(
                    exchange,
                    new NodeReport(
                        startTime,
                        target.getLoop().currentTimeMillis(),
                        VersionRange.SUPPORTED,
                        topology.getZoneCount(),
                        digest,
                        target.getMetrics().getHealthChecks().listFailures())));
  }

  private NetworkClient createNetwork() {
    return new NetworkClient(
        host.getLoop(), this::sendRequest, cluster.getGenesis(), cluster.getTopology());
  }

  private Cancellable sendRequest(
      String baseUrl, HttpRequest request, Duration timeout, HttpClient.Listener listener) {
    boolean isPost = request.method().equals("POST");
    if (isPost ? postCount < 2 : postCount > 0) {
      // The listener may stop this process, so it cannot run in one of its tasks.
      simulation.schedule(Duration.ZERO, this::announceStep);
    }
    postCount = isPost ? postCount + 1 : 0;
    return host.getHttpClient().send(baseUrl, request, timeout, listener);
  }

  private void requireRunning() {
    if (!host.isRunning()) {
      throw new CancellationException("the command was killed");
    }
  }

  @Override
  public NetworkClient getNetwork() {
    return network;
  }

  @Override
  public HttpClient getExternalHttpClient() {
    return host.getHttpClient();
  }

  @Override
  public <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> operation) {
    requireRunning();
    return operation.get();
  }

  @Override
  public <T> T join(CompletableFuture<T> result) {
    simulation.runUntil(() -> result.isDone() || !host.isRunning(), MAX_CALL_TIME);
    requireRunning();
    try {
      return result.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  @Override
  public void close() {}
}
