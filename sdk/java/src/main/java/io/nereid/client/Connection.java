package io.nereid.client;

import io.nereid.client.rpc.NetworkClient;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.http.HttpClient;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Lets other threads call the asynchronous clients of one network, and wait for their results. */
public interface Connection extends AutoCloseable {
  /** Starts an event loop for {@code config}'s network. Sockets open when they are first needed. */
  static Connection open(ClientConfig config) {
    return open(config, unused -> {});
  }

  /** Also passes each newer configuration, which the operator has signed, to {@code onChange}. */
  static Connection open(ClientConfig config, Consumer<ClientConfig> onChange) {
    return new SocketConnection(config, onChange);
  }

  /** Returns the clients. Except for their constants, use them only inside an operation. */
  NetworkClient getNetwork();

  /** Returns a client for servers outside the network, such as a merchant's webhook endpoint. */
  HttpClient getExternalHttpClient();

  /** Starts {@code operation} on the event loop. Dependent stages of the result must not block. */
  <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> operation);

  /** Waits for a result of {@link #submit}, and returns its value or throws its exception. */
  <T> T join(CompletableFuture<T> result);

  default <T> T await(Supplier<CompletableFuture<T>> operation) {
    return join(submit(operation));
  }

  /** Runs {@code task} on the event loop, and returns its result. */
  default <T> T call(Supplier<T> task) {
    return await(() -> CompletableFuture.completedFuture(task.get()));
  }

  /** Returns the network's time, from which to compute an expiry. Offline, it waits up to 3 s. */
  default Instant readTime() {
    return await(() -> getNetwork().getClock().readTime());
  }

  /** Stops the event loop. Operations in progress fail. */
  @Override
  void close();
}
