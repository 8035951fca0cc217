package io.nereid.client;

import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.http.HttpProxies;
import io.nereid.runtime.netty.NettyEventLoop;
import io.nereid.runtime.netty.NettyHttpClient;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The {@link Connection} on real sockets. A failed task, such as a failed write, closes it. */
final class SocketConnection implements Connection {
  private static final int MAX_WORKERS = 8;

  private final NettyEventLoop loop;
  private final NetworkClient network;
  private final HttpClient externalHttpClient;
  private final Set<CompletableFuture<?>> openResults = ConcurrentHashMap.newKeySet();
  private final AtomicReference<@Nullable Throwable> stopCause = new AtomicReference<>();

  SocketConnection(ClientConfig config, Consumer<ClientConfig> onChange) {
    loop =
        NettyEventLoop.start(
            "nereid-client",
            Math.min(MAX_WORKERS, Runtime.getRuntime().availableProcessors()),
            this::stop);
    network =
        new NetworkClient(
            loop,
            NettyHttpClient.ofNetwork(loop, config).useProxies(HttpProxies.fromSystem()),
            config.genesis(),
            config.topology());
    externalHttpClient = new NettyHttpClient(loop, null).useProxies(HttpProxies.fromSystem());
    loop.execute(
        () ->
            network
                .getTopologyFollower()
                .startPolling(
                    config.getRevision(),
                    signed -> onChange.accept(config.withSignedTopology(signed))));
  }

  @Override
  public NetworkClient getNetwork() {
    return network;
  }

  @Override
  public HttpClient getExternalHttpClient() {
    return externalHttpClient;
  }

  @Override
  @SuppressWarnings("CollectionUndefinedEquality") // Futures compare by identity.
  public <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    openResults.add(result);
    loop.execute(() -> startOperation(operation, result));
    Throwable cause = stopCause.get();
    if (cause != null) {
      result.completeExceptionally(cause);
    }
    return result.whenComplete((unused, ignored) -> openResults.remove(result));
  }

  @Override
  public <T> T join(CompletableFuture<T> result) {
    if (loop.isLoopThread()) {
      throw new IllegalStateException("a blocking call on the client's event loop would deadlock");
    }
    try {
      return result.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException(
          "the thread was interrupted; the operation may still complete");
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException(e.getCause());
    }
  }

  @Override
  public void close() {
    stopCause.compareAndSet(null, new IllegalStateException("the connection is closed"));
    loop.close();
    failOpenResults();
  }

  private <T> void startOperation(
      Supplier<CompletableFuture<T>> operation, CompletableFuture<T> result) {
    if (stopCause.get() != null) {
      return;
    }
    try {
      Futures.observe(loop, operation.get(), result::complete, result::completeExceptionally);
    } catch (UncheckedIOException e) {
      stop(e);
    } catch (RuntimeException e) {
      result.completeExceptionally(e);
    }
  }

  private void stop(Throwable cause) {
    stopCause.compareAndSet(null, cause);
    loop.execute(loop::close);
    failOpenResults();
  }

  private void failOpenResults() {
    Throwable cause = Objects.requireNonNull(stopCause.get());
    openResults.forEach(result -> result.completeExceptionally(cause));
  }
}
