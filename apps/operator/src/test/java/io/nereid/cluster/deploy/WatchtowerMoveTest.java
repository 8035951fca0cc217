package io.nereid.cluster.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.cluster.operator.WatchtowerMove;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WatchtowerMoveTest {
  private static final NodeId SOURCE = NodeId.ofWatchtower(1);

  /** Watchtowers 3 and 4 have no zone, and 3 shares its host with a replica of zone 0. */
  private final Topology topology =
      Placement.addWatchtower(
          Placement.addWatchtower(
              Placement.createTopology(
                  Specs.create("x y z", "a b c", "d e f"), Placement.Isolation.SEPARATE_HOSTS),
              Specs.parseMachine("a")),
          Specs.parseMachine("w"));

  @Test
  void targetTakesTheSameSlotsAndSharesNoHostWithTheirZones() {
    WatchtowerMove move = new WatchtowerMove(SOURCE, NodeId.ofWatchtower(4), List.of(0, 1));
    assertThat(WatchtowerMove.planMoves(topology, SOURCE, List.of(), List.of()))
        .containsExactly(move);

    Topology next = move.applyTo(topology);
    assertThat(next.getSlots(move.target())).isEqualTo(topology.getSlots(SOURCE));
    assertThat(move.applyTo(next)).isEqualTo(next);
    assertThat(Placement.removeWatchtower(next, SOURCE).listNames()).doesNotContain(SOURCE);
  }

  @Test
  void movesOnlyTheSelectedZones() {
    assertThat(WatchtowerMove.planMoves(topology, SOURCE, List.of(1), List.of()))
        .containsExactly(new WatchtowerMove(SOURCE, NodeId.ofWatchtower(3), List.of(1)));
  }

  @ParameterizedTest
  @CsvSource({
    "watchtower-1, 0, watchtower-3, shares a host",
    "watchtower-1, 0, watchtower-2, already stores the zones [0]",
    "watchtower-1, 2, watchtower-4, zone is 2",
    "watchtower-1, 0, watchtower-5, watchtower is watchtower-5",
    "ledger,       0, watchtower-4, watchtower is ledger"
  })
  void rejectsInvalidMove(String source, int zone, String target, String message) {
    assertThatThrownBy(
            () ->
                WatchtowerMove.planMoves(
                    topology, NodeId.parse(source), List.of(zone), List.of(NodeId.parse(target))))
        .hasMessageContaining(message);
  }
}
