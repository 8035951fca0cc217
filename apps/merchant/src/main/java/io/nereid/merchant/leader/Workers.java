package io.nereid.merchant.leader;

import io.nereid.client.Connection;
import io.nereid.client.WalletDirectory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** Threads that each repeat one step, and the resources that they use. They all stop together. */
final class Workers implements AutoCloseable {
  interface Step {
    void run() throws InterruptedException;
  }

  private final ExecutorService threads =
      Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().factory());
  private final Deque<Runnable> closers = new ArrayDeque<>();
  private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();

  void startWorker(String name, Step step) {
    threads.execute(
        () -> {
          Thread.currentThread().setName("merchant-" + name);
          try {
            while (!threads.isShutdown()) {
              step.run();
            }
          } catch (InterruptedException | RuntimeException | Error e) {
            failures.add(e);
          }
        });
  }

  /** Each has its own event loop, so that a payout delays neither credits nor webhooks. */
  Connection openConnection(WalletDirectory wallet) {
    Connection connection = wallet.connect();
    runOnClose(connection::close);
    return connection;
  }

  /** Closers run in reverse order, before the threads have ended. */
  void runOnClose(Runnable closer) {
    closers.push(closer);
  }

  /** Throws the first failure of a worker, if there is one within {@code timeout}. */
  void throwFailure(Duration timeout) throws InterruptedException {
    switch (failures.poll(TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS)) {
      case null -> {}
      case RuntimeException e -> throw e;
      case Error e -> throw e;
      case Throwable e -> throw new IllegalStateException(e);
    }
  }

  @Override
  public void close() {
    try (threads) {
      threads.shutdownNow();
      closers.forEach(Runnable::run);
    }
  }
}
