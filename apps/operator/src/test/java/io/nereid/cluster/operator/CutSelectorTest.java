package io.nereid.cluster.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.harness.SimulatedCluster;
import io.nereid.protocol.api.WatchtowerStatus;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.http.Responses;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted watchtowers report a retirement and one head. Watchtower 2 is down. */
class CutSelectorTest {
  private static final NodeId THIRD = NodeId.ofWatchtower(2);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, SimulatedCluster.Options.ofZones(1));

  @Test
  void acceptsReportsThatNameEachOthersProcess() {
    serveReport(0, List.of(10L, 20L, 30L));
    serveReport(1, List.of(10L, 20L, 31L));
    assertThat(selectCut(THIRD).storedHash()).isEqualTo(Hash.ZERO);
    assertThat(selectCut(null).storedHash()).isEqualTo(Hash.ZERO);
  }

  /** The later process of watchtower 0 may have borrowed an open fence, and may release blocks. */
  @ParameterizedTest
  @NullSource
  @ValueSource(ints = 2)
  void refusesTheReportOfAReplacedProcess(@Nullable Integer lostIndex) {
    serveReport(0, List.of(10L, 20L, 30L));
    serveReport(1, List.of(11L, 20L, 30L));
    assertThatThrownBy(() -> selectCut(lostIndex == null ? null : NodeId.ofWatchtower(lostIndex)))
        .hasMessageContaining(lostIndex == null ? "does not answer" : "know each other's process");
  }

  private void serveReport(int index, List<Long> processNumbers) {
    NodeId node = NodeId.ofWatchtower(index);
    var zone =
        new WatchtowerStatus.Zone(
            0, WatchtowerStatus.State.RETIRED, 0, 0, Hash.ZERO, 0, processNumbers);
    var status = new WatchtowerStatus(node.toString(), false, 1, List.of(zone));
    Host host =
        simulation.addSpareHost(
            node,
            env ->
                env.router()
                    .addRoute(
                        "GET",
                        "/v1/status",
                        (exchange, _) -> Responses.sendJson(exchange, status)));
    simulation.addZoneNode(cluster.getTopology().getNode(node), host);
    host.start();
  }

  private WatchtowerStatus.Zone selectCut(@Nullable NodeId lostWatchtower) {
    simulation.getHost(THIRD).crash();
    Host host = cluster.getClientHost();
    NetworkClient network =
        new NetworkClient(
            host.getLoop(), host.getHttpClient(), cluster.getGenesis(), cluster.getTopology());
    return cluster.await(
        new CutSelector(network, 0, lostWatchtower)
            .selectCut(0, Deadline.after(host.getLoop(), Duration.ofSeconds(10))));
  }
}
