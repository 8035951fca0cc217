package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.simulator.Host;
import io.nereid.simulator.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Broken routes between gateways and a zone's replicas. */
class GatewayRouteTest extends GatewayFixture {
  private final SimulatedNetwork network = simulation.getNetwork();
  private final List<Host> gateways =
      List.of(simulation.getHost(GATEWAY), simulation.getHost(OTHER_GATEWAY));
  private Host leader;

  @BeforeEach
  void waitForHeartbeats() {
    simulation.runFor(Duration.ofSeconds(10));
    leader = simulation.getHost(cluster.waitForLeader(0));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void leaderThatAloneLosesGatewaysHandsOverAndStaysAway(int lostCount) {
    long term = readTerm();
    network.partition(List.of(leader), gateways.subList(0, lostCount));

    simulation.runFor(Duration.ofSeconds(7));

    assertThat(cluster.waitForLeader(0)).isNotEqualTo(leader.getNodeId());
    assertThat(openStreams(GATEWAY, shopper, 1).getFirst().status).isEqualTo(200);
    simulation.runFor(Duration.ofSeconds(70));
    assertThat(readTerm()).isEqualTo(term + 1);
  }

  @Test
  void gatewayRestartsAndRoutesToFollowersCauseNoElection() {
    long term = readTerm();
    for (int millis = 1_000; millis < 10_000; millis += 1_370) {
      gateways.getFirst().crash();
      simulation.runFor(Duration.ofMillis(millis));
      gateways.getFirst().start();
      simulation.runFor(Duration.ofSeconds(7));
    }
    network.partition(
        cluster.listReplicas(0).stream().filter(it -> it != leader).toList(), gateways);
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(readTerm()).isEqualTo(term);
  }

  private long readTerm() {
    return leader.getMetrics().getValue("nereid_raft_term");
  }
}
