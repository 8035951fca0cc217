package io.nereid.cluster.operator;

import static io.nereid.cluster.operator.KeyReplacement.listServerZones;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.cluster.deploy.NetworkSpec;
import io.nereid.cluster.deploy.Placement;
import io.nereid.protocol.codec.Json;
import io.nereid.runtime.config.Topology;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The zones 3 and 4 have left the groups [0, 3], [1, 4] and [2, 5] for one on other servers. */
class KeyReplacementTest {
  private static final List<String> ADDED_SERVERS =
      List.of("server-3=s3@a", "server-4=s4@b", "server-5=s5@c");

  private final Topology topology = createTopology();

  @Test
  void listsALeavingZoneForTheSourceUntilTheMoveHasFinished() {
    MovePlan plan = MovePlan.toGroup(topology, 4, 0);
    Topology announced = plan.announce(topology, 3, 0);

    assertThat(listServerZones(announced, plan, "server-3")).containsExactly(3, 4);
    assertThat(listServerZones(announced.withMove(null), null, "server-3")).containsExactly(3);
  }

  @Test
  void listsAStagedZoneForTheServersOfItsTargetGroup() {
    assertThat(listServerZones(topology, null, "server-3")).containsExactly(3, 4);
    assertThat(listServerZones(topology, MovePlan.toGroup(topology, 5, 3), "server-3"))
        .containsExactly(3, 4, 5);
  }

  @Test
  void listsAStagedZoneOnlyForTheServersOfItsNewGroup() {
    MovePlan plan =
        MovePlan.toNewGroup(topology, 5, List.of("server-3", "server-1", "server-2"), null);

    assertThat(listServerZones(topology, plan, "server-3")).containsExactly(3, 4, 5);
    assertThat(listServerZones(topology, plan, "server-4")).containsExactly(3, 4);
  }

  private static Topology createTopology() {
    String json =
        """
        {"name": "test", "currency": {"code": "EUR", "decimals": 2}, "treasury_balance": 1000, "bond": 10,
         "ledger": {"host": "l", "site": "a"}, "zone_count": 6,
         "watchtowers": [{"host": "w0", "site": "a"}, {"host": "w1", "site": "b"}, {"host": "w2", "site": "c"}],
         "servers": [{"host": "s0", "site": "a"}, {"host": "s1", "site": "b"}, {"host": "s2", "site": "c"}]}
        """;
    Topology initial =
        Placement.createTopology(
            Json.decode(json.getBytes(UTF_8), NetworkSpec.class),
            Placement.Isolation.SEPARATE_HOSTS);
    Topology added =
        MovePlan.toNewGroup(initial, 3, ADDED_SERVERS, null).announce(initial, 1, 0).withMove(null);
    return MovePlan.toGroup(added, 4, 3).announce(added, 2, 0).withMove(null);
  }
}
