package io.nereid.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A replica whose client loop falls behind. */
class ClientLoopTest extends ZoneFixture {
  private static final Duration LAG = Duration.ofSeconds(60);

  @Test
  void creditsWaitForTheLedgersBlocksWhileTooManyBlocksAwaitTheClientLoop() {
    pay(alice, carol, 1);
    waitForLeader(1).setExecutorDelay(LAG);
    assertThat(timePayments(10)).isLessThan(Duration.ofMillis(500));

    timePayments(1_000);
    assertThat(timePayments(10)).isGreaterThan(Duration.ofSeconds(2));

    cluster.listReplicas(1).forEach(host -> host.setExecutorDelay(Duration.ZERO));
    simulation.runFor(LAG);
    assertThat(timePayments(10)).isLessThan(Duration.ofMillis(500));
    assertThat(carol.readBalance()).isEqualTo(1_031);
  }

  private Duration timePayments(int count) {
    Duration start = simulation.getElapsedTime();
    for (int index = 0; index < count; index++) {
      pay(alice, carol, 1);
    }
    return simulation.getElapsedTime().minus(start);
  }
}
