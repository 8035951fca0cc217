package io.nereid.cluster.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.cluster.operator.NodeReplacement;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The ports of a replaced gateway, which a public URL may name. */
class GatewayReplacementTest {
  @ParameterizedTest
  @CsvSource({
    "true, new, , , https://new:443, https://new:8443",
    "true, new, 444, 9443, https://new:444, https://new:9443",
    "true, old, 444, , https://old:444, https://old:8443",
    "false, old, , 9443, https://old:443, https://old:9443",
    "false, new, , , https://new:7401, https://new:7402"
  })
  void keepsThePortsThatWalletsUse(
      boolean hasPublicUrl,
      String host,
      @Nullable Integer httpPort,
      @Nullable Integer streamPort,
      String expectedUrl,
      String expectedStreamUrl) {
    Topology topology =
        Placement.addGateway(
            Placement.createTopology(
                Specs.create("x y z", "a b c"), Placement.Isolation.SEPARATE_HOSTS),
            new NetworkSpec.Machine("old", null, 443, 8443));
    if (hasPublicUrl) {
      topology =
          new Topology(
              topology.nodes(),
              topology.zoneWatchtowers(),
              List.of(new Topology.Endpoint("https://pay:443", "https://pay:8443")));
    }

    NodeReplacement.Target target =
        NodeReplacement.chooseTarget(topology, "gateway-0", host, null, null, httpPort, streamPort);

    Topology.Node gateway =
        Placement.moveProcess(topology, "gateway-0", target.machine(), target.isolation())
            .getNode(NodeId.ofGateway(0));
    assertThat(gateway.url()).isEqualTo(expectedUrl);
    assertThat(gateway.streamUrl()).isEqualTo(expectedStreamUrl);
  }
}
