package io.nereid.testkit.chaos;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class WaitsTest {
  private static final Duration STALL_TIMEOUT = Duration.ofMillis(100);

  @Test
  void pagesThatArriveDoNotCountTowardTheTimeout() {
    List<Long> offsets = new ArrayList<>();

    Waits.waitForPages(
        "a history",
        48,
        STALL_TIMEOUT,
        readCount -> {
          offsets.add(readCount);
          Waits.sleep(STALL_TIMEOUT);
          return 16;
        });

    assertThat(offsets).containsExactly(0L, 16L, 32L);
  }

  @Test
  void stallsBetweenPagesShareOneTimeout() {
    AtomicInteger callCount = new AtomicInteger();

    assertThatThrownBy(
            () ->
                Waits.waitForPages(
                    "a history", 100, STALL_TIMEOUT, _ -> callCount.incrementAndGet() % 2))
        .isInstanceOf(ScenarioFailure.class)
        .hasMessageContaining("a history");
  }
}
