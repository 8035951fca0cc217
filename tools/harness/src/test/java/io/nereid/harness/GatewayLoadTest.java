package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.http.EdgeControl;
import io.nereid.runtime.http.EdgeLoad;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How gateways learn each other's load. */
class GatewayLoadTest {
  private static final int GATEWAY_COUNT = 4;

  private static final class Edge implements EdgeControl {
    @Nullable EdgeLoad load;
    @Nullable EdgeLoad peerLoad;

    @Override
    public @Nullable EdgeLoad getLoad() {
      return load;
    }

    @Override
    public void setPeerLoad(EdgeLoad median) {
      peerLoad = median;
    }
  }

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation, SimulatedCluster.Options.ofZones(2).withGateways(GATEWAY_COUNT));
  private final List<Edge> edges = Stream.generate(Edge::new).limit(GATEWAY_COUNT).toList();

  @BeforeEach
  void startGateways() {
    for (int index = 0; index < GATEWAY_COUNT; index++) {
      cluster.setEdge(NodeId.ofGateway(index), edges.get(index));
      simulation.getHost(NodeId.ofGateway(index)).restart();
      edges.get(index).load = new EdgeLoad(1_000 * (index + 1), false);
    }
    cluster.waitForLeader(0);
    simulation.runFor(Duration.ofSeconds(2));
  }

  @Test
  void eachGetsTheMedianOfTheOthersWhichOneCannotDistort() {
    assertThat(listPeerDelays()).containsExactly(3_000, 3_000, 2_000, 2_000);

    edges.getLast().load = new EdgeLoad(Integer.MAX_VALUE, true);
    assertThat(listPeerDelays()).containsExactly(3_000, 3_000, 2_000, 2_000);
    assertThat(edges).noneMatch(edge -> edge.peerLoad.isFull());

    edges.get(2).load = new EdgeLoad(3_000, true);
    listPeerDelays();
    assertThat(edges).map(edge -> edge.peerLoad.isFull()).containsExactly(true, true, false, false);
  }

  @Test
  void lostAndIdleGatewaysDoNotCount() {
    simulation.getHost(NodeId.ofGateway(1)).crash();
    edges.get(2).load = null;
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(listPeerDelays()).containsExactly(4_000, null, null, 1_000);

    edges.getLast().load = null;
    simulation.runFor(Duration.ofSeconds(1));
    listPeerDelays();
    assertThat(edges.getFirst().peerLoad).isEqualTo(EdgeLoad.UNLOADED);
  }

  @Test
  void anotherZoneCollectsTheLoadsOnceTheFirstIsLost() {
    cluster.listReplicas(0).forEach(host -> host.crash());
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(listPeerDelays()).containsExactly(3_000, 3_000, 2_000, 2_000);
  }

  /** Returns what each gateway is told last within the next half second. */
  private List<@Nullable Integer> listPeerDelays() {
    edges.forEach(edge -> edge.peerLoad = null);
    simulation.runFor(Duration.ofMillis(500));
    return edges.stream()
        .map(edge -> edge.peerLoad == null ? null : edge.peerLoad.delayMicros())
        .toList();
  }
}
