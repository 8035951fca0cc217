package io.nereid.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.FreePorts;
import io.nereid.cluster.LocalCluster;
import io.nereid.cluster.StatusClient;
import io.nereid.cluster.deploy.Deployment;
import io.nereid.protocol.api.SignedTopology;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.health.NetworkHealth;
import io.nereid.runtime.health.NodeStatus;
import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The operator works on a copy of the deployment, as on a machine of its own. Only a new process
 * gets a directory from it.
 */
@Timeout(600)
class MachineChangesIT {
  private static final NodeId WATCHTOWER = NodeId.ofWatchtower(0);

  @TempDir private Path directory;

  @AutoClose
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private final List<Process> newProcesses = new ArrayList<>();
  private LocalCluster cluster;
  private Deployment deployment;
  private String payee;
  private int paymentCount;

  @AfterEach
  void stopProcesses() {
    newProcesses.forEach(process -> process.destroyForcibly().onExit().join());
    cluster.close();
  }

  @Test
  void machinesAreReplacedAndAddedWithoutTouchingAnotherNodesFiles() throws IOException {
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            ClusterOptions.ofZones(2)
                .withServers(3, List.of())
                .withGateways(1)
                .withBlockInterval(Duration.ofMillis(200))
                .withChallengeWindow(3_600));
    runCommand("operator", "rotate-key", "--zone=0", "--cluster=" + cluster.getManifestFile())
        .readJson(0);
    Topology first = cluster.getClientConfig().topology();
    deployment = new Deployment(directory.resolve("operator"));
    for (String name : List.of("client.json", "nodes", "operator")) {
      copyTree(cluster.getDeployment().path().resolve(name), deployment.path().resolve(name));
    }
    Map<Path, String> installedFiles = readFiles(directory.resolve("cluster/nodes"));
    createWallets();

    // The old server still runs, and is cut off.
    NodeId replaced = first.getProcess("server-1").getFirst().name();
    runOperator("replace", "server-1");
    SignedTopology firstChange = deployment.readNetwork().signedTopology();
    startMachine("server-1", replaced);
    assertThat(readFiles(directory.resolve("server-1")).keySet())
        .map(file -> file.getFileName().toString())
        .filteredOn(name -> name.endsWith(".key"))
        .containsExactlyInAnyOrder("signing-1.key", "signing-0.key", "tls.key", "tls.key");
    assertNetworkPays();
    assertThat(Path.of(cluster.getNode(replaced).log())).content().contains("is revoked");
    cluster.kill(replaced);

    // This watchtower is down during a change, and starts with its first files.
    cluster.kill(WATCHTOWER);
    runOperator("add-gateway", "127.0.0.1");
    startMachine("gateway-1", NodeId.ofGateway(0));
    cluster.start(WATCHTOWER);
    assertNetworkPays();

    cluster.kill(NodeId.ofWatchtower(1));
    runOperator("replace", "watchtower-1");
    startMachine("watchtower-1", WATCHTOWER);
    assertNetworkPays();

    // The old server restarts with a server.json that lists the moved replica.
    NodeId moved = NodeId.ofReplica(0, 0);
    runOperator("move-replica", moved.toString(), "--to=server-3", "--host=127.0.0.1");
    startMachine("server-3", moved);
    assertNetworkPays();
    cluster.stop(moved);
    cluster.start(moved);
    assertNetworkPays();
    assertThat(cluster.fetchStatuses(List.of(moved)).getFirst().status()).isNull();

