package io.nereid.testkit.driver;

import io.nereid.client.Connection;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.http.HttpClient;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A real connection whose clients see a wrong wall clock. */
final class SkewedConnection implements Connection {
  private final Connection delegate;
  private final NetworkClient network;

  SkewedConnection(ClientConfig config, long offsetMillis) {
    this.delegate = Connection.open(config);
    EventLoop loop = delegate.getNetwork().getLoop();
    EventLoop skewed =
        (EventLoop)
            Proxy.newProxyInstance(
                EventLoop.class.getClassLoader(),
                new Class<?>[] {EventLoop.class},
                (_, method, arguments) ->
                    method.getName().equals("currentTimeMillis")
                        ? (Object) (loop.currentTimeMillis() + offsetMillis)
                        : method.invoke(loop, arguments));
    this.network =
        new NetworkClient(
            skewed, delegate.getNetwork().getHttpClient(), config.genesis(), config.topology());
  }

  @Override
  public NetworkClient getNetwork() {
    return network;
  }

  @Override
  public HttpClient getExternalHttpClient() {
    return delegate.getExternalHttpClient();
  }

  @Override
  public <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> operation) {
    return delegate.submit(operation);
  }

  @Override
  public <T> T join(CompletableFuture<T> result) {
    return delegate.join(result);
  }

  @Override
  public void close() {
    delegate.close();
  }
}
