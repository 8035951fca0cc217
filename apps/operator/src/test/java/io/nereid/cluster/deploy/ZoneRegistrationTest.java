package io.nereid.cluster.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.cluster.operator.ZoneRegistration;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.health.NetworkHealth;
import io.nereid.runtime.health.NodeReport;
import io.nereid.runtime.health.NodeStatus;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.net.VersionRange;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Zone 1 is added beside the sealed zone 0, whose replicas have the old client.json. */
class ZoneRegistrationTest {
  @Test
  void checksASealedReplicaOnlyIfItsServerRunsAnotherZone() {
    Topology topology =
        new Topology(
            List.of(
                createNode(NodeId.ofReplica(0, 0), "server-0"),
                createNode(NodeId.ofReplica(0, 1), "server-1"),
                createNode(NodeId.ofReplica(1, 0), "server-0")),
            List.of());
    List<NodeStatus> nodes =
        topology.listNames().stream()
            .map(
                node ->
                    new NodeStatus(
                        node,
                        "",
                        Json.MAPPER.createObjectNode(),
                        new NodeReport(
                            1, 1, VersionRange.SUPPORTED, node.zone() + 1, Hash.ZERO, List.of()),
                        null))
            .toList();

    assertThat(
            ZoneRegistration.listNodeProblems(
                topology, new NetworkHealth(List.of(), List.of(), List.of(0), nodes), 1))
        .containsExactly("zone-0-0 has not restarted with the new client.json");
  }

  private static Topology.Node createNode(NodeId name, String server) {
    return new Topology.Node(
        name, server, 7400 + name.zone(), "https://" + name, null, server, null);
  }
}
