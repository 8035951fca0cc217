package io.nereid.runtime.netty;

import static io.nereid.runtime.netty.LoopFixture.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.Cancellable;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class NettyEventLoopTest {
  @AutoClose private final LoopFixture fixture = new LoopFixture();
  private final NettyEventLoop loop = fixture.loop;
  private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();

  @Test
  void doesNotCountTheWaitForEventsAsBusy() throws InterruptedException {
    loop.runAndWait(() -> {});
    long startBusyNanos = loop.getBusyNanos();

    for (int count = 0; count < 4; count++) {
      Thread.sleep(100);
      loop.runAndWait(() -> {});
    }

    assertThat(Duration.ofNanos(loop.getBusyNanos() - startBusyNanos))
        .isLessThan(Duration.ofMillis(200));
  }

  @Test
  void runsWorkOffTheLoopAndCallbacksOnIt() throws Exception {
    loop.execute(
        () ->
            loop.compute(
                loop::isLoopThread, inWork -> events.add(List.of(inWork, loop.isLoopThread()))));
    assertThat(takeNext(events)).isEqualTo(List.of(false, true));
  }

  @Test
  void completesMoreBlockingCallsThanItHasThreads() throws Exception {
    CompletableFuture<Void> release = new CompletableFuture<>();
    CountDownLatch done = new CountDownLatch(200);
    loop.runAndWait(
        () ->
            IntStream.range(0, 200).forEach(_ -> loop.runBlocking(release::join, done::countDown)));
    release.complete(null);
    assertThat(done.await(20, TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void cancelledTimerDoesNotRunEvenIfAlreadyDue() throws Exception {
    loop.execute(
        () -> {
          Cancellable[] second = new Cancellable[1];
          loop.schedule(Duration.ZERO, () -> second[0].cancel());
          second[0] = loop.schedule(Duration.ZERO, () -> events.add("cancelled"));
          loop.schedule(Duration.ofMillis(5), () -> events.add("last"));
        });
    assertThat(takeNext(events)).isEqualTo("last");
  }

  @Test
  void reportsExceptionsFromEveryKindOfTaskAndSkipsTheirCallbacks() throws Exception {
    RuntimeException failure = new IllegalStateException("expected");
    Runnable failing =
        () -> {
          throw failure;
        };
    loop.runAndWait(
        () -> {
          loop.execute(failing);
          loop.schedule(Duration.ZERO, failing);
          loop.runBlocking(failing, () -> events.add("callback"));
          loop.compute(
              () -> {
                throw failure;
              },
              events::add);
        });
    for (int i = 0; i < 4; i++) {
      assertThat(takeNext(fixture.failures)).isSameAs(failure);
    }
    loop.close();
    assertThat(events).isEmpty();
  }

  @Test
  void randomValuesDoNotRepeatAcrossRefills() {
    assertThat(loop.call(() -> loop.getRandom().longs(10_000).distinct().count()))
        .isEqualTo(10_000);
  }
}
