package io.nereid.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecoveryTest {
  private static final int SECONDS = 32;

  @Test
  void countsFromTheOverloadsEndToThreeNormalSecondsInARow() {
    List<BenchReport.Second> timeline = createTimeline(Set.of(24, 26));

    assertThat(Recovery.computeGoodput(timeline, SECONDS)).isEqualTo(250);
    assertThat(Recovery.computeRecoverySeconds(timeline, SECONDS)).isEqualTo(3);
  }

  @Test
  void reportsNoRecoveryIfSlowSecondsRecur() {
    assertThat(Recovery.computeRecoverySeconds(createTimeline(Set.of(24, 27, 30)), SECONDS))
        .isNull();
  }

  private static List<BenchReport.Second> createTimeline(Set<Integer> slowSeconds) {
    return IntStream.range(0, SECONDS)
        .mapToObj(
            second ->
                second >= 8 && second < 24
                    ? new BenchReport.Second(second, 250, 900, 30_000)
                    : new BenchReport.Second(
                        second, 100, 20, slowSeconds.contains(second) ? 101 : 50))
        .toList();
  }
}
