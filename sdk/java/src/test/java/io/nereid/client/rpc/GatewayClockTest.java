package io.nereid.client.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.nereid.client.TestWallet;
import io.nereid.harness.SimulatedCluster;
import io.nereid.runtime.http.Responses;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A silent gateway must not leave a wrong local clock uncorrected. */
class GatewayClockTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, SimulatedCluster.Options.ofZones(1).withGateways(2));
  private final TestWallet shop = new TestWallet(cluster, 0);
  private final List<Host> gateways =
      cluster.getTopology().listNames().stream()
          .filter(node -> node.role() == NodeId.Role.GATEWAY)
          .map(simulation::getHost)
          .toList();

  /** Only a real node has this route. */
  @BeforeEach
  void serveTime() {
    shop.getHost().setClockSkew(Duration.ofHours(-2));
    for (Host gateway : gateways) {
      gateway
          .getEnvironment()
          .router()
          .addRoute(
              "GET",
              "/v1/time",
              (exchange, _) ->
                  Responses.sendJson(exchange, Map.of("time_micros", getTrueMillis() * 1_000)));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void asksTheOtherGateway(int silentIndex) {
    gateways.get(silentIndex).pause();

    assertThat(shop.readTime().toEpochMilli()).isCloseTo(getTrueMillis(), within(1_000L));
  }

  @Test
  void repeatsAFailedReadWithinSeconds() {
    gateways.forEach(Host::pause);
    assertThat(shop.readTime().toEpochMilli()).isLessThan(getTrueMillis() - 3_600_000);
    gateways.forEach(Host::resume);
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(shop.readTime().toEpochMilli()).isCloseTo(getTrueMillis(), within(1_000L));
  }

  private long getTrueMillis() {
    return simulation.getHost(NodeId.LEDGER).getLoop().currentTimeMillis();
  }
}
