package io.nereid.zone.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class DelayLimitTest {
  private static final int MIN_LENGTH = 2_048;
  private static final long STEP_NANOS = Duration.ofMillis(5).toNanos();

  private final DelayLimit limit = new DelayLimit(0);
  private long now;

  @Test
  void followsTheCompletionRateInBothDirections() {
    assertThat(limit.getMaxLength(MIN_LENGTH)).isEqualTo(MIN_LENGTH);

    completeFor(Duration.ofSeconds(3), 20_000);
    assertThat(limit.getMaxLength(MIN_LENGTH)).isBetween(9_900L, 10_100L);
    assertThat(limit.estimateCompletions(10 * STEP_NANOS)).isBetween(990L, 1_010L);

    completeFor(Duration.ofSeconds(1), 200);
    assertThat(limit.getMaxLength(MIN_LENGTH)).isEqualTo(MIN_LENGTH);
  }

  @Test
  void firstCompletionAfterAnIdleTimeRestoresTheMinimum() {
    completeFor(Duration.ofSeconds(3), 20_000);

    limit.recordCompletions(1, now + Duration.ofSeconds(1).toNanos());

    assertThat(limit.getMaxLength(MIN_LENGTH)).isEqualTo(MIN_LENGTH);
  }

  private void completeFor(Duration duration, int countPerSecond) {
    for (long end = now + duration.toNanos(); now < end; ) {
      now += STEP_NANOS;
      limit.recordCompletions((int) (countPerSecond * STEP_NANOS / 1_000_000_000), now);
    }
  }
}
