package io.nereid.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.netty.NettyEventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SharedLoopTest {
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

  @AutoClose
  private final NettyEventLoop thread = NettyEventLoop.start("test", 1, e -> events.add("" + e));

  private final SharedLoop loop = new SharedLoop(thread);

  @Test
  void runsOtherWorkBetweenBackgroundTasks() throws InterruptedException {
    thread.execute(
        () -> {
          loop.executeWhenIdle(() -> events.add("idle"));
          loop.executeInBackground(
              () -> {
                events.add("first");
                loop.schedule(Duration.ZERO, () -> events.add("timer"));
              });
          loop.executeInBackground(() -> events.add("second"));
          loop.execute(() -> events.add("task"));
        });

    assertThat(List.of(takeEvent(), takeEvent(), takeEvent(), takeEvent(), takeEvent()))
        .containsExactly("task", "first", "timer", "second", "idle");
  }

  @Test
  void firesALongTimerAfterItsDelayUnlessItIsCancelled() throws InterruptedException {
    Duration delay = Duration.ofSeconds(1);
    long startTime = System.nanoTime();
    thread.execute(
        () -> {
          loop.schedule(delay, () -> events.add("cancelled")).cancel();
          loop.schedule(delay, () -> events.add("fired"));
        });

    assertThat(takeEvent()).isEqualTo("fired");
    assertThat(System.nanoTime() - startTime).isGreaterThanOrEqualTo(delay.toNanos());
  }

  private String takeEvent() throws InterruptedException {
    return String.valueOf(events.poll(20, TimeUnit.SECONDS));
  }
}
