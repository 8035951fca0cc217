package io.nereid.runtime.netty;

import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.netty.channel.Channel;
import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** One thread that owns both a node's logic and its sockets. All of its threads are daemons. */
@SuppressWarnings("FutureReturnValueIgnored") // Tasks report failures through failureHandler.
public final class NettyEventLoop implements EventLoop, AutoCloseable {
  /** How long queued tasks may run before the sockets are polled again. */
  private static final long TASK_QUANTUM_MILLIS = 2;

  /** Thousands of sockets that close at once would otherwise delay a leader's heartbeats. */
  private static final int MAX_EVENTS_PER_ITERATION = 512;

  private static final int MAX_BLOCKING_THREADS = 64;

  private final SingleThreadIoEventLoop executor;
  private final ExecutorService computePool;
  private final ExecutorService blockingPool;
  private final int workerCount;
  private final Consumer<Throwable> failureHandler;
  private final RandomGenerator random = new BufferedSecureRandom();
  private final Deque<Runnable> waitingBlockingWork = new ArrayDeque<>();
  private final Set<Channel> unflushedChannels = new LinkedHashSet<>();
  private final AtomicLong busyNanos = new AtomicLong();
  private final CoarseTimers coarseTimers = new CoarseTimers(this);
  private int blockingWorkCount;

  private NettyEventLoop(String name, int workerCount, Consumer<Throwable> failureHandler) {
    IoHandlerFactory transport =
        Epoll.isAvailable()
            ? EpollIoHandler.newFactory(
                MAX_EVENTS_PER_ITERATION, DefaultSelectStrategyFactory.INSTANCE)
            : NioIoHandler.newFactory();
    this.executor =
        new SingleThreadIoEventLoop(
            null,
            new DefaultThreadFactory(name + "-loop", true),
            thread -> new TimedIoHandler(transport.newHandler(thread), busyNanos),
            Integer.MAX_VALUE,
            RejectedExecutionHandlers.reject(),
            TASK_QUANTUM_MILLIS);
    this.computePool = createComputePool(name + "-compute-", workerCount);
    this.blockingPool = Executors.newCachedThreadPool(createThreads(name + "-blocking-"));
    this.workerCount = workerCount;
    this.failureHandler = failureHandler;
  }

  /**
   * Starts a loop whose threads are named after {@code name}.
   *
   * @param failureHandler receives every exception that escapes a task, on the thread that threw it
   */
  public static NettyEventLoop start(
      String name, int workerCount, Consumer<Throwable> failureHandler) {
    return new NettyEventLoop(name, workerCount, failureHandler);
  }

  /**
   * This pool wakes the worker that was idle last, whose scratch buffers are still in the CPU's
   * cache. A fixed thread pool would use all workers in turn.
   */
  private static ExecutorService createComputePool(String prefix, int workerCount) {
    AtomicInteger threadCount = new AtomicInteger();
    return new ForkJoinPool(
        workerCount,
        pool -> {
          ForkJoinWorkerThread thread =
              ForkJoinPool.defaultForkJoinWorkerThreadFactory.newThread(pool);
          thread.setName(prefix + threadCount.getAndIncrement());
          return thread;
        },
        null,
        true);
  }

  private static ThreadFactory createThreads(String prefix) {
    AtomicInteger threadCount = new AtomicInteger();
    return task -> {
      Thread thread = new Thread(task, prefix + threadCount.getAndIncrement());
      thread.setDaemon(true);
      return thread;
    };
  }

  /** Queues {@code task}, or drops it if the loop is closed. */
  @Override
  public void execute(Runnable task) {
    submit(executor, () -> runGuarded(task));
  }

