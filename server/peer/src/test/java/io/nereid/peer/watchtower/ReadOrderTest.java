package io.nereid.peer.watchtower;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Topologies;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadOrderTest {
  private static final int ZONE_COUNT = 36;

  /** Zone {@code z} has triple {@code z % tripleCount}, as after {@code nereid init}. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void eachWatchtowerIsFirstForAsManyZones(int tripleCount) {
    Topology base = Topologies.create(ZONE_COUNT, 3 * tripleCount);
    Topology topology =
        new Topology(
            base.nodes(),
            IntStream.range(0, ZONE_COUNT)
                .mapToObj(
                    zone ->
                        IntStream.range(0, 3)
                            .mapToObj(
                                site ->
                                    NodeId.ofWatchtower(site * tripleCount + zone % tripleCount))
                            .toList())
                .toList());

    Map<NodeId, Long> zoneCounts =
        IntStream.range(0, ZONE_COUNT)
            .mapToObj(
                zone ->
                    topology.getWatchtowers(zone).get(ReadOrder.computeFirstIndex(topology, zone)))
            .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));

    assertThat(zoneCounts.values()).containsOnly(ZONE_COUNT / (3L * tripleCount));
  }
}
