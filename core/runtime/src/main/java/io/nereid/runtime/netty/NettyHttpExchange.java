package io.nereid.runtime.netty;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.Responses;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes the response to one request. */
final class NettyHttpExchange implements HttpExchange {
  private static final int MAX_STREAM_BACKLOG_BYTES = 16 << 20;

  /** Half of the silence after which the SDK turns to another gateway. */
  private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(700);

  private static final Map<String, String> PREFLIGHT_HEADERS =
      Map.of(
          "access-control-allow-methods", "GET, HEAD, POST",
          "access-control-allow-headers", "*, authorization",
          "access-control-max-age", "7200");

  private final HttpServerConnection connection;
  private final NettyEventLoop loop;
  private HttpRequest request;
  private final boolean isHead;
  private final ResponseFormat format;
  private boolean keepAlive;
  private final List<Runnable> tasksAwaitingWritable = new ArrayList<>(0);
  private Runnable disconnectListener = () -> {};
  private Cancellable progressTimer = () -> {};
  private int status;
  private boolean isComplete;

  NettyHttpExchange(
      HttpServerConnection connection,
      NettyEventLoop loop,
      HttpRequest request,
      ResponseFormat format,
      boolean keepAlive) {
    this.format = format;
    this.connection = connection;
    this.loop = loop;
    this.isHead = request.method().equals("HEAD");
    this.request =
        isHead
            ? new HttpRequest(
                "GET", request.path(), request.query(), request.headers(), Bytes.EMPTY)
            : request;
    this.keepAlive = keepAlive;
    if (format == ResponseFormat.HTTP_1_1 && request.requestsProgressReports()) {
      scheduleProgressReport();
    }
  }

  private void scheduleProgressReport() {
    progressTimer =
        loop.scheduleCoarsely(
            PROGRESS_INTERVAL,
            () -> {
              if (isOpen()) {
                connection.write(format.encodeInterim(HttpResponseStatus.PROCESSING), 0);
                scheduleProgressReport();
              }
            });
  }

  @Override
  public HttpRequest getRequest() {
    return request;
  }

  @Override
  public Bytes takeBody() {
    Bytes body = request.body();
    request = request.withBody(Bytes.EMPTY);
    if (!isComplete) {
      connection.releaseBody();
    }
    return body;
  }

  @Override
  public @Nullable InetAddress getPeerAddress() {
    return connection.getPeerAddress();
  }

  @Override
  public void respond(int status, Map<String, String> headers, byte[] body) {
    if (isOpen() && Responses.isLargeRead(request, body) && !connection.tryMakeRoomForResponse()) {
      Responses.sendError(this, Responses.TOO_MUCH_OUTPUT);
    } else if (isOpen()) {
      writeHead(status, headers, body.length, isHead ? Bytes.EMPTY.array() : body);
      complete();
    }
  }

  @Override
  public boolean tryReserveStreamSlot() {
    return isOpen() && connection.tryReserveStreamSlot();
  }

  @Override
  public void setDisconnectListener(Runnable listener) {
    disconnectListener = listener;
  }

  @Override
  public void startStream(int status, Map<String, String> headers) {
    if (isOpen()) {
      request = new HttpRequest(request.method(), request.path(), Map.of(), Map.of(), Bytes.EMPTY);
      connection.releaseBody();
      writeHead(status, headers, ResponseFormat.UNKNOWN_LENGTH, Bytes.EMPTY.array());
      if (isHead) {
        end();
      }
    }
  }

  @Override
  public void write(byte[] chunk) {
    if (connection.getBacklogBytes() > MAX_STREAM_BACKLOG_BYTES) {
      connection.abort();
    } else if (isOpen() && chunk.length > 0) {
      connection.write(format.encodeChunk(chunk), chunk.length);
    }
  }

  @Override
  public void end() {
    if (isOpen()) {
      if (!isHead || format == ResponseFormat.HTTP_2) {
        connection.write(format.encodeEnd(), 0);
      }
      complete();
    }
  }

  @Override
  public void runWhenWritable(Runnable task) {
    loop.execute(
        () -> {
          if (isOpen() && connection.isWritable()) {
            task.run();
          } else if (isOpen()) {
            tasksAwaitingWritable.add(task);
          }
        });
  }

  @Override
  public boolean isOpen() {
    return !isComplete && connection.isOpen();
  }

  void onDisconnect() {
    disconnectListener.run();
  }

  void onWritable() {
    tasksAwaitingWritable.forEach(this::runWhenWritable);
    tasksAwaitingWritable.clear();
  }

  void respondToPreflight() {
    respond(204, PREFLIGHT_HEADERS, new byte[0]);
  }

  /** Sends {@code error}, or breaks the connection if a stream has already started. */
  void fail(ApiError error) {
    if (status == 0) {
      Responses.sendError(this, error);
    } else if (!isComplete) {
      connection.abort();
    }
  }

  private void writeHead(int code, Map<String, String> headers, int contentLength, byte[] body) {
    if (status != 0) {
      // A handler that fails in the middle of a stream cannot send an error response any more.
      connection.abort();
      return;
    }
    progressTimer.cancel();
    keepAlive &= !connection.isDraining();
    ResponseFormat.Head head =
        new ResponseFormat.Head(code, headers, contentLength, keepAlive, connection.formatDate());
    Object message = format.encodeResponse(head, body);
    status = code;
    if (contentLength == ResponseFormat.UNKNOWN_LENGTH) {
      connection.write(message, 0);
    } else {
      connection.writeResponse(message, body.length);
    }
  }

  private void complete() {
    isComplete = true;
    connection.finishExchange(status, keepAlive);
  }
}
