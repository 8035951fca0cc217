package io.nereid.runtime.netty;

import io.nereid.protocol.core.Backports;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.http.HandshakeException;
import io.netty.channel.Channel;
import io.netty.channel.unix.Errors.NativeIoException;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The keep-alive connections to one base URL. Each carries one request at a time. */
@SuppressWarnings("FutureReturnValueIgnored")
final class HttpConnectionPool {
  private static final int MAX_CONNECTIONS = 4096;

  /**
   * A burst of requests reuses the first connections instead of opening one each. Handshakes would
   * slow a server that is slow already, such as a new leader (journal/tail-latency.md).
   */
  private static final int MIN_CONNECTING = 4;

  private static final int MAX_CONNECTING = 64;

  private static final int MAX_WAITING_CALLS = 1 << 16;
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(10);

  /** Below the server's idle timeout, so that a request rarely races with the server's close. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  /** A server that accepts more slowly is overloaded, and further handshakes would add to that. */
  private static final Duration SLOW_CONNECT_TIME = Duration.ofSeconds(1);

  /** How long calls wait for a busy connection after the server has refused a further one. */
  private static final Duration REFUSAL_PAUSE = Duration.ofSeconds(1);

  private record IdleConnection(HttpClientConnection connection, long expiryNanoTime) {}

  private final NettyEventLoop loop;
  private final URI base;
  private final int port;
  private final @Nullable ClientTlsContext tlsContext;
  private final @Nullable Executor handshakeExecutor;
  private final @Nullable URI proxy;
  private final boolean isResetOnClose;
  private final Deque<IdleConnection> idleConnections = new ArrayDeque<>(1);
  private final LinkedHashSet<HttpCall> waitingCalls = new LinkedHashSet<>();
  private final Set<HttpClientConnection> connections = new HashSet<>();
  private @Nullable Cancellable idleTimer;
  private boolean isClosed;
  private boolean isAborted;
  private boolean isConnectingPaused;
  private long releaseCount;
  private int connectionCount;
  private int connectingCount;

  /** When {@link #connectingCount} last rose from 0. */
  private long connectStartTime;

  HttpConnectionPool(
      NettyEventLoop loop,
      URI base,
      @Nullable ClientTlsContext tlsContext,
      @Nullable Executor handshakeExecutor,
      @Nullable URI proxy,
      boolean isResetOnClose) {
    this.isResetOnClose = isResetOnClose;
    this.handshakeExecutor = handshakeExecutor;
    this.proxy = proxy;
    this.loop = loop;
    this.base = base;
    this.port = base.getPort() >= 0 ? base.getPort() : tlsContext == null ? 80 : 443;
    this.tlsContext = tlsContext;
  }

  URI getBase() {
    return base;
  }

  boolean isResetOnClose() {
    return isResetOnClose;
  }

  boolean isConnected() {
    return connectionCount > connectingCount
        || connections.stream().anyMatch(HttpClientConnection::isHandshakeDeferred);
  }

  boolean isAccepted() {
    return !connections.isEmpty();
  }

  /** A server that has yet to accept such a connection then saves its handshake. */
  void abortConnecting() {
    if (waitingCalls.isEmpty() && connectionCount == connectingCount) {
      isAborted = true;
      List.copyOf(connections).forEach(HttpClientConnection::close);
    }
  }

