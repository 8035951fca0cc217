package io.nereid.runtime.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.codec.Json;
import io.nereid.runtime.net.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class TopologyTest {
  @Test
  void takesNewerAddressesButKeepsItsZonesAndItsOwnAddress() {
    List<NodeId> watchtowers = List.of(NodeId.ofWatchtower(0));
    List<NodeId> reassigned = List.of(NodeId.ofWatchtower(1));
    Topology installed =
        new Topology(
            createNodes("old", "zone-0-0 zone-0-1 watchtower-0 gateway-0"), List.of(watchtowers));
    Topology newer =
        new Topology(
            createNodes("new", "zone-0-0 zone-0-1 zone-1-0 watchtower-1 gateway-1"),
            List.of(reassigned, reassigned));

    Topology merged = installed.withAddressesOf(newer, NodeId.ofReplica(0, 0));

    assertThat(merged.zoneWatchtowers()).containsExactly(watchtowers);
    assertThat(merged.nodes())
        .map(node -> node.name() + "@" + node.host())
        .containsExactlyInAnyOrder(
            "zone-0-0@old",
            "zone-0-1@new",
            "watchtower-0@old",
            "watchtower-1@new",
            "gateway-1@new");
  }

  @Test
  void keepsTheCopiesOfTheLedgerOutOfTheNodesOfItsJson() {
    Topology topology =
        new Topology(createNodes("host", "ledger ledger-1 ledger-2 watchtower-0"), List.of());

    byte[] json = Json.encode(topology);

    JsonNode fields = Json.MAPPER.readTree(json);
    assertThat(fields.get("nodes").findValuesAsString("name"))
        .containsExactly("ledger", "watchtower-0");
    assertThat(fields.get("ledger_copies").findValuesAsString("name"))
        .containsExactly("ledger-1", "ledger-2");
    assertThat(Json.decode(json, Topology.class)).isEqualTo(topology);
  }

  private static List<Topology.Node> createNodes(String host, String names) {
    return Stream.of(names.split(" "))
        .map(name -> new Topology.Node(NodeId.parse(name), host, 7400, "https://" + host))
        .toList();
  }

  /** Each word has the hosts of one zone's replicas. */
  @ParameterizedTest
  @CsvSource({
    "abc abc abc, zone-0-0,",
    "abc abc abc, zone-0-2, zone-0-0",
    "abc abc abc, zone-1-0, zone-1-1",
    "abc abc abc, zone-2-1, zone-2-2",
    "abc def, zone-1-2,",
    "aaa aaa, zone-1-2,"
  })
  void spreadsLeadersOverSharedHosts(String hosts, String leader, String expected) {
    String[] hostsByZone = hosts.split(" ", -1);
    List<Topology.Node> nodes = new ArrayList<>();
    for (int zone = 0; zone < hostsByZone.length; zone++) {
      for (NodeId replica : NodeId.listReplicas(zone)) {
        String host = String.valueOf(hostsByZone[zone].charAt(replica.index()));
        nodes.add(new Topology.Node(replica, host, 7400, "https://" + host));
      }
    }
    assertThat(new Topology(nodes, List.of()).findPreferredLeader(NodeId.parse(leader)))
        .isEqualTo(expected == null ? null : NodeId.parse(expected));
  }
}