  /**
   * Runs {@code task} on the loop and waits for its result or exception. For other threads only.
   */
  public <T> T call(Supplier<T> task) {
    if (isLoopThread()) {
      throw new IllegalStateException("call() on the event loop's own thread would deadlock");
    }
    try {
      return CompletableFuture.supplyAsync(task, executor).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** Like {@link #call}, without a result. */
  public void runAndWait(Runnable task) {
    call(
        () -> {
          task.run();
          return true;
        });
  }

  public boolean isLoopThread() {
    return executor.inEventLoop();
  }

  @Override
  public long currentTimeMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  /** Thread-safe. */
  @Override
  public long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getThreadCpuTime(executor.threadProperties().id());
  }

  /** Returns the time that the loop has not spent waiting for events. Thread-safe. */
  public long getBusyNanos() {
    return busyNanos.get();
  }

  @Override
  public boolean isHeapAboveTarget() {
    return HeapUsage.isAboveTarget();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable task) {
    Future<?> timer =
        executor.schedule(
            () -> runGuarded(task), TimeUnit.NANOSECONDS.convert(delay), TimeUnit.NANOSECONDS);
    return () -> timer.cancel(false);
  }

  /** Like {@link #schedule}, and much cheaper, for a timeout that may fire 3% late. */
  public Cancellable scheduleCoarsely(Duration delay, Runnable task) {
    return coarseTimers.schedule(delay, task);
  }

  @Override
  public <T> void compute(Supplier<T> work, Consumer<T> callback) {
    Runnable task =
        () -> {
          T result = work.get();
          execute(() -> callback.accept(result));
        };
    submit(computePool, () -> runGuarded(task));
  }

  @Override
  public void runBlocking(Runnable work, Runnable callback) {
    waitingBlockingWork.add(
        () -> {
          boolean succeeded = runGuarded(work);
          execute(
              () -> {
                blockingWorkCount--;
                startBlockingWork();
                if (succeeded) {
                  callback.run();
                }
              });
        });
    startBlockingWork();
  }

  private void startBlockingWork() {
    if (blockingWorkCount < MAX_BLOCKING_THREADS && !waitingBlockingWork.isEmpty()) {
      blockingWorkCount++;
      submit(blockingPool, waitingBlockingWork.remove());
    }
  }

  @Override
  public int getWorkerCount() {
    return workerCount;
  }

  /** Closes every socket and stops the threads. Work that has started is not interrupted. */
  @Override
  public void close() {
    computePool.shutdown();
    blockingPool.shutdown();
    var termination = executor.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    if (!isLoopThread()) {
      termination.awaitUninterruptibly();
      awaitBlockingWork();
    }
  }

  /** Outlasts an interrupt, since the caller may next release the files that the work uses. */
  private void awaitBlockingWork() {
    boolean wasInterrupted = false;
    while (!blockingPool.isTerminated()) {
      try {
        blockingPool.awaitTermination(1, TimeUnit.DAYS);
      } catch (InterruptedException e) {
        wasInterrupted = true;
        blockingPool.shutdownNow();
      }
    }
    if (wasInterrupted) {
      Thread.currentThread().interrupt();
    }
  }

  /** Runs {@code task} now. Netty would otherwise log and swallow its exception. */
  boolean runGuarded(Runnable task) {
    try {
      task.run();
      return true;
    } catch (Throwable failure) {
      failureHandler.accept(failure);
      return false;
    }
  }

  /** A socket's exception only closes that socket, but an {@link Error} is the node's failure. */
  void reportIfFatal(Throwable cause) {
    if (cause instanceof Error) {
      failureHandler.accept(cause);
    }
  }

  /**
   * Runs {@code task} after the input and the tasks of the current iteration, unless the loop is
   * closed.
   */
  void executeAfterIteration(Runnable task) {
    if (!executor.isShutdown()) {
      executor.executeAfterEventLoopIteration(() -> runGuarded(task));
    }
  }

  /** Flushes after the tasks queued so far, so that their writes share one system call. */
  void scheduleFlush(Channel channel) {
    if (unflushedChannels.isEmpty()) {
      execute(this::flushChannels);
    }
    unflushedChannels.add(channel);
  }

  private void flushChannels() {
    // A flush can run listeners that write again.
    Channel[] channels = unflushedChannels.toArray(new Channel[0]);
    unflushedChannels.clear();
    for (Channel channel : channels) {
      channel.flush();
    }
  }

  SingleThreadIoEventLoop getExecutor() {
    return executor;
  }

  private static void submit(ExecutorService target, Runnable task) {
    try {
      target.execute(task);
    } catch (RejectedExecutionException e) {
      if (!target.isShutdown()) {
        throw e;
      }
    }
  }
}