  void submit(HttpCall call) {
    isAborted = false;
    if (!idleConnections.isEmpty()) {
      idleConnections.removeLast().connection.send(call);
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
    releaseCount++;
    if (waitingCalls.isEmpty()) {
      idleConnections.addLast(
          new IdleConnection(connection, loop.nanoTime() + IDLE_TIMEOUT.toNanos()));
      scheduleIdleCheck();
    } else {
      connection.send(Backports.removeFirst(waitingCalls));
    }
  }

  void onClose(HttpClientConnection connection) {
    idleConnections.removeIf(idle -> idle.connection.equals(connection));
    connections.remove(connection);
    connectionCount--;
    connectIfNeeded();
  }

  void close() {
    isClosed = true;
    List.copyOf(waitingCalls).forEach(HttpCall::cancel);
    List.copyOf(connections).forEach(HttpClientConnection::cancel);
    if (idleTimer != null) {
      idleTimer.cancel();
    }
  }

  private void connectIfNeeded() {
    if (isConnectingPaused && hasBusyConnection()) {
      return;
    }
    // Grows with the pool, so that a client that needs thousands still gets them soon.
    int limit = Backports.clamp(connectionCount / 8, MIN_CONNECTING, MAX_CONNECTING);
    if (connectingCount == 0) {
      connectStartTime = loop.nanoTime();
    } else if (isFirstConnectionSlow()) {
      return;
    }
    while (connectingCount < Math.min(waitingCalls.size(), limit)
        && connectionCount < MAX_CONNECTIONS) {
      connectingCount++;
      connectionCount++;
      if (proxy == null) {
        Sockets.connect(
            loop, base.getHost(), port, CONNECT_TIMEOUT, this::onConnect, this::onConnectFailure);
      } else {
        Sockets.connectThroughProxy(
            loop,
            proxy,
            base.getHost(),
            port,
            CONNECT_TIMEOUT,
            this::onConnect,
            this::onConnectFailure);
      }
    }
  }

  private void onConnect(Channel channel) {
    if (isClosed || isAborted) {
      connectingCount--;
      connectionCount--;
      channel.close();
      return;
    }
    if (isResetOnClose) {
      TcpOptions.resetOnClose(channel);
    }
    HttpClientConnection connection = new HttpClientConnection(loop, this, channel);
    connections.add(connection);
    channel.pipeline().addLast(connection);
    if (tlsContext == null) {
      onEstablished(connection);
      return;
    }
    Future<?> handshake = tlsContext.startHandshake(channel, base.getHost(), port);
    Cancellable timer =
        loop.scheduleCoarsely(
            HANDSHAKE_TIMEOUT,
            () ->
                failHandshake(
                    connection, new SocketTimeoutException("the TLS handshake timed out")));
    handshake.addListener(
        result -> {
          timer.cancel();
          if (result.isSuccess()) {
            onEstablished(connection);
          } else {
            connectingCount--;
            failHandshake(connection, result.cause());
          }
        });
    if (handshakeExecutor != null) {
      channel.pipeline().addFirst(new HandshakeGate(handshake, handshakeExecutor));
    }
  }

  private void failHandshake(HttpClientConnection connection, Throwable cause) {
    boolean isReset = cause instanceof NativeIoException || cause instanceof SocketException;
    HandshakeException failure = new HandshakeException(describeFailure(cause), isReset);
    if ((isReset || cause instanceof ClosedChannelException) && hasBusyConnection()) {
      waitForBusyConnections(failure);
    } else {
      failWaitingCalls(failure);
    }
    connection.close();
  }

  /** A gateway that refuses new connections still serves those that it has admitted. */
  private void waitForBusyConnections(HandshakeException refusal) {
    if (isConnectingPaused) {
      return;
    }
    isConnectingPaused = true;
    long priorReleaseCount = releaseCount;
    loop.schedule(
        REFUSAL_PAUSE,
        () -> {
          isConnectingPaused = false;
          if (releaseCount == priorReleaseCount && hasBusyConnection()) {
            failWaitingCalls(refusal);
          }
          connectIfNeeded();
        });
  }

  private boolean hasBusyConnection() {
    return connections.stream().anyMatch(HttpClientConnection::hasCall);
  }

  IOException describeFailure(Throwable cause) {
    String reason = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    return new IOException("the connection to " + base + " failed: " + reason, cause);
  }

  private void onEstablished(HttpClientConnection connection) {
    boolean wasSlow = isFirstConnectionSlow();
    connectingCount--;
    release(connection);
    if (wasSlow) {
      loop.schedule(SLOW_CONNECT_TIME, this::connectIfNeeded);
    } else {
      connectIfNeeded();
    }
  }

  private boolean isFirstConnectionSlow() {
    return connectingCount == connectionCount
        && loop.nanoTime() - connectStartTime > SLOW_CONNECT_TIME.toNanos();
  }

  private void onConnectFailure(IOException cause) {
    connectingCount--;
    connectionCount--;
    failWaitingCalls(cause);
  }

  /** Lets the callers turn to another server at once. */
  private void failWaitingCalls(IOException cause) {
    List<HttpCall> failed = List.copyOf(waitingCalls);
    waitingCalls.clear();
    failed.forEach(call -> call.fail(cause));
  }

  /**
   * A pool without an idle connection has no timer, since a process may hold thousands of pools.
   */
  private void scheduleIdleCheck() {
    if (idleTimer == null && !idleConnections.isEmpty() && !isClosed) {
      idleTimer = loop.scheduleCoarsely(IDLE_TIMEOUT.dividedBy(4), this::closeIdleConnections);
    }
  }

  private void closeIdleConnections() {
    idleTimer = null;
    while (!idleConnections.isEmpty()
        && loop.nanoTime() - idleConnections.getFirst().expiryNanoTime > 0) {
      idleConnections.removeFirst().connection.close();
    }
    scheduleIdleCheck();
  }
}
