package io.nereid.zone.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.core.Hash;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverloadControlTest {
  private static final Hash STATE = new Hash(1, 2, 3, 4);

  private final OverloadControl control = new OverloadControl();

  @Test
  void queueLimitFollowsTheDrainRate() {
    IntStream.range(0, 10_000).forEach(_ -> control.onTaken());
    control.startInterval();
    assertThat(control.getMaxQueueLength()).isEqualTo(10_000);

    control.startInterval();
    assertThat(control.getMaxQueueLength()).isEqualTo(OverloadControl.MIN_QUEUE_LENGTH);
  }

  @ParameterizedTest
  @CsvSource({
    // released, latency in ms, unreleased, queued, expected
    "100, 250, 4000, 2000, false",
    "100, 251, 1000, 23, false",
    "100, 251, 1000, 24, true",
    "9000, 251, 4000, 4999, false",
    "9000, 251, 4000, 5000, true"
  })
  void congestionLimitsUnreleasedSubmissionsToTheReleaseRate(
      int releasedCount,
      int latencyMillis,
      int unreleasedCount,
      int queueLength,
      boolean expected) {
    releaseBatch(releasedCount, latencyMillis);
    control.onProposed(unreleasedCount);
    assertThat(control.isWindowFull(queueLength)).isEqualTo(expected);
  }

  @Test
  void congestionLastsUntilSheddingEnds() {
    releaseBatch(100, 300);
    control.onShed();
    releaseBatch(100, 10);
    assertThat(control.isWindowFull(OverloadControl.MIN_CONGESTED_WINDOW)).isTrue();

    control.startInterval();
    control.startInterval();
    releaseBatch(100, 10);
    assertThat(control.isWindowFull(OverloadControl.MIN_CONGESTED_WINDOW)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"10, 1024, true", "10, 1025, false", "300, 512, true", "300, 513, false"})
  void acceptsRetriesAtHalfOfItsLimit(int latencyMillis, int queueLength, boolean expected) {
    releaseBatch(100, latencyMillis);
    assertThat(control.isHalfEmpty(queueLength)).isEqualTo(expected);
  }

  @Test
  void anIdleZoneIsNotCongested() {
    releaseBatch(100, 300);
    control.startInterval();
    control.startInterval();
    assertThat(control.isWindowFull(OverloadControl.MIN_CONGESTED_WINDOW)).isFalse();
  }

  private void releaseBatch(int submissionCount, int latencyMillis) {
    control.onProposed(submissionCount);
    control.onReleased(submissionCount, Duration.ofMillis(latencyMillis).toNanos());
  }

  @Test
  void remembersQueuedStatesOnlyWhileShedding() {
    control.onQueued(STATE);
    assertThat(control.isQueued(STATE)).isFalse();

    control.onShed();
    control.onQueued(STATE);
    control.startInterval();
    assertThat(control.isShedding()).isTrue();
    assertThat(control.isQueued(STATE)).isTrue();

    control.startInterval();
    assertThat(control.isShedding()).isFalse();
    assertThat(control.isQueued(STATE)).isFalse();
  }
}
