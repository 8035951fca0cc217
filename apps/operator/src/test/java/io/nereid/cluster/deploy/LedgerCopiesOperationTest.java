package io.nereid.cluster.deploy;

import static io.nereid.cluster.deploy.Placement.Isolation.SEPARATE_HOSTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.cluster.operator.NodeReplacement;
import io.nereid.cluster.operator.RollingRestart;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.codec.Json;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.KeyFiles;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * How {@code init} and the procedures treat the ledger's copies. A machine is HOST or HOST:SITE.
 */
class LedgerCopiesOperationTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          l0:a l1:b      | ledger has 2 machines, expected 1 or 3
          l0:a l1:b l2:a | ledger and ledger-2 are both in site 'a', whose loss would take two copies of the ledger
          l0:a l1:b l2   | ledger-2 on host 'l2' has no site
          l0:a l1:b l1:b | ledger-1 and ledger-2 are both on host 'l1'
          l0:a w1:b l2:c | ledger-1 and watchtower-1 are both on host 'w1'
          """)
  void refusesALayoutInWhichOneLossTakesTwo(String ledger, String reason) {
    assertThatThrownBy(() -> Placement.createTopology(parseSpec(ledger), SEPARATE_HOSTS))
        .hasMessageContaining(reason);
  }

  @Test
  void laterProceduresKeepTheRules() {
    Topology topology = Placement.createTopology(parseSpec("l0:a s1:b l2:c"), SEPARATE_HOSTS);

    assertThatThrownBy(() -> Placement.addWatchtower(topology, Specs.parseMachine("l2")))
        .hasMessageContaining("ledger-2 and watchtower-3 are both on host 'l2'");
    assertThatThrownBy(
            () -> NodeReplacement.chooseTarget(topology, "ledger", "new", "c", null, null, null))
        .hasMessageContaining("both in site 'c'");
  }

  @Test
  void addedCopiesGetTheLedgersKeyAndFallbackWindow() throws IOException {
    Deployment deployment = Deployment.create(directory, parseSpec("l0:a"), SEPARATE_HOSTS);
    ClientConfig network = deployment.readNetwork();

    deployment.addNodes(
        Placement.addLedgerCopies(
            network.topology(),
            List.of(Specs.parseMachine("s1"), Specs.parseMachine("l2").withSite("c"))));

    assertThat(NodeId.LEDGER_COPIES)
        .map(deployment::getNodeDirectory)
        .allSatisfy(
            copy -> {
              assertThat(KeyFiles.read(copy.getSigningKeyFile(0)).getPublicKey())
                  .isEqualTo(network.genesis().ledgerKey());
              assertThat(copy.readSettings().fallbackWindow()).isEqualTo(5_000);
              assertThat(copy.readNetwork().topology().listNames(NodeId.Role.LEDGER))
                  .isEqualTo(NodeId.LEDGER_COPIES);
            });
    // A fetched topology alone must not make the running ledger a member.
    assertThat(
            network
                .topology()
                .withAddressesOf(deployment.readNetwork().topology(), NodeId.LEDGER)
                .hasLedgerCopies())
        .isFalse();
  }

  @Test
  void restartsTheSingleLedgerIntoItsCopiesAndThenKeepsTheirQuorum() throws IOException {
    Simulation simulation = new Simulation(1);
    SimulatedCluster cluster =
        new SimulatedCluster(simulation, SimulatedCluster.Options.ofZones(1));
    simulation.runFor(Duration.ofSeconds(5));
    cluster.addLedgerCopies();
    SimulatedOperator operator = new SimulatedOperator(cluster, directory.resolve("deployment"));
    RollingRestart restart = new RollingRestart(cluster.getTopology(), operator::assessNetwork);
    assertThat(operator.assessNetwork().warnings())
        .anyMatch(it -> it.contains("without its copies"));
    assertThat(
            NodeReplacement.listUnreadyPeers(
                cluster.getTopology(), operator.assessNetwork(), "ledger"))
        .hasSize(2);

    Host added = simulation.getHost(NodeId.LEDGER_COPIES.getLast());
    added.crash();
    assertThatThrownBy(() -> restart.planRestarts(List.of("ledger")))
        .hasMessageContainingAll("ledger was not stopped", "ledger-2", "has not fetched");
    operator.startNode(added.getNodeId());
    simulation.runFor(Duration.ofSeconds(2));
    restart.restartProcesses(List.of("ledger"), operator::restartProcess, TIMEOUT);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(operator.assessNetwork().problems()).isEmpty();

    simulation.getHost(NodeId.LEDGER).crash();
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(
            NodeReplacement.listUnreadyPeers(
                cluster.getTopology(), operator.assessNetwork(), "ledger"))
        .isEmpty();
    assertThatThrownBy(() -> restart.planRestarts(List.of("ledger-1")))
        .hasMessageContaining("ledger-1 was not stopped, because the ledger needs it");
    assertThat(restart.restartProcesses(List.of("watchtower-0"), operator::restartProcess, TIMEOUT))
        .hasSize(1);
  }

  private static NetworkSpec parseSpec(String ledger) {
    String machines = formatMachines(ledger);
    String json =
        """
        {"name": "test", "currency": {"code": "EUR", "decimals": 2}, "treasury_balance": 1000, "bond": 10,
         "fallback_window": 5000, "zone_count": 1, "ledger": %s, "watchtowers": [%s], "servers": [%s]}"""
            .formatted(
                ledger.contains(" ") ? "[" + machines + "]" : machines,
                formatMachines("w0:a w1:b w2:c"),
                formatMachines("s0:a s1:b s2:c"));
    return Json.decodeStrictly(json.getBytes(StandardCharsets.UTF_8), NetworkSpec.class);
  }

  private static String formatMachines(String machines) {
    return Stream.of(machines.split(" "))
        .map(it -> "{\"host\": \"%s\"}".formatted(it.replace(":", "\", \"site\": \"")))
        .collect(Collectors.joining(", "));
  }
}
