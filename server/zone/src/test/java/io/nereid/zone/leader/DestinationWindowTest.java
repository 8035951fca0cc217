package io.nereid.zone.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.zone.ZoneLimits;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;

/** One sender's window in front of a zone with a fixed latency and a capacity, in steps of 1 ms. */
class DestinationWindowTest {
  private static final long MILLISECOND = Duration.ofMillis(1).toNanos();

  private record Payment(long startMillis, long endMillis) {}

  private record Result(long finalPerSecond, long maxLatencyMillis, long maxWaitingCount) {}

  private final DestinationWindow window = new DestinationWindow(0);
  private final Deque<Payment> inFlight = new ArrayDeque<>();
  private long nowMillis;
  private long waitingCount;
  private double busyUntilMillis;

  @Test
  void holdsNothingBackBelowTheCapacity() {
    runLoad(2, 1, 40, 10);

    assertThat(runLoad(20, 9, 40, 10).maxWaitingCount).isZero();
  }

  @Test
  void keepsTheLatencyLowAndTheZoneBusyInALongOverload() {
    runLoad(2, 1, 10, 10);
    runLoad(5, 30, 10, 10);

    Result result = runLoad(120, 30, 10, 10);

    assertThat(result.maxLatencyMillis).isLessThan(35);
    assertThat(result.finalPerSecond).isGreaterThan(9_500);
  }

  @Test
  void staysShortWhenTheSurgeTakesSecondsToCongestTheZone() {
    runLoad(8, 1, 10, 10);
    runLoad(10, 10, 10, 9.9);
    runLoad(5, 30, 10, 9.9);

    assertThat(runLoad(20, 30, 10, 9.9).maxLatencyMillis).isLessThan(35);
  }

  @Test
  void regainsItsRateWhenTheZoneTurnsSlowerForGood() {
    runLoad(8, 5, 5, 100);
    runLoad(12, 5, 70, 100);

    Result result = runLoad(10, 5, 70, 100);

    assertThat(result.maxWaitingCount).isZero();
    assertThat(result.finalPerSecond).isEqualTo(5_000);
  }

  /** A probe at 12 s would hold back the 1,250 payments of 250 ms. */
  @Test
  void aShortStallIsNotFollowedByAProbe() {
    runLoad(11, 5, 10, 100);
    busyUntilMillis = nowMillis + 200;
    assertThat(runLoad(1, 5, 10, 6).maxWaitingCount).isPositive();

    assertThat(runLoad(3, 5, 10, 100).maxWaitingCount).isLessThan(500);
  }

  @Test
  void delayLimitFollowsTheRate() {
    runLoad(5, 10, 10, 100);
    assertThat(window.getLimit().getMaxLength(256)).isBetween(4_900L, 5_100L);

    runLoad(5, 0, 10, 100);
    window.recordFinal(MILLISECOND, nowMillis * MILLISECOND);
    assertThat(window.getLimit().getMaxLength(256)).isEqualTo(256);
  }

  /** The rates are in payments a millisecond. */
  private Result runLoad(int seconds, int offeredRate, int latencyMillis, double capacity) {
    long finalCount = 0;
    long maxLatencyMillis = 0;
    long maxWaitingCount = 0;
    for (long endMillis = nowMillis + 1_000L * seconds; nowMillis < endMillis; nowMillis++) {
      long nowNanos = nowMillis * MILLISECOND;
      while (!inFlight.isEmpty() && inFlight.element().endMillis <= nowMillis) {
        long millis = nowMillis - inFlight.remove().startMillis;
        window.recordFinal(millis * MILLISECOND, nowNanos);
        maxLatencyMillis = Math.max(maxLatencyMillis, millis);
        finalCount++;
      }
      waitingCount =
          Math.min(
              waitingCount + offeredRate,
              window.getLimit().getMaxLength(ZoneLimits.MIN_WAITING_LIMIT));
      while (waitingCount > 0
          && inFlight.size() - ZoneLimits.RECIPIENT_SHARE < window.getSize(nowNanos, nowMillis)) {
        waitingCount--;
        busyUntilMillis = Math.max(busyUntilMillis, (double) nowMillis) + 1 / capacity;
        inFlight.add(new Payment(nowMillis, (long) busyUntilMillis + latencyMillis));
      }
      if (waitingCount > 0) {
        window.recordWait(nowNanos);
      }
      maxWaitingCount = Math.max(maxWaitingCount, waitingCount);
    }
    return new Result(finalCount / seconds, maxLatencyMillis, maxWaitingCount);
  }
}
