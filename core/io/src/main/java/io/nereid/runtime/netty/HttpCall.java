package io.nereid.runtime.netty;

import io.nereid.runtime.Cancellable;
import io.nereid.runtime.http.HttpClient;
import io.nereid.runtime.http.HttpRequest;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One request of a client. Its listener gets exactly one final event, unless it is cancelled. */
final class HttpCall implements Cancellable, HttpResponseReader.Receiver {
  private final NettyEventLoop loop;
  private final HttpConnectionPool pool;
  private final HttpRequest request;
  private final byte[] head;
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
    this.request = request;
    this.head = HttpRequestWriter.encodeHead(pool.getBase(), request);
    this.listener = listener;
    this.timer = loop.scheduleCoarsely(timeout, () -> onTimeout(timeout));
  }

  /** Binds this call to {@code assigned}, and returns the reader of its response. */
  HttpResponseReader start(HttpClientConnection assigned) {
    connection = assigned;
    return new HttpResponseReader(this, request.method().equals("HEAD"));
  }

  /** Writes the request, without a flush. */
  @SuppressWarnings("FutureReturnValueIgnored") // A void promise reports to the pipeline.
  void writeTo(Channel channel) {
    channel.write(Unpooled.wrappedBuffer(head), channel.voidPromise());
    if (request.body().size() > 0) {
      channel.write(Unpooled.wrappedBuffer(request.body().array()), channel.voidPromise());
    }
  }

  @Override
  public void onHeaders(int status, Map<String, String> headers) {
    if (!isDone) {
      loop.runGuarded(() -> listener.onHeaders(status, headers));
    }
  }

  @Override
  public void onData(byte[] data) {
    if (!isDone) {
      loop.runGuarded(() -> listener.onData(data));
    }
  }

  @Override
  public void onInterimResponse() {
    if (!isDone) {
      loop.runGuarded(listener::onProgress);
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
}