    ClientConfig newest = deployment.readNetwork();
    SignedTopology forged =
        newest.signTopology(SigningKey.generate(new SecureRandom()), List.of()).signedTopology();
    String ledgerUrl = first.getNode(NodeId.LEDGER).url();
    assertThat(postTopology(ledgerUrl, forged)).contains("bad_signature");
    assertThat(postTopology(ledgerUrl, firstChange)).contains("another topology, with revision 4");
    for (Topology.Node node : newest.topology().listPeers()) {
      MerchantFixture.waitUntil(
          () -> send(HttpRequest.newBuilder(URI.create(node.url() + "/v1/topology"))),
          new String(Json.encode(newest.signedTopology()), UTF_8)::equals);
    }
    assertThat(readFiles(directory.resolve("cluster/nodes"))).isEqualTo(installedFiles);
  }

  /** Runs a command whose new process gets free ports. */
  private void runOperator(String... command) {
    int port = FreePorts.findRange(4);
    List<String> arguments = new ArrayList<>(List.of("operator"));
    arguments.addAll(List.of(command));
    arguments.addAll(List.of("--peer-port=" + port, "--http-port=" + (port + 1)));
    if (command[0].equals("add-gateway")) {
      arguments.add("--stream-port=" + (port + 2));
    }
    arguments.add("--deployment=" + deployment.path());
    runCommand(arguments.toArray(String[]::new)).readJson(0);
  }

  /** Copies one directory, and starts it with an empty disk and the options of {@code similar}. */
  private void startMachine(String process, NodeId similar) throws IOException {
    Path config = directory.resolve(process);
    copyTree(deployment.getProcessDirectory(process), config);
    List<String> template = cluster.getNode(similar).command();
    List<String> command = new ArrayList<>(template.subList(0, template.size() - 2));
    command.addAll(List.of(config.toString(), config + "-data"));
    newProcesses.add(
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(process + ".log").toFile())
            .start());
  }

  private void createWallets() {
    String network = "--cluster=" + cluster.getManifestFile();
    runCommand("wallet", "create", getWalletOption("payer"), "--zone=0", network).readJson(0);
    runCommand("wallet", "deposit", getWalletOption("payer"), "100").readJson(0);
    payee =
        runCommand("wallet", "create", getWalletOption("payee"), "--zone=1", network)
            .readJson(0)
            .get("address")
            .asString();
  }

  /** Also requires that every replica names its leader by the newest URL. */
  private void assertNetworkPays() {
    ClientConfig network = deployment.readNetwork();
    List<String> urls = network.topology().nodes().stream().map(Topology.Node::url).toList();
    try (StatusClient client = new StatusClient(network, Duration.ofSeconds(2))) {
      NetworkHealth health =
          MerchantFixture.waitUntil(client::assessNetwork, NetworkHealth::isHealthy);
      assertThat(health.nodes())
          .map(NodeStatus::status)
          .filteredOn(status -> status.hasNonNull("leader_url"))
          .isNotEmpty()
          .allMatch(status -> urls.contains(status.get("leader_url").asString()));
    }
    paymentCount++;
    runCommand("wallet", "pay", getWalletOption("payer"), payee, "1", "-r", "n" + paymentCount)
        .readJson(0);
    assertThat(
            runCommand("wallet", "balance", getWalletOption("payee"))
                .readJson(0)
                .get("balance")
                .asLong())
        .isEqualTo(100L * paymentCount);
  }

  private String getWalletOption(String name) {
    return "--wallet=" + directory.resolve(name);
  }

  private String postTopology(String url, SignedTopology topology) {
    return send(
        HttpRequest.newBuilder(URI.create(url + "/v1/topology"))
            .POST(HttpRequest.BodyPublishers.ofByteArray(Json.encode(topology))));
  }

  private String send(HttpRequest.Builder request) {
    return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join().body();
  }

  private static CommandResult runCommand(String... arguments) {
    return CommandResult.runCommand(
        Stream.concat(Stream.of(arguments), Stream.of("--json")).toArray(String[]::new));
  }

  private static void copyTree(Path source, Path target) throws IOException {
    Files.createDirectories(target.getParent());
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(
            path, target.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }

  private static Map<Path, String> readFiles(Path root) throws IOException {
    Map<Path, String> contents = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        contents.put(file, Files.readString(file));
      }
    }
    return contents;
  }
}
