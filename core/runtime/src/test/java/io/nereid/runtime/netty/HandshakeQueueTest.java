package io.nereid.runtime.netty;

import static io.nereid.runtime.netty.NettyFixture.takeNext;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class HandshakeQueueTest {
  @AutoClose private final NettyFixture fixture = new NettyFixture();

  private final NettyEventLoop loop = fixture.startLoop();
  private final HandshakeQueue queue = new HandshakeQueue(loop);
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

  @Test
  void runsASingleHandshakeOnTheLoopBehindItsOtherWork() throws Exception {
    loop.execute(
        () -> {
          queue.offload(this::describeThread);
          events.add("established connection");
        });

    assertThat(takeNext(events)).isEqualTo("established connection");
    assertThat(takeNext(events)).isEqualTo("loop");
  }

  @Test
  void leavesTheLoopFreeAndReportsABacklogDuringABurst() throws Exception {
    int count = 200;
    Semaphore permits = new Semaphore(0);
    loop.execute(
        () -> {
          for (int index = 0; index < count; index++) {
            queue.offload(
                () -> {
                  permits.acquireUninterruptibly();
                  return describeThread();
                });
          }
        });

    NettyFixture.waitUntil(() -> loop.call(queue::isBacklogged));
    permits.release(count);

    for (int index = 0; index < count; index++) {
      assertThat(takeNext(events)).isEqualTo("worker");
    }
    assertThat(queue.isBacklogged()).isFalse();
  }

  private Runnable describeThread() {
    String name = loop.isLoopThread() ? "loop" : "worker";
    return () -> events.add(name);
  }
}
