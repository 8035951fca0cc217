package io.nereid.zone.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.core.Hash;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
