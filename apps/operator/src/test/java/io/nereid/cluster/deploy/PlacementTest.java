package io.nereid.cluster.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.protocol.codec.MalformedException;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.util.Collections;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementTest {
  private static Topology place(String watchtowers, String... zones) {
    return Placement.createTopology(
        Specs.create(watchtowers, zones), Placement.Isolation.SEPARATE_HOSTS);
  }

  @ParameterizedTest
  @CsvSource({
    "x y z,          a b A.,    zone-0-0 and zone-0-2 both serve zone 0",
    "x y a,          a b c,     zone 0 needs 3 watchtowers",
    "x y y,          a b c,     zone 0 needs 3 watchtowers",
    "x@eu y@eu z@us, a@eu b c,  in region 'eu'",
    "x y,            a b c,     watchtower count is 2",
    "x y z,          a b,       replica count is 2",
    "x y z,          a b c/d,   host is 'c/d'"
  })
  void rejectsInvalidPlacement(String watchtowers, String zone, String message) {
    assertThatThrownBy(() -> place(watchtowers, zone))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 7, 16, 200})
  void spreadsZonesEvenly(int poolSize) {
    String pool =
        IntStream.range(0, poolSize)
            .mapToObj(index -> "w" + index)
            .collect(Collectors.joining(" "));
    Topology topology = place(pool, Collections.nCopies(48, "a b c").toArray(String[]::new));
    var zoneCounts =
        IntStream.range(0, poolSize)
            .map(index -> topology.listAssignedZones(NodeId.ofWatchtower(index)).size())
            .summaryStatistics();
    assertThat(zoneCounts.getSum()).isEqualTo(3 * 48);
    assertThat(zoneCounts.getMax() - zoneCounts.getMin()).isLessThanOrEqualTo(1);
  }

  @Test
  void skipsWatchtowersOfOtherRegionsAndOfTheZonesOwnHosts() {
    assertThat(place("u@us a@eu x@eu y@eu z@eu", "a@eu b c").getWatchtowers(0))
        .extracting(NodeId::index)
        .containsExactly(2, 3, 4);
  }

  @Test
  void assignsDistinctPortsAndUsesPlainHttpOnlyOnLoopback() {
    Topology topology = place("x y z", "a 127.0.0.1 2001:db8::1", "a b c");
    assertThat(topology.nodes())
        .extracting(Topology.Node::url)
        .contains(
            "https://a:7401",
            "https://a:7403",
            "http://127.0.0.1:7401",
            "https://[2001:db8::1]:7401");
  }
}
