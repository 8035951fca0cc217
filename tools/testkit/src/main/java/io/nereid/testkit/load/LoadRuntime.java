package io.nereid.testkit.load;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.submit.Submitter;
import io.nereid.client.submit.SubmitterObserver;
import io.nereid.client.submit.SubmitterOptions;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.netty.NettyEventLoop;
import io.nereid.runtime.netty.NettyHttpClient;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The event loops and submitters of a load generator on real sockets. */
public final class LoadRuntime implements AutoCloseable {
  private static final String SOFT_HEAP_LIMIT = "SoftMaxHeapSize";

  /** 112 for the key and the chain heads, 32 for the final check, and the rest for cached keys. */
  private static final long HEAP_BYTES_PER_ACCOUNT = 200;

  /** For each payment a second, so that a young collection starts about once in two seconds. */
  private static final long HEAP_BYTES_PER_RATE = 24 << 10;

  private final ClientConfig config;
  private final List<NettyEventLoop> loops = new ArrayList<>();
  private final List<Submitter> submitters = new ArrayList<>();
  private final CompletableFuture<Void> loopFailure = new CompletableFuture<>();

  /**
   * Starts {@code loopCount} submitters, each with its own loop. The first loop runs the engine.
   */
  public LoadRuntime(
      ClientConfig config, int loopCount, SubmitterOptions options, SubmitterObserver observer) {
    this.config = config;
    int cores = Runtime.getRuntime().availableProcessors();
    for (int i = 0; i < loopCount; i++) {
      // The first loop's workers derive keys and sign; the others' only verify.
      int workerCount = i == 0 ? cores : Math.ceilDiv(cores, 2 * (loopCount - 1));
      submitters.add(startSubmitter("load-" + i, workerCount, options, observer));
    }
  }

  /**
   * Raises the collector's soft heap limit by the state of {@code accountCount} accounts, and by
   * the rate. The launcher's limit covers only the garbage of a light load; live data above it
   * would keep the collector running.
   */
  public static void reserveHeap(int accountCount, double paymentsPerSecond) {
    raiseSoftHeapLimit(
        accountCount * HEAP_BYTES_PER_ACCOUNT + (long) (paymentsPerSecond * HEAP_BYTES_PER_RATE));
  }

  public static void raiseSoftHeapLimit(long byteCount) {
    var diagnostics = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    long limit = Long.parseLong(diagnostics.getVMOption(SOFT_HEAP_LIMIT).getValue()) + byteCount;
    diagnostics.setVMOption(
        SOFT_HEAP_LIMIT, String.valueOf(Math.min(limit, Runtime.getRuntime().maxMemory())));
  }

  public List<Submitter> getSubmitters() {
    return List.copyOf(submitters);
  }

  /** Returns a client on a new loop, for work that must not delay the load. */
  public NetworkClient startClient(String name) {
    return startClient(name, 1);
  }

  public NetworkClient startClient(String name, int workerCount) {
    return startSubmitter(name, workerCount, SubmitterOptions.DEFAULT, SubmitterObserver.NONE)
        .getNetwork();
  }

  /** Fails every wait, as the failure of a loop does. */
  public void reportFailure(Throwable failure) {
    loopFailure.completeExceptionally(failure);
  }

  /** Starts {@code step} on the engine's loop. */
  public <T> CompletableFuture<T> start(Supplier<CompletableFuture<T>> step) {
    return loops.getFirst().call(step);
  }

  /** Runs {@code step} on the engine's loop and waits for its result. */
  public <T> T run(Supplier<CompletableFuture<T>> step) {
    return await(start(step));
  }

  /** Waits for {@code future}, and throws its exception or that of any loop. */
  public <T> T await(CompletableFuture<T> future) {
    try {
      CompletableFuture.anyOf(loopFailure, future).join();
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /**
   * Like {@link #await}, but returns at {@code endTime}, a {@link System#nanoTime}, at the latest.
   */
  public void waitUntil(CompletableFuture<?> future, long endTime) {
    await(
        future
            .thenApply(_ -> true)
            .completeOnTimeout(false, endTime - System.nanoTime(), TimeUnit.NANOSECONDS));
  }

  @Override
  public void close() {
    loops.forEach(NettyEventLoop::close);
  }

  private Submitter startSubmitter(
      String name, int workerCount, SubmitterOptions options, SubmitterObserver observer) {
    NettyEventLoop loop =
        NettyEventLoop.start(name, workerCount, loopFailure::completeExceptionally);
    loops.add(loop);
    return loop.call(
        () -> {
          NettyHttpClient http = new NettyHttpClient(loop, config.caCertificate());
          NetworkClient network =
              new NetworkClient(loop, http, config.genesis(), config.topology());
          return new Submitter(network, http, options, observer);
        });
  }
}
