package io.nereid.zone.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** One sender's window, whose destination once answered in 5 ms. */
class DestinationWindowTest {
  private static final long INTERVAL_MILLIS = DestinationWindow.INTERVAL.toMillis();

  private final DestinationWindow window = new DestinationWindow(4);

  @Test
  void regainsItsRateAfterAPauseAtALatencyAboveTheTarget() {
    long latencyMillis = 70;
    int offeredCount = 320;
    runIntervals(4, 5, 5);
    runIntervals(32, offeredCount, latencyMillis);

    long finalCount = 0;
    for (int interval = 0; interval < 12; interval++) {
      window.recordCongestion();
      finalCount = window.getHotLimit() * INTERVAL_MILLIS / latencyMillis;
      runIntervals(1, Math.min(2 * offeredCount, finalCount), latencyMillis);
    }

    assertThat(finalCount).isGreaterThan(offeredCount);
  }

  @Test
  void staysShortWhenASurgeRaisesTheLatency() {
    runIntervals(32, 100, 5);
    runIntervals(2, 1_000, 90);

    for (int interval = 0; interval < 40; interval++) {
      window.recordCongestion();
      runIntervals(1, 1_000, 90);
    }

    assertThat(window.getHotLimit()).isEqualTo(32 + 1_000 * 25 / INTERVAL_MILLIS);
  }

  @Test
  void staysShortWhenTheSurgeTakesSecondsToCongestTheZone() {
    runIntervals(32, 100, 5);
    runIntervals(12, 500, 40);
    runIntervals(12, 1_000, 90);

    window.recordCongestion();
    runIntervals(1, 1_000, 90);

    assertThat(window.getHotLimit()).isEqualTo(32 + 1_000 * 25 / INTERVAL_MILLIS);
  }

  private void runIntervals(int intervalCount, long finalCount, long latencyMillis) {
    for (int interval = 0; interval < intervalCount; interval++) {
      for (long index = 0; index < finalCount; index++) {
        window.recordFinal(Duration.ofMillis(latencyMillis).toNanos());
      }
      window.startInterval();
    }
  }
}
