package io.nereid.runtime.netty;

import static io.nereid.runtime.netty.NettyFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.Inbox;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class InboxTest {
  @AutoClose private final NettyFixture fixture = new NettyFixture();
  private final NettyEventLoop source = fixture.startLoop();
  private final NettyEventLoop destination = fixture.startLoop();
  private final Inbox inbox = new Inbox(source, destination, destination);
  private final List<Integer> received = new ArrayList<>();

  @Test
  void defersAFewTasksUntilTheDestinationResumes() {
    destination.runAndWait(inbox::defer);
    postTasks(0, 3);
    assertThat(countReceived()).isZero();

    int count =
        destination.call(
            () -> {
              inbox.resume();
              return received.size();
            });
    assertThat(count).isEqualTo(3);
  }

  @Test
  void manyTasksWakeADeferringDestination() {
    destination.runAndWait(inbox::defer);
    postTasks(0, 32);
    assertThat(countReceived()).isEqualTo(32);
  }

  @Test
  void keepsTheOrderAndLosesNoWakeUpWhileTheDestinationDefersAndResumes() throws Exception {
    int taskCount = 0;
    for (int round = 0; round < 2_000; round++) {
      destination.execute(inbox::defer);
      destination.execute(inbox::resume);
      int count = round % 500 == 0 ? 5_000 : 1;
      postTasks(taskCount, count);
      taskCount += count;
    }
    int expectedCount = taskCount;
    waitUntil(() -> countReceived() == expectedCount);
    assertThat(received).isSorted().doesNotHaveDuplicates();
  }

  @Test
  void aTimerRunsBetweenSlowTasks() throws Exception {
    source.runAndWait(
        () -> {
          inbox.post(() -> destination.schedule(Duration.ZERO, () -> received.add(-1)));
          for (int index = 0; index < 200; index++) {
            inbox.post(
                () -> {
                  LockSupport.parkNanos(1_000_000);
                  received.add(0);
                });
          }
        });
    waitUntil(() -> countReceived() == 201);
    assertThat(received.indexOf(-1)).isLessThan(20);
  }

  /** Returns once the source has signalled them. */
  private void postTasks(int first, int count) {
    source.runAndWait(
        () ->
            IntStream.range(first, first + count)
                .forEach(index -> inbox.post(() -> received.add(index))));
    source.runAndWait(() -> {});
  }

  private int countReceived() {
    return destination.call(received::size);
  }
}
