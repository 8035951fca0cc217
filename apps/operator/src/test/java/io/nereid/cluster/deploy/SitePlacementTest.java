package io.nereid.cluster.deploy;

import static io.nereid.cluster.deploy.Placement.Isolation.SEPARATE_HOSTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.cluster.operator.NodeReplacement;
import io.nereid.cluster.operator.WatchtowerMove;
import io.nereid.cluster.operator.ZonePlanner;
import io.nereid.protocol.codec.Json;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each letter of a layout is the site of one machine, and '-' is a machine without a site. */
class SitePlacementTest {
  private static final NodeId REPLICA = NodeId.ofReplica(0, 0);

  @ParameterizedTest
  @CsvSource({
    "aaabbbccc, aaabbbccc",
    "abcabcabc, cccbbbaaa",
    "aaabbbccd, abcddcbaa",
    "dcbaaabbc, aabbccddeeff",
    "aaabbbccc, aaaaaabbbbbbcccccc",
    "---------, ---------"
  })
  void givesEachTripleItsOwnWatchtowersInThreeSites(String servers, String watchtowers) {
    Topology topology = createTopology(servers, watchtowers);

    if (!servers.startsWith("-")) {
      assertQuorumsAreInThreeSites(topology);
    }
    Map<Set<String>, Set<NodeId>> watchtowersByTriple =
        IntStream.range(0, 48)
            .boxed()
            .collect(
                Collectors.groupingBy(
                    zone -> listHosts(topology, zone),
                    Collectors.flatMapping(
                        zone -> topology.getWatchtowers(zone).stream(), Collectors.toSet())));
    assertThat(watchtowersByTriple).hasSize(3);
    assertThat(watchtowersByTriple.values().stream().flatMap(Set::stream))
        .containsExactlyInAnyOrderElementsOf(topology.listNames(NodeId.Role.WATCHTOWER));
    assertThat(topology.listGroups())
        .allSatisfy(
            group -> assertThat(group.stream().map(topology::getWatchtowers).distinct()).hasSize(1))
        .extracting(group -> topology.getNode(NodeId.ofReplica(group.getFirst(), 0)).host())
        .doesNotHaveDuplicates();
  }

