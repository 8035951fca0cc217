package io.nereid.cluster.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.cluster.operator.RollingRestart;
import io.nereid.harness.SimulatedCluster;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A watchtower that starts while the ledger is down does not rejoin its quorums. */
class RestartWithoutLedgerTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  @Test
  void stopsAWatchtowerOnlyAfterTheLedgerHasRecovered(@TempDir Path directory) throws IOException {
    Simulation simulation = new Simulation(1);
    SimulatedCluster cluster =
        new SimulatedCluster(simulation, SimulatedCluster.Options.ofZones(2).withWatchtowers(4));
    SimulatedOperator operator = new SimulatedOperator(cluster, directory.resolve("deployment"));
    simulation.runFor(Duration.ofSeconds(5));
    simulation.getHost(NodeId.LEDGER).crash();
    RollingRestart restart = new RollingRestart(cluster.getTopology(), operator::assessNetwork);

    assertThatThrownBy(
            () ->
                restart.restartProcesses(
                    List.of("watchtower-0"), operator::restartProcess, TIMEOUT))
        .hasMessageContainingAll("watchtower-0 was not stopped", "ledger");
    assertThat(
            restart.restartProcesses(
                List.of("watchtower-0", "ledger"), operator::restartProcess, TIMEOUT))
        .containsExactly("ledger", "watchtower-0");
  }
}
