package io.nereid.watchtower.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.OperatorOrder;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import io.nereid.watchtower.history.StoreFixture.Leader;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Watchtower 0 runs with key generation 1. Only the ledger shows whether that key was replaced. The
 * cases with {@code slotGeneration} 1 are the controls.
 */
class ReplacedKeyTest {
  private static final Duration PROPAGATION_TIME = Duration.ofSeconds(3);

  private final StoreFixture fixture = new StoreFixture(1);
  private final Simulation simulation = fixture.simulation;
  private final List<Host> watchtowers = fixture.watchtowers;
  private final Leader leader = fixture.startLeader();

  @ParameterizedTest
  @CsvSource({"1, 6", "2, 5"})
  void peersIgnoreTheHeartbeatsOfAReplacedKey(int slotGeneration, long expectedHeight) {
    registerSlotKey(slotGeneration);
    simulation.getNetwork().partition(List.of(leader.host), watchtowers.subList(1, 3));

    leader.appendBlocks(1);
    simulation.runFor(PROPAGATION_TIME);

    assertThat(fixture.getStatus(0).stored().height()).isEqualTo(6);
    assertThat(fixture.getStatus(1).stored().height()).isEqualTo(expectedHeight);
  }

  @ParameterizedTest
  @CsvSource({"1, 6", "2, 5"})
  void leaderCountsNoAcknowledgementOfAReplacedKey(int slotGeneration, long expectedHeight) {
    registerSlotKey(slotGeneration);
    watchtowers.get(2).crash();

    leader.appendBlocks(1);
    simulation.runFor(PROPAGATION_TIME);

    assertThat(fixture.getStatus(1).stored().height()).isEqualTo(6);
    assertThat(leader.releasedHeight).isEqualTo(expectedHeight);
  }

  private void registerSlotKey(int generation) {
    SigningKey key = SigningKey.generate(simulation.getRandom());
    fixture.submitOrder(
        new OperatorOrder.RegisterWatchtower(0, generation, key.getPublicKey()), _ -> true);
    simulation.runFor(PROPAGATION_TIME);
  }
}
