package io.nereid.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.Cancellable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class CoarseTimersTest {
  private static final Duration DELAY = Duration.ofMillis(300);

  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

  @AutoClose
  private final NettyEventLoop loop = NettyEventLoop.start("test", 1, e -> events.add("" + e));

  @Test
  void firesInOrderAfterTheDelayExceptWhatAnEarlierTimerCancels() throws InterruptedException {
    long startTime = System.nanoTime();
    loop.execute(
        () -> {
          List<Cancellable> timers = new ArrayList<>();
          loop.scheduleCoarsely(DELAY, () -> events.add("alone in its tick")).cancel();
          timers.add(
              loop.scheduleCoarsely(
                  DELAY,
                  () -> {
                    events.add("first");
                    timers.forEach(Cancellable::cancel);
                  }));
          timers.add(loop.scheduleCoarsely(DELAY, () -> events.add("cancelled")));
          loop.scheduleCoarsely(DELAY, () -> events.add("last"));
        });

    assertThat(events.poll(20, TimeUnit.SECONDS)).isEqualTo("first");
    assertThat(System.nanoTime() - startTime).isGreaterThanOrEqualTo(DELAY.toNanos());
    assertThat(events.poll(20, TimeUnit.SECONDS)).isEqualTo("last");
  }
}
