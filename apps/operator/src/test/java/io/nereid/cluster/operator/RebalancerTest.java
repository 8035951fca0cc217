package io.nereid.cluster.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.nereid.cluster.deploy.NetworkSpec;
import io.nereid.cluster.deploy.Placement;
import io.nereid.protocol.codec.Json;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.config.ZoneMove;
import io.nereid.runtime.net.NodeId;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nine zones in the groups [0, 3, 6], [1, 4, 7] and [2, 5, 8], on three servers in three sites. */
class RebalancerTest {
  private final Topology topology = createTopology();

  @Test
  void movesNothingUnderAnEvenOrNearlyIdleLoad() {
    assertThat(plan(Map.of(), 1_000)).isEmpty();
    assertThat(plan(Map.of(3, 4.0), 1)).isEmpty();
  }

  @Test
  void givesAHotZoneAGroupOfItsOwn() {
    Topology next = apply(plan(Map.of(4, 9_000.0), 500));

    assertThat(next.getGroup(4)).containsExactly(4);
    // The server that it left leads the least load.
    assertThat(next.getNode(NodeId.ofReplica(4, 0)).server()).isEqualTo("server-1");
  }

  @Test
  void movesTheOtherZonesAwayFromAHotFirstZone() {
    Topology next = apply(plan(Map.of(0, 9_000.0), 500));

    assertThat(next.listGroups()).extracting(List::size).containsExactly(1, 4, 4);
    assertThat(next.listInitialZones(0)).containsExactly(0, 3, 6);
  }

  @Test
  void letsEachAddedServerLeadAndThenPlansNothing() {
    List<String> added = List.of("server-3=x@a", "server-4=y@b", "server-5=z@c");
    List<Double> loads = Collections.nCopies(9, 1_000.0);

    Topology next = apply(Rebalancer.planMoves(topology, loads, Set.of(), added));

    assertThat(next.listGroups())
        .extracting(group -> next.getNode(NodeId.ofReplica(group.getFirst(), 0)).server())
        .containsExactlyInAnyOrderElementsOf(next.listServers())
        .hasSize(6);
    assertThat(next.listGroups()).allMatch(group -> group.size() <= 2);
    assertThat(Rebalancer.planMoves(next, loads, Set.of(), added)).isEmpty();
  }

  @Test
  void evensOutGroupsWithoutMovingASealedZone() {
    List<Double> loads = List.of(900.0, 100.0, 900.0, 900.0, 100.0, 300.0, 900.0, 100.0, 300.0);

    assertThat(Rebalancer.planMoves(topology, loads, Set.of(3), List.of()))
        .extracting(Rebalancer.Move::zone, Rebalancer.Move::targetGroup)
        .containsExactly(tuple(6, 1), tuple(5, 0));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "0|server-0,server-1,server-2|move the zones [3, 6]",
        "3|server-0,server-1|expected three different servers",
        "3|server-0,server-1,server-1=s1|expected three different servers",
        "3|server-0,server-1,host|server is 'host'",
        "3|server-0,server-1,server-7|name it as server-7=HOST",
        "3|server-0,server-1,server-2=x|server-2 runs on 's2'",
        "3|server-0,server-1,server-7=x@a|both in site 'a'",
        "3|server-0,server-1,server-7=w2@c|cannot share host 'w2'"
      })
  void refusesAnImpossibleGroup(int zone, String servers, String message) {
    assertThatThrownBy(() -> MovePlan.toNewGroup(topology, zone, List.of(servers.split(",")), null))
        .hasMessageContaining(message);
  }

  @Test
  void keepsAMoveThroughJsonAndOtherChanges() {
    Topology moving = MovePlan.toGroup(topology, 3, 7).announce(topology, 5, 2);

    Topology changed = Placement.addGateway(moving, createMachine("g", 0));

    Topology decoded = Json.decode(Json.encode(changed), Topology.class);
    assertThat(decoded.move()).isEqualTo(new ZoneMove(5, 3, 0, 2, false));
    assertThat(decoded.listServingGroups(3)).containsExactly(0, 1);
    assertThat(decoded.listInitialZones(1)).containsExactly(1, 4, 7);
  }

  private List<Rebalancer.Move> plan(Map<Integer, Double> loadsByZone, double otherLoad) {
    List<Double> loads =
        IntStream.range(0, 9).mapToObj(zone -> loadsByZone.getOrDefault(zone, otherLoad)).toList();
    return Rebalancer.planMoves(topology, loads, Set.of(), List.of());
  }

  private Topology apply(List<Rebalancer.Move> moves) {
    Topology next = topology;
    for (Rebalancer.Move move : moves) {
      next = move.toPlan(next, null).announce(next, 1, 0).withMove(null);
    }
    return next;
  }

  private static NetworkSpec.Machine createMachine(String host, int siteIndex) {
    return new NetworkSpec.Machine(
        host, null, null, null, null, "abc".substring(siteIndex, siteIndex + 1));
  }

  private static Topology createTopology() {
    String json =
        """
        {"name": "test", "currency": {"code": "EUR", "decimals": 2}, "treasury_balance": 1000, "bond": 10,
         "ledger": {"host": "l", "site": "a"}, "zone_count": 9,
         "watchtowers": [{"host": "w0", "site": "a"}, {"host": "w1", "site": "b"}, {"host": "w2", "site": "c"}],
         "servers": [{"host": "s0", "site": "a"}, {"host": "s1", "site": "b"}, {"host": "s2", "site": "c"}]}
        """;
    return Placement.createTopology(
        Json.decode(json.getBytes(UTF_8), NetworkSpec.class), Placement.Isolation.SEPARATE_HOSTS);
  }
}
