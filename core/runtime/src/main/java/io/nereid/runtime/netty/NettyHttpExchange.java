package io.nereid.runtime.netty;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.http.Responses;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes the response to one request. Any origin may read it, since the API uses no cookies. */
final class NettyHttpExchange implements HttpExchange {
  private static final int MAX_STREAM_BACKLOG_BYTES = 16 << 20;
  private static final Map<String, String> PREFLIGHT_HEADERS =
      Map.of(
          "access-control-allow-methods", "GET, HEAD, POST",
          "access-control-allow-headers", "*, authorization",
          "access-control-max-age", "7200");

  private final HttpServerConnection connection;
  private final NettyEventLoop loop;
  private HttpRequest request;
  private final boolean isHead;
  private final boolean keepAlive;
  private final List<Runnable> tasksAwaitingWritable = new ArrayList<>(0);
  private Runnable disconnectListener = () -> {};
  private int status;
  private boolean isComplete;

  NettyHttpExchange(
      HttpServerConnection connection,
      NettyEventLoop loop,
      HttpRequest request,
      boolean keepAlive) {
    this.connection = connection;
    this.loop = loop;
    this.isHead = request.method().equals("HEAD");
    this.request =
        isHead
            ? new HttpRequest(
                "GET", request.path(), request.query(), request.headers(), Bytes.EMPTY)
            : request;
    this.keepAlive = keepAlive;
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
      HttpResponse response =
          new DefaultFullHttpResponse(
              HttpVersion.HTTP_1_1,
              HttpResponseStatus.valueOf(status),
              isHead ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(body));
      HttpUtil.setContentLength(response, body.length);
      writeHead(response, headers);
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
      HttpResponse response =
          new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status));
      HttpUtil.setTransferEncodingChunked(response, true);
      writeHead(response, headers);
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
      connection.write(new DefaultHttpContent(Unpooled.wrappedBuffer(chunk)));
    }
  }

  @Override
  public void end() {
    if (isOpen()) {
      connection.write(LastHttpContent.EMPTY_LAST_CONTENT);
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

  private void writeHead(HttpResponse response, Map<String, String> headers) {
    if (status != 0) {
      // A handler that fails in the middle of a stream cannot send an error response any more.
      ReferenceCountUtil.release(response);
      connection.abort();
      return;
    }
    response.headers().set(HttpHeaderNames.CACHE_CONTROL, "no-store");
    headers.forEach(response.headers()::set);
    response
        .headers()
        .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*")
        .set(HttpHeaderNames.ACCESS_CONTROL_EXPOSE_HEADERS, "*")
        .set(HttpHeaderNames.DATE, connection.formatDate())
        .set("x-content-type-options", "nosniff");
    HttpUtil.setKeepAlive(response, keepAlive);
    status = response.status().code();
    connection.write(response);
  }

  private void complete() {
    isComplete = true;
    connection.finishExchange(status, keepAlive);
  }
}
