package io.nereid.cluster.deploy;

import static io.nereid.cluster.deploy.Placement.Isolation.SEPARATE_HOSTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.node.config.NodeDirectory;
import io.nereid.node.config.ServerDirectory;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZoneServerPlacementTest {
  @TempDir private Path directory;

  @Test
  void placesNineGroupsOnThreeTriplesWithOneLeaderEach() throws IOException {
    Topology topology = Placement.createTopology(readSpec(9, "\"zone_count\": 48"), SEPARATE_HOSTS);

    assertThat(topology.listGroups())
        .hasSize(9)
        .allSatisfy(group -> assertThat(group).hasSizeBetween(5, 6));
    assertThat(topology.listGroups())
        .extracting(group -> topology.getNode(NodeId.ofReplica(group.getFirst(), 0)).host())
        .doesNotHaveDuplicates();
    assertThat(
            IntStream.range(0, 48)
                .mapToObj(zone -> listHosts(topology, zone))
                .collect(Collectors.groupingBy(hosts -> hosts, Collectors.counting())))
        .containsOnlyKeys(
            Set.of("s0", "s1", "s2"), Set.of("s3", "s4", "s5"), Set.of("s6", "s7", "s8"))
        .allSatisfy((_, zoneCount) -> assertThat(zoneCount).isEqualTo(16));
    assertThat(topology.listGroups())
        .allSatisfy(
            group ->
                assertThat(group.stream().map(topology::getWatchtowers).distinct()).hasSize(1));
    assertThat(Set.copyOf(topology.zoneWatchtowers())).hasSize(2);
  }

  @Test
  void givesAHotZoneOneOfTheGroups() throws IOException {
    NetworkSpec spec = readSpec(9, "\"zone_count\": 48, \"hot_zones\": [20]");

    assertThat(Placement.createTopology(spec, SEPARATE_HOSTS).listGroups())
        .hasSize(9)
        .contains(List.of(20));
  }

  @Test
  void writesEachZonesKeyToItsOwnServersAndMovesAWholeServer() throws IOException {
    Deployment deployment =
        Deployment.create(
            directory.resolve("out"), readSpec(3, "\"zone_count\": 6"), SEPARATE_HOSTS);
    ServerDirectory server = new ServerDirectory(deployment.getProcessDirectory("server-1"));
    List<NodeId> replicas = server.readSettings().replicas();

    assertThat(replicas).map(NodeId::toString).containsExactly("zone-0-1", "zone-1-0", "zone-2-2");
    NodeDirectory first = server.getReplicaDirectory(replicas.getFirst());
    assertThat(first.findZoneKey(3, 0).signingKey().getPublicKey())
        .isEqualTo(deployment.readNetwork().genesis().zones().get(3).key());
    assertThat(first.findZoneKey(4, 0)).isNull();

    assertThat(deployment.reissueProcess("server-1", Specs.parseMachine("new"), SEPARATE_HOSTS))
        .hasSize(3);
    assertThat(first.readRevokedSerials()).hasSize(3);
    assertThat(listHosts(first.readNetwork().topology(), 5)).containsOnly("s0", "new", "s2");
    assertThatThrownBy(
            () -> deployment.reissueProcess("zone-3-1", Specs.parseMachine("x"), SEPARATE_HOSTS))
        .hasMessageContaining("zone-3-1 runs in server-1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          4 | "zone_count": 8                    | server count is 4
          9 | "zone_count": 2                    | server count is 9
          3 | "zone_count": 8, "hot_zones": [8]  | hot zone is 8
          3 | "zone_count": 1, "zones": [{}]     | either zones or zone_count
          """)
  void rejectsAnInvalidLayout(int serverCount, String zones, String message) {
    assertThatThrownBy(() -> Placement.createTopology(readSpec(serverCount, zones), SEPARATE_HOSTS))
        .hasMessageContaining(message);
  }

  private static Set<String> listHosts(Topology topology, int zone) {
    return NodeId.listReplicas(zone).stream()
        .map(replica -> topology.getNode(replica).host())
        .collect(Collectors.toSet());
  }

  private NetworkSpec readSpec(int serverCount, String zones) throws IOException {
    String text =
        """
        {"name": "test", "currency": {"code": "EUR", "decimals": 2}, "treasury_balance": 1000,
         "bond": 1, "ledger": {"host": "ledger"}, "watchtowers": %s, "servers": %s, %s}
        """
            .formatted(formatMachines("w", 6), formatMachines("s", serverCount), zones);
    return NetworkSpec.read(Files.writeString(directory.resolve("topology.json"), text));
  }

  private static String formatMachines(String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> "{\"host\": \"" + prefix + index + "\"}")
        .collect(Collectors.joining(", ", "[", "]"));
  }
}
