package io.nereid.runtime.netty;

import io.nereid.protocol.codec.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.function.BiConsumer;

/** Frames the responses of one connection. Any origin may read them: the API uses no cookies. */
abstract sealed class ResponseFormat {
  /** The {@code contentLength} of a stream. */
  static final int UNKNOWN_LENGTH = -1;

  static final ResponseFormat HTTP_1_0 = new Http1(false);
  static final ResponseFormat HTTP_1_1 = new Http1(true);
  static final ResponseFormat HTTP_2 = new Http2();

  private static final int STATUS_NO_CONTENT = 204;

  /** The status and the headers of a response. */
  record Head(
      int status, Map<String, String> headers, int contentLength, boolean keepAlive, String date) {
    private void forEachHeader(BiConsumer<String, String> action) {
      if (contentLength != UNKNOWN_LENGTH && status != STATUS_NO_CONTENT) {
        action.accept("content-length", Integer.toString(contentLength));
      }
      if (!headers.containsKey("cache-control")) {
        action.accept("cache-control", "no-store");
      }
      headers.forEach(action);
      action.accept("access-control-allow-origin", "*");
      action.accept("access-control-expose-headers", "*");
      action.accept("date", date);
      action.accept("x-content-type-options", "nosniff");
    }
  }

  /** Returns the message that starts a stream, or that is a whole response with {@code body}. */
  abstract Object encodeResponse(Head head, byte[] body);

  abstract Object encodeInterim(HttpResponseStatus status);

  abstract Object encodeChunk(byte[] chunk);

  abstract Object encodeEnd();

  /** Writes each message as one buffer, which costs a fraction of Netty's header objects. */
  private static final class Http1 extends ResponseFormat {
    /** A larger message goes to a pooled buffer, since it may wait long for a slow client. */
    private static final int MAX_HEAP_BYTES = 16 << 10;

    /** Without chunks, the connection's close ends a stream. */
    private final boolean isChunked;

    Http1(boolean isChunked) {
      this.isChunked = isChunked;
    }

    @Override
    ByteBuf encodeResponse(Head head, byte[] body) {
      StringBuilder text = new StringBuilder(384).append("HTTP/1.1 ").append(head.status);
      text.append(' ')
          .append(HttpResponseStatus.valueOf(head.status).reasonPhrase())
          .append("\r\n");
      head.headers.forEach(Http1::requireSingleLine);
      head.forEachHeader(
          (name, value) -> text.append(name).append(": ").append(value).append("\r\n"));
      if (head.contentLength == UNKNOWN_LENGTH && isChunked) {
        text.append("transfer-encoding: chunked\r\n");
      }
      text.append(head.keepAlive ? "\r\n" : "connection: close\r\n\r\n");
      return join(text.toString(), body, "");
    }

    @Override
    ByteBuf encodeInterim(HttpResponseStatus status) {
      return join("HTTP/1.1 " + status + "\r\n\r\n", Bytes.EMPTY.array(), "");
    }

    @Override
    ByteBuf encodeChunk(byte[] chunk) {
      return isChunked
          ? join(Integer.toHexString(chunk.length) + "\r\n", chunk, "\r\n")
          : Unpooled.wrappedBuffer(chunk);
    }

    @Override
    ByteBuf encodeEnd() {
      return encodeChunk(Bytes.EMPTY.array());
    }

    private static void requireSingleLine(String name, String value) {
      if (value.indexOf('\r') >= 0 || value.indexOf('\n') >= 0) {
        throw new IllegalArgumentException("the value of the header " + name + " has a line break");
      }
    }

    private static ByteBuf join(String prefix, byte[] body, String suffix) {
      byte[] start = prefix.getBytes(StandardCharsets.ISO_8859_1);
      byte[] end = suffix.getBytes(StandardCharsets.ISO_8859_1);
      if (body.length > MAX_HEAP_BYTES) {
        return ByteBufAllocator.DEFAULT
            .directBuffer(start.length + body.length + end.length)
            .writeBytes(start)
            .writeBytes(body)
            .writeBytes(end);
      }
      byte[] joined = Arrays.copyOf(start, start.length + body.length + end.length);
      System.arraycopy(body, 0, joined, start.length, body.length);
      System.arraycopy(end, 0, joined, start.length + body.length, end.length);
      return Unpooled.wrappedBuffer(joined);
    }
  }

  /** Netty's codec of a stream converts these messages to frames. */
  private static final class Http2 extends ResponseFormat {
    @Override
    HttpResponse encodeResponse(Head head, byte[] body) {
      HttpResponseStatus status = HttpResponseStatus.valueOf(head.status);
      HttpResponse response =
          head.contentLength == UNKNOWN_LENGTH
              ? new DefaultHttpResponse(HttpVersion.HTTP_1_1, status)
              : new DefaultFullHttpResponse(
                  HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
      head.forEachHeader(response.headers()::set);
      return response;
    }

    @Override
    HttpResponse encodeInterim(HttpResponseStatus status) {
      return new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status);
    }

    @Override
    HttpContent encodeChunk(byte[] chunk) {
      return new DefaultHttpContent(Unpooled.wrappedBuffer(chunk));
    }

    @Override
    HttpContent encodeEnd() {
      return LastHttpContent.EMPTY_LAST_CONTENT;
    }
  }
}
