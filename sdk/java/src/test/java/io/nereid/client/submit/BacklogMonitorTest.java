package io.nereid.client.submit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BacklogMonitorTest {
  private static final long SECOND = 1_000_000_000;

  @ParameterizedTest
  @CsvSource({
    // finished a second, seconds since the zone was overloaded, unfinished, expected
    "2000, 0, 5900, false",
    "2000, 0, 6100, true",
    "2000, 2, 6100, true",
    "2000, 3, 900000, false",
    "0, 0, 1024, false",
    "0, 0, 1025, true"
  })
  void backlogIsMoreThanThreeSecondsOfWorkForAnOverloadedZone(
      int rate, int overloadAgeSeconds, int unfinishedCount, boolean expected) {
    BacklogMonitor monitor = new BacklogMonitor(0);
    monitor.recordOverload((10 - overloadAgeSeconds) * SECOND);
    for (int second = 1; second <= 10; second++) {
      IntStream.range(0, rate).forEach(_ -> monitor.countFinished());
      monitor.update(second * SECOND, unfinishedCount);
    }
    assertThat(monitor.isBacklogged()).isEqualTo(expected);
  }
}
