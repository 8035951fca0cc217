package io.nereid.cluster.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.cluster.operator.KeyReplacement;
import io.nereid.cluster.operator.ZoneOperator.KeyChange;
import io.nereid.harness.SimulatedCluster;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Simulation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A key change is killed after its registration, so its record outlives it. */
class InterruptedKeyChangeTest {
  private static final int ZONE = Procedure.ZONE;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, SimulatedCluster.Options.ofZones(2).withWatchtowers(4));

  @ParameterizedTest
  @EnumSource(names = {"ROTATION", "REBUILD"})
  void aLaterLossOfTheZoneGetsANewKey(KeyChange interrupted, @TempDir Path directory)
      throws IOException {
    SimulatedOperator operator = new SimulatedOperator(cluster, directory.resolve("deployment"));
    cluster.waitForLeader(ZONE);
    Path recordFile =
        operator.getDeployment().path().resolve("operator/unfinished/key-of-zone-1.json");
    Path copy = directory.resolve("record");
    planReplacement(operator, interrupted).prepareKeys();
    operator.installKeys(ZONE);
    operator.startCommand(_ -> recordFile.toFile().renameTo(copy.toFile()));
    planReplacement(operator, interrupted).registerKeys(true);
    Files.copy(copy, recordFile);
    operator.startCommand(_ -> {});
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(planReplacement(operator, interrupted).checkPlan())
        .startsWith("finish the interrupted change");

    for (NodeId replica : NodeId.listReplicas(ZONE)) {
      simulation.getHost(replica).losePower();
      simulation.getHost(replica).getDrive().wipe();
    }
    assertThat(planReplacement(operator, KeyChange.REBUILD).prepareKeys())
        .extracting(KeyReplacement.Prepared::generation)
        .containsExactly(2);
    operator.installKeys(ZONE);
    NodeId.listReplicas(ZONE).forEach(operator::startNode);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(planReplacement(operator, KeyChange.REBUILD).registerKeys(true))
        .extracting(KeyReplacement.Registered::generation)
        .containsExactly(2);
  }

  private static KeyReplacement planReplacement(SimulatedOperator operator, KeyChange change) {
    KeyReplacement.Request request =
        new KeyReplacement.Request(change, List.of(ZONE), null, TIMEOUT);
    return new KeyReplacement(operator.getDeployment(), operator, request, _ -> {});
  }
}
