package io.nereid.watchtower.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.peer.watchtower.BlockReleaser;
import io.nereid.simulator.Simulation;
import io.nereid.watchtower.history.StoreFixture.Leader;
import io.nereid.watchtower.history.log.StoreOptions;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The history of every watchtower is behind its acceptor. */
class HistoryLagTest {
  private static final Duration LAG = Duration.ofSeconds(3);

  private final StoreFixture fixture = new StoreFixture(1, StoreOptions.DEFAULT);
  private final Simulation simulation = fixture.simulation;
  private final Leader leader = fixture.startLeader();
  private final long initialHeight = leader.releasedHeight;

  HistoryLagTest() {
    fixture.watchtowers.forEach(host -> host.setExecutorDelay(LAG));
  }

  @Test
  void blocksAreReleasedAndProbesAreAnsweredWithoutHistory() {
    leader.releaseBlocks(20);

    assertThat(leader.tryConfirm()).isTrue();
    assertThat(fixture.getStatus(0).actionableHeight()).isEqualTo(initialHeight);
    fixture.waitUntilConverged(leader.zone);
  }

  @Test
  void currentReadIsRefusedWhileHistoryLacksAReleasedBlock() {
    leader.releaseBlocks(1);
    assertThat(fixture.<Boolean>waitForResult(fixture.getReader(0, 0)::awaitCurrent))
        .contains(false);

    fixture.watchtowers.forEach(host -> host.setExecutorDelay(Duration.ZERO));
    fixture.waitUntilConverged(leader.zone);
    simulation.runFor(LAG);
    assertThat(fixture.<Boolean>waitForResult(fixture.getReader(0, 0)::awaitCurrent))
        .contains(true);
  }

  @Test
  void lagBeyondItsLimitHoldsBlocksBack() {
    while (leader.zone.getHeight() < initialHeight + 150) {
      leader.releaser.append(leader.zone.signPayments(1_000).getBlock());
      simulation.runFor(Duration.ofMillis(10));
    }
    long releasedBytes = 0;
    for (long height = initialHeight + 1; height <= leader.releasedHeight; height++) {
      releasedBytes += BlockReleaser.encodeBlock(leader.zone.getBlock(height)).length;
    }

    assertThat(fixture.getStatus(0).actionableHeight()).isEqualTo(initialHeight);
    assertThat(
            fixture
                .watchtowers
                .getFirst()
                .getMetrics()
                .getValue("nereid_watchtower_history_lag_bytes"))
        .isBetween(31L << 20, 34L << 20);
    assertThat(releasedBytes).isBetween(31L << 20, 34L << 20);
    assertThat(leader.releasedHeight).isLessThan(leader.zone.getHeight());
    fixture.waitUntilConverged(leader.zone);
  }
}
