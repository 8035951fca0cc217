package io.nereid.runtime.netty;

import io.nereid.runtime.Cancellable;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.http.HttpRequest;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One request of a client. Its listener gets exactly one final event, unless it is cancelled. */
final class HttpCall implements Cancellable {
  private final NettyEventLoop loop;
  private final HttpConnectionPool pool;
  private final FullHttpRequest message;
  private final HttpClient.Listener listener;
  private final Cancellable timer;
  private @Nullable HttpClientConnection connection;
  private boolean isDone;

  HttpCall(
      NettyEventLoop loop,
      HttpConnectionPool pool,
      HttpRequest request,
      Duration timeout,
      HttpClient.Listener listener) {
    this.loop = loop;
    this.pool = pool;
    this.message = encode(pool.getBase(), request);
    this.listener = listener;
    this.timer = loop.schedule(timeout, () -> onTimeout(timeout));
  }

  /** Binds this call to {@code assigned}, and returns the message to write. */
  FullHttpRequest start(HttpClientConnection assigned) {
    connection = assigned;
    return message;
  }

  void notifyListener(Consumer<HttpClient.Listener> event) {
    if (!isDone) {
      loop.runGuarded(() -> event.accept(listener));
    }
  }

  void complete() {
    if (!isDone) {
      isDone = true;
      timer.cancel();
      loop.runGuarded(listener::onEnd);
    }
  }

  void fail(IOException cause) {
    if (!isDone) {
      cancel();
      loop.runGuarded(() -> listener.onFailure(cause));
    }
  }

  @Override
  public void cancel() {
    if (!isDone) {
      isDone = true;
      timer.cancel();
      if (connection == null) {
        pool.removeWaiting(this);
        listener.onUnsent();
      } else {
        connection.close();
      }
    }
  }

  private void onTimeout(Duration timeout) {
    fail(
        new SocketTimeoutException(
            "no complete response from " + pool.getBase() + " in " + timeout.toMillis() + " ms"));
  }

  private static FullHttpRequest encode(URI base, HttpRequest request) {
    QueryStringEncoder target =
        new QueryStringEncoder(base.getRawPath() + encodePath(request.path()));
    request.query().forEach(target::addParam);
    FullHttpRequest message =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            HttpMethod.valueOf(request.method()),
            request.headers().getOrDefault(HttpRequest.ENCODED_TARGET, target.toString()),
            Unpooled.wrappedBuffer(request.body().array()));
    request
        .headers()
        .forEach(
            (name, value) -> {
              if (!name.equals(HttpRequest.ENCODED_TARGET)) {
                message.headers().set(name, value);
              }
            });
    message.headers().set(HttpHeaderNames.HOST, base.getRawAuthority());
    HttpUtil.setContentLength(message, request.body().size());
    return message;
  }

  private static String encodePath(String path) {
    try {
      return new URI(null, null, path, null).toASCIIString();
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException("path '" + path + "' is invalid", e);
    }
  }
}
