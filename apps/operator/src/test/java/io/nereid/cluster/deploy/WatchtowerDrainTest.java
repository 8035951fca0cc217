package io.nereid.cluster.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.wallet.AsyncWallet;
import io.nereid.client.wallet.Payment;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.cluster.operator.NodeReplacement;
import io.nereid.cluster.operator.RollingRestart;
import io.nereid.cluster.operator.WatchtowerDrain;
import io.nereid.cluster.operator.WatchtowerMove;
import io.nereid.harness.SimulatedCluster;
import io.nereid.node.config.NodeDirectory;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.health.HealthProbe;
import io.nereid.runtime.health.NetworkHealth;
import io.nereid.runtime.health.NodeReport;
import io.nereid.runtime.health.NodeStatus;
import io.nereid.runtime.health.Problem;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.net.VersionRange;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Faults at the steps of a drain, on a simulated network. Zone 1 moves from watchtower 0 to 2, and
 * zone 0 stays on the watchtowers 0, 1 and 2.
 */
class WatchtowerDrainTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final WatchtowerMove MOVE =
      new WatchtowerMove(NodeId.ofWatchtower(0), NodeId.ofWatchtower(2), List.of(1));

  private final Simulation simulation = new Simulation(7);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, SimulatedCluster.Options.ofZones(2).withWatchtowers(4));
  private final Host client = cluster.getClientHost();
  private final NetworkClient network =
      new NetworkClient(
          client.getLoop(), client.getHttpClient(), cluster.getGenesis(), cluster.getTopology());
  private final List<AsyncWallet> wallets = List.of(createWallet(0), createWallet(1));
  private final List<String> restartedProcesses = new ArrayList<>();

  /** Simulated processes serve no {@code /v1/node}. */
  private final Map<NodeId, NodeReport> reports = new HashMap<>();

  private Deployment deployment;
  private int targetKeyGeneration = 1;

  @BeforeEach
  void createDeployment(@TempDir Path directory) throws IOException {
    deployment =
        Deployment.create(
            directory,
            Specs.create("w x y z", "a b c", "d e f"),
            Placement.Isolation.SEPARATE_HOSTS);
    deployment.assignZones(
        MOVE.target(),
        new Topology(
            deployment.readNetwork().topology().nodes(), cluster.getTopology().zoneWatchtowers()));
    cluster.getTopology().listNames().forEach(node -> recordStart(node, cluster.getTopology()));
    wallets.forEach(wallet -> cluster.deposit(wallet.getAddress(), 1_000));
    assertPays(0);
    assertPays(1);
  }

  /** The restarts are those of the target, the first peer, the source, the target, the ledger. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5, 9})
  void finishesAfterARestartOfAllNodes(int restartCount) {
    executeMove(
        process -> {
          restartProcess(process);
          if (restartedProcesses.size() == restartCount) {
            restartAllNodes();
          }
        });

    assertThat(assessNetwork().problems()).isEmpty();
    assertPays(0);
    assertPays(1);
  }

  @Test
  void repeatedCommandFinishesAfterARestartOfAllNodes() {
    interruptMoveAt("watchtower-1");
    restartAllNodes();
    simulation.runFor(Duration.ofSeconds(20));

    executeMove(this::restartProcess);

    assertPays(1);
  }

  @Test
  void repeatedCommandInstallsTheAssignmentAgainAfterAnotherChangeOfTheTopology() {
    interruptMoveAt("watchtower-0");
    Topology topology = deployment.readNetwork().topology();
    // The operator copies this change, which has the old assignment, to every host.
    deployment.addNodes(Placement.addWatchtower(topology, Specs.parseMachine("v")));
    deployment.removeNode(NodeId.ofWatchtower(4), topology);
    restartedProcesses.clear();

    executeMove(this::restartProcess);

    assertThat(restartedProcesses).startsWith("watchtower-3", "watchtower-0");
  }

  @Test
  void keepsAChangeOfTheTopologyFromAnotherTerminal() {
    executeMove(
        process -> {
          restartProcess(process);
          if (restartedProcesses.size() == 3) {
            deployment.reissueProcess(
                "zone-0-2", Specs.parseMachine("new"), Placement.Isolation.SEPARATE_HOSTS);
          }
        });

    Topology topology = deployment.readNetwork().topology();
    assertThat(topology.getNode(NodeId.ofReplica(0, 2)).host()).isEqualTo("new");
    assertThat(topology.getWatchtowers(1)).contains(MOVE.target());
    assertThat(assessNetwork().problems()).isEmpty();
  }

  @Test
  void statusFailsIfAPeerReturnsToTheOldAssignment() {
    executeMove(this::restartProcess);
    NodeId peer = NodeId.ofWatchtower(3);

    cluster.installTopology(peer, cluster.getTopology());
    simulation.getHost(peer).restart();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(assessNetwork().problems()).anyMatch(it -> peer.equals(it.node()));
  }

  @Test
  void zoneThatStaysToleratesTheLossOfAWatchtower() {
    interruptMoveAt("ledger");
    simulation.runFor(Duration.ofSeconds(3));

    simulation.getHost(MOVE.target()).crash();

    assertPays(0);
  }

  @Test
  void lostArchivedBlockPreventsAMoveAndAReplacementButNoRestart() {
    NodeId peer = NodeId.ofWatchtower(1);
    Problem damage = new Problem(peer, null, "data_damaged", false, "block 1 is unreadable");
    NetworkHealth health = new NetworkHealth(List.of(damage), List.of(), List.of(), List.of());
    WatchtowerDrain drain =
        new WatchtowerDrain(deployment, () -> health, this::restartProcess, TIMEOUT);

    assertThatThrownBy(() -> drain.executeMove(MOVE)).hasMessageContaining(damage.message());
    assertThat(NodeReplacement.listUnreadyPeers(cluster.getTopology(), health, "watchtower-0"))
        .containsExactly(peer);
    assertThat(RollingRestart.listBlockers(cluster.getTopology(), health, "watchtower-0"))
        .isEmpty();
  }

  private void interruptMoveAt(String failingProcess) {
    assertThatThrownBy(
            () ->
                executeMove(
                    process -> {
                      if (process.equals(failingProcess)) {
                        throw new IllegalStateException("cannot restart " + process);
                      }
                      restartProcess(process);
                    }))
        .hasMessage("cannot restart " + failingProcess);
  }

  private void executeMove(Consumer<String> restartProcess) {
    new WatchtowerDrain(deployment, this::assessNetwork, restartProcess, TIMEOUT).executeMove(MOVE);
  }

  private void restartProcess(String process) {
    NodeId node = NodeId.parse(process);
    NodeDirectory directory = deployment.getNodeDirectory(node);
    if (node.equals(MOVE.target())
        && directory.readWatchtowerCredentials().generation() > targetKeyGeneration) {
      targetKeyGeneration++;
      cluster.replaceWatchtowerKey(node);
    }
    Topology installed =
        new Topology(
            cluster.getTopology().nodes(), directory.readNetwork().topology().zoneWatchtowers());
    cluster.installTopology(node, installed);
    simulation.getHost(node).restart();
    recordStart(node, installed);
    restartedProcesses.add(process);
  }

  private void restartAllNodes() {
    List<Host> hosts = cluster.getTopology().listNames().stream().map(simulation::getHost).toList();
    hosts.forEach(Host::crash);
    hosts.forEach(Host::start);
  }

  private void recordStart(NodeId node, Topology installed) {
    long time = client.getLoop().currentTimeMillis();
    reports.put(
        node,
        new NodeReport(
            time, time, VersionRange.SUPPORTED, 2, installed.computeAssignmentDigest(), List.of()));
  }

  private NetworkHealth assessNetwork() {
    simulation.runFor(Duration.ofSeconds(1));
    NetworkHealth health =
        cluster.await(
            new HealthProbe(
                    client.getLoop(),
                    client.getHttpClient(),
                    cluster.getGenesis(),
                    cluster.getTopology(),
                    TIMEOUT)
                .assessNetwork());
    return new NetworkHealth(
        health.problems(),
        health.warnings(),
        health.sealedZones(),
        health.nodes().stream()
            .map(
                it ->
                    new NodeStatus(
                        it.name(), it.url(), it.status(), reports.get(it.name()), it.error()))
            .toList());
  }

  private void assertPays(int zone) {
    Address recipient =
        new Address(zone, SigningKey.generate(simulation.getRandom()).getPublicKey());
    Payment payment = new Payment(recipient, 1, Hash.generate(simulation.getRandom()).toString());
    assertThat(cluster.await(wallets.get(zone).pay(payment, TIMEOUT)).status())
        .isEqualTo(PaymentResult.Status.FINAL);
  }

  private AsyncWallet createWallet(int zone) {
    return new AsyncWallet(
        network,
        client.getDisk().openDirectory("wallet-" + zone),
        zone,
        SigningKey.generate(simulation.getRandom()));
  }
}
