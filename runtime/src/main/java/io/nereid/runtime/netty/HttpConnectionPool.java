package io.nereid.runtime.netty;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The keep-alive connections to one base URL. Each carries one request at a time. */
final class HttpConnectionPool {
  private static final int MAX_CONNECTIONS = 4096;

  /** A burst of requests reuses the first connections instead of opening one each. */
  private static final int MAX_CONNECTING = 64;

  private static final int MAX_WAITING_CALLS = 1 << 16;
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

  /** Below the server's idle timeout, so that a request rarely races with the server's close. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  private final NettyEventLoop loop;
  private final URI base;
  private final int port;
  private final @Nullable SslContext tlsContext;
  private final LinkedHashMap<HttpClientConnection, Long> idleSince = new LinkedHashMap<>();
  private final LinkedHashSet<HttpCall> waitingCalls = new LinkedHashSet<>();
  private int connectionCount;
  private int connectingCount;

  HttpConnectionPool(NettyEventLoop loop, URI base, @Nullable SslContext tlsContext) {
    this.loop = loop;
    this.base = base;
    this.port = base.getPort() >= 0 ? base.getPort() : tlsContext == null ? 80 : 443;
    this.tlsContext = tlsContext;
    loop.scheduleRepeating(IDLE_TIMEOUT.dividedBy(4), this::closeIdleConnections);
  }

  URI getBase() {
    return base;
  }

  void submit(HttpCall call) {
    if (!idleSince.isEmpty()) {
      idleSince.pollLastEntry().getKey().send(call);
    } else if (waitingCalls.size() < MAX_WAITING_CALLS) {
      waitingCalls.add(call);
      connectIfNeeded();
    } else {
      loop.execute(
          () ->
              call.fail(new IOException(MAX_WAITING_CALLS + " requests are waiting for " + base)));
    }
  }

  void removeWaiting(HttpCall call) {
    waitingCalls.remove(call);
  }

  void release(HttpClientConnection connection) {
    if (waitingCalls.isEmpty()) {
      idleSince.put(connection, loop.nanoTime());
    } else {
      connection.send(waitingCalls.removeFirst());
    }
  }

  void onClose(HttpClientConnection connection) {
    idleSince.remove(connection);
    connectionCount--;
    connectIfNeeded();
  }

  private void connectIfNeeded() {
    while (connectingCount < Math.min(waitingCalls.size(), MAX_CONNECTING)
        && connectionCount < MAX_CONNECTIONS) {
      connectingCount++;
      connectionCount++;
      Sockets.connect(
          loop, base.getHost(), port, CONNECT_TIMEOUT, this::onConnect, this::onConnectFailure);
    }
  }

  private void onConnect(Channel channel) {
    connectingCount--;
    if (tlsContext != null) {
      channel.pipeline().addLast(tlsContext.newHandler(channel.alloc(), base.getHost(), port));
    }
    HttpClientConnection connection = new HttpClientConnection(loop, this, channel);
    channel
        .pipeline()
        .addLast(
            new HttpClientCodec(new HttpDecoderConfig().setMaxChunkSize(1 << 16), false, false),
            connection);
    release(connection);
    connectIfNeeded();
  }

  /** Fails every waiting call, so that callers can turn to another server at once. */
  private void onConnectFailure(IOException cause) {
    connectingCount--;
    connectionCount--;
    List<HttpCall> failed = List.copyOf(waitingCalls);
    waitingCalls.clear();
    failed.forEach(call -> call.fail(cause));
  }

  private void closeIdleConnections() {
    while (!idleSince.isEmpty()
        && loop.nanoTime() - idleSince.firstEntry().getValue() > IDLE_TIMEOUT.toNanos()) {
      idleSince.pollFirstEntry().getKey().close();
    }
  }
}
