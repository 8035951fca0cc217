package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.ledger.Claim;
import io.nereid.simulator.Host;
import io.nereid.simulator.SimulationFailure;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The last watchtower of a lost zone, whose history never gets another update. */
class StalledHistoryTest extends ZoneFixture {
  private final Host lastWatchtower = watchtowers.getFirst();
  private final Claim staleExit = ledger.signExit(alice);
  private int haltCount;

  /** The fallback then begins after 120 s, and the last hold ends after at most 240 s. */
  @Override
  int getChallengeWindow() {
    return 160;
  }

  @Test
  void restartChallengesAnExitBeforeItsLastHoldEnds() {
    stallHistory();
    pay(alice, bob, 600);
    ledger.runForBlocks(1);

    assertStaleExitIsCorrected();
  }

  @Test
  void restartClaimsTheLastBlocksBeforeTheFallback() {
    stallHistory();
    var _ = payWithoutReleaseNotice();

    assertStaleExitIsCorrected();
  }

  @Test
  void pauseOfTheWholeProcessIsNoStall() {
    replicas.forEach(Host::crash);
    lastWatchtower.pause();
    runWithRestarts(Duration.ofSeconds(100));
    lastWatchtower.resume();
    runWithRestarts(Duration.ofSeconds(2));

    assertThat(haltCount).isZero();
  }

  private void stallHistory() {
    lastWatchtower.setExecutorDelay(Duration.ofDays(1));
    ledger.runForBlocks(1);
    lastWatchtower.setExecutorDelay(Duration.ZERO);
  }

  private void assertStaleExitIsCorrected() {
    replicas.forEach(Host::crash);
    watchtowers.subList(1, 3).forEach(Host::crash);
    cluster.submitClaim(staleExit);
    runWithRestarts(Duration.ofSeconds(160));

    assertThat(ledger.waitForPayout(alice, 0)).isEqualTo(9_400);
    assertThat(haltCount).isOne();
  }

  /** Restarts the watchtower if it halts for a stall, as systemd does. */
  private void runWithRestarts(Duration duration) {
    Duration end = simulation.getElapsedTime().plus(duration);
    try {
      simulation.runFor(duration);
    } catch (SimulationFailure failure) {
      assertThat(failure)
          .hasMessageContaining(lastWatchtower + " threw")
          .hasMessageContaining("has not answered");
      haltCount++;
      lastWatchtower.restart();
      runWithRestarts(end.minus(simulation.getElapsedTime()));
    }
  }
}
