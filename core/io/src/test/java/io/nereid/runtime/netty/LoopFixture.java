package io.nereid.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** An event loop whose failures fail the test. */
final class LoopFixture implements AutoCloseable {
  static final InetSocketAddress ANY_PORT = new InetSocketAddress("127.0.0.1", 0);
  private static final int TIMEOUT_MILLIS = 20_000;

  final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  final NettyEventLoop loop = NettyEventLoop.start("test", 2, failures::add);

  static <T> T takeNext(BlockingQueue<T> queue) throws InterruptedException {
    T element = queue.poll(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    assertThat(element).as("an element within %d ms", TIMEOUT_MILLIS).isNotNull();
    return element;
  }

  static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    for (int millis = 0; !condition.getAsBoolean(); millis += 10) {
      assertThat(millis).as("the wait for a condition").isLessThan(TIMEOUT_MILLIS);
      Thread.sleep(10);
    }
  }

  @Override
  public void close() {
    loop.close();
    assertThat(failures).isEmpty();
  }
}
