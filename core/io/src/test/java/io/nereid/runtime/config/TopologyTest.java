package io.nereid.runtime.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.net.NodeId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopologyTest {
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
