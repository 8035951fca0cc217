package io.nereid.zone.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacerTest {
  @ParameterizedTest
  @CsvSource({
    // zones, signatures a second, lateness in microseconds, expected interval in milliseconds
    "4,  1000,  900,  3.4",
    "48, 1000,  900,  5.2",
    "48, 1000,  1400, 12.9",
    "4,  25000, 0,    10",
    "4,  28000, 5000, 10",
    "48, 28000, 5000, 40",
  })
  void spacesBatches(int zoneCount, int signatureRate, int latenessMicros, double expectedMillis) {
    Pacer pacer = new Pacer(0, zoneCount);
    long now = 0;
    long intervalNanos = 0;
    for (int batch = 0; batch < 500; batch++) {
      intervalNanos = Math.max(0, pacer.getDelayNanos(now));
      now += intervalNanos;
      pacer.onStarted(
          now - 1_000L * latenessMicros,
          now,
          (int) Math.round(signatureRate * intervalNanos / 1e9));
    }
    assertThat(intervalNanos / 1e6).isCloseTo(expectedMillis, withinPercentage(5));
  }

  @ParameterizedTest
  @CsvSource({
    // milliseconds between batches, signatures in each, whether an immediate successor waits
    "50, 2, false",
    "25, 2, false",
    "25, 3, true",
    "5,  0, true",
  })
  void spacesBatchesAfterBurstOnlyAboveIdleRate(
      int intervalMillis, int signatureCount, boolean expectedDelay) {
    Pacer pacer = new Pacer(0, 2);
    pacer.onStarted(0, 0, 1_000);
    long now = 0;
    for (int batch = 0; batch < 200; batch++) {
      now += intervalMillis * 1_000_000L;
      pacer.onStarted(now - 5_000_000, now, signatureCount);
    }
    assertThat(pacer.getDelayNanos(now) > 0).isEqualTo(expectedDelay);
  }
}