  @Test
  void usesEveryWatchtowerThatSharesAServersHost() {
    String machines = formatMachines("h", "aaabbbccc");
    Topology topology = Placement.createTopology(parseSpec(machines, machines), SEPARATE_HOSTS);

    assertQuorumsAreInThreeSites(topology);
    assertThat(topology.listNames(NodeId.Role.WATCHTOWER))
        .allSatisfy(node -> assertThat(topology.listAssignedZones(node)).hasSize(16));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          aaaabbbcc | abc  | site 'a' has 4 of the 9 servers, expected at most 3
          aab       | abc  | site 'a' has 2 of the 3 servers
          abc       | aabb | zone 0 needs 3 watchtowers in three sites
          ab-       | abc  | server-2 on host 's2' has no site
          abc       | ---  | watchtower-0 on host 'w0' has no site
          ab/       | abc  | site is '/'
          """)
  void refusesAnImpossibleLayout(String servers, String watchtowers, String reason) {
    assertThatThrownBy(() -> createTopology(servers, watchtowers)).hasMessageContaining(reason);
  }

  @Test
  void refusesARegionInPlaceOfASite() {
    String servers = formatMachines("s", "aaabbbccc").replace("site", "region");

    assertThatThrownBy(() -> parseSpec(servers, formatMachines("w", "---")))
        .hasMessageContaining("servers[0].region is 'a', but only a watchtower has a region");
  }

  @Test
  void replacementKeepsItsSiteAndCannotJoinAPeers() {
    Topology topology = createTopology("aaabbbccc", "aabbcc");

    assertThat(
            NodeReplacement.chooseTarget(topology, "server-0", "new", null, null, null, null)
                .machine()
                .site())
        .isEqualTo("a");
    assertThatThrownBy(
            () -> NodeReplacement.chooseTarget(topology, "server-0", "new", "b", null, null, null))
        .hasMessageContaining("server-0 and server-3 are both in site 'b'");
    assertThatThrownBy(
            () ->
                NodeReplacement.chooseTarget(
                    topology, "watchtower-0", "w3", null, null, null, null))
        .hasMessageContaining("would take two watchtowers of zone 0");
    assertThatThrownBy(
            () -> NodeReplacement.chooseTarget(topology, "server-0", "s1", "d", null, null, null))
        .hasMessageContaining("host 's1' is in site");
  }

  @Test
  void movedReplicaNeedsASiteWithoutAPeer() {
    Topology topology = createTopology("aaabbbccc", "abc");

    assertQuorumsAreInThreeSites(
        NodeReplacement.planMove(topology, REPLICA, "server-1", null, null, null, null));
    assertQuorumsAreInThreeSites(
        NodeReplacement.planMove(topology, REPLICA, "server-9", "new", "d", null, null));
    assertThatThrownBy(
            () -> NodeReplacement.planMove(topology, REPLICA, "server-4", null, null, null, null))
        .hasMessageContaining("would take two replicas of zone 0");
    assertThatThrownBy(
            () -> NodeReplacement.planMove(topology, REPLICA, "server-9", "new", null, null, null))
        .hasMessageContaining("server-9 on host 'new' has no site");
  }

  @Test
  void addedZoneIsInThreeSites() {
    Topology topology = createTopology("aaabbbccc", "aaabbbccc");
    List<String> hosts = List.of("x", "y", "z");

    assertQuorumsAreInThreeSites(
        ZonePlanner.planZone(topology, List.of(), List.of(), List.of(), null));
    assertQuorumsAreInThreeSites(
        ZonePlanner.planZone(topology, hosts, List.of("a", "b", "c"), List.of(), null));
    assertThatThrownBy(
            () -> ZonePlanner.planZone(topology, hosts, List.of("a", "b", "a"), List.of(), null))
        .hasMessageContaining("would take two replicas of zone 48");
    List<NodeId> watchtowers = IntStream.of(0, 1, 8).mapToObj(NodeId::ofWatchtower).toList();
    assertThatThrownBy(
            () -> ZonePlanner.planZone(topology, List.of(), List.of(), watchtowers, null))
        .hasMessageContaining("would take two watchtowers of zone 48");
  }

  @Test
  void drainedWatchtowersZonesStayInThreeSites() {
    Topology topology = createTopology("aaabbbccc", "cbacbacba");
    NodeId source = NodeId.ofWatchtower(2);

    assertThat(WatchtowerMove.planMoves(topology, source, List.of(), List.of()))
        .singleElement()
        .satisfies(move -> assertQuorumsAreInThreeSites(move.applyTo(topology)));
    assertThatThrownBy(
            () ->
                WatchtowerMove.planMoves(
                    topology, source, List.of(), List.of(NodeId.ofWatchtower(3))))
        .hasMessageContaining("a site with one of their other watchtowers");
  }

  @Test
  void existingNetworkGetsSitesOnlyIfItsQuorumsAreSpread() {
    Topology topology = createTopology("---", "---");
    Map<String, String> sites =
        new HashMap<>(Map.of("s0", "a", "s1", "b", "s2", "c", "w0", "a", "w1", "b"));

    assertThatThrownBy(() -> Placement.setSites(topology, sites))
        .hasMessageContaining("watchtower-2 on host 'w2' has no site");
    sites.put("w2", "b");
    assertThatThrownBy(() -> Placement.setSites(topology, sites))
        .hasMessageContaining("watchtower-1 and watchtower-2 are both in site 'b'");
    sites.put("w2", "c");
    assertQuorumsAreInThreeSites(Placement.setSites(topology, sites));
    assertThatThrownBy(() -> Placement.setSites(topology, Collections.singletonMap("s9", "a")))
        .hasMessageContaining("host is 's9', which runs no node");
  }

  private static void assertQuorumsAreInThreeSites(Topology topology) {
    for (int zone = 0; zone < topology.getZoneCount(); zone++) {
      for (List<NodeId> quorum :
          List.of(NodeId.listReplicas(zone), topology.getWatchtowers(zone))) {
        assertThat(quorum)
            .extracting(node -> topology.getNode(node).site())
            .doesNotContainNull()
            .doesNotHaveDuplicates();
      }
    }
  }

  private static Set<String> listHosts(Topology topology, int zone) {
    return NodeId.listReplicas(zone).stream()
        .map(replica -> topology.getNode(replica).host())
        .collect(Collectors.toSet());
  }

  private static Topology createTopology(String servers, String watchtowers) {
    return Placement.createTopology(
        parseSpec(formatMachines("s", servers), formatMachines("w", watchtowers)), SEPARATE_HOSTS);
  }

  private static NetworkSpec parseSpec(String servers, String watchtowers) {
    String text =
        """
        {"name": "test", "currency": {"code": "EUR", "decimals": 2}, "treasury_balance": 1000,
         "bond": 1, "ledger": {"host": "ledger"}, "watchtowers": %s, "servers": %s,
         "zone_count": 48}
        """
            .formatted(watchtowers, servers);
    return Json.decode(text.getBytes(StandardCharsets.UTF_8), NetworkSpec.class);
  }

  private static String formatMachines(String prefix, String layout) {
    return IntStream.range(0, layout.length())
        .mapToObj(
            index ->
                "{\"host\": \"%s%d\", \"site\": \"%c\"}"
                    .formatted(prefix, index, layout.charAt(index))
                    .replace("\"-\"", "null"))
        .collect(Collectors.joining(", ", "[", "]"));
  }
}
