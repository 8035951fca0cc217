package io.nereid.runtime.netty;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.runtime.http.HttpRequest;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.ByteArrayOutputStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Assembles the requests of one connection from the decoder's parts, within the size limits. */
final class HttpRequestReader {
  private final NettyHttpServer server;
  private io.netty.handler.codec.http.@Nullable HttpRequest head;
  private ByteArrayOutputStream body = new ByteArrayOutputStream(0);

  HttpRequestReader(NettyHttpServer server) {
    this.server = server;
  }

  /** A request whose body bytes are still reserved in the server. */
  record Result(HttpRequest request, boolean keepAlive) {}

  /** Returns the request that {@code part} completes, if any, or throws an {@link ApiException}. */
  @Nullable Result read(HttpObject part) {
    if (part.decoderResult().isFailure()) {
      Throwable cause = part.decoderResult().cause();
      throw new ApiException(
          cause instanceof TooLongFrameException
              ? ErrorCode.REQUEST_TOO_LARGE
              : ErrorCode.MALFORMED,
          "invalid HTTP request: " + cause.getMessage());
    }
    if (part instanceof io.netty.handler.codec.http.HttpRequest newHead) {
      head = newHead;
      checkBodySize(HttpUtil.getContentLength(newHead, 0L));
    }
    if (part instanceof HttpContent content && content.content().isReadable()) {
      int size = content.content().readableBytes();
      checkBodySize((long) body.size() + size);
      if (!server.reserveBodyBytes(size, body.size() + size)) {
        throw new ApiException(
            ApiError.ofRetryable(ErrorCode.OVERLOADED, "too many uploads are in progress", 1000));
      }
      body.writeBytes(ByteBufUtil.getBytes(content.content()));
    }
    return part instanceof LastHttpContent ? finish(Objects.requireNonNull(head)) : null;
  }

  /** Drops the request in progress. */
  void discard() {
    server.releaseBodyBytes(body.size());
    body = new ByteArrayOutputStream(0);
  }

  private Result finish(io.netty.handler.codec.http.HttpRequest start) {
    QueryStringDecoder target =
        QueryStringDecoder.builder().semicolonIsNormalChar(true).build(start.uri());
    Map<String, String> query = new LinkedHashMap<>();
    String path;
    try {
      path = target.path();
      target.parameters().forEach((name, values) -> query.put(name, getOnlyValue(name, values)));
    } catch (IllegalArgumentException e) {
      throw new ApiException(ErrorCode.MALFORMED, "invalid request target: " + e.getMessage());
    }
    Bytes content = body.size() == 0 ? Bytes.EMPTY : new Bytes(body.toByteArray());
    body = new ByteArrayOutputStream(0);
    return new Result(
        new HttpRequest(start.method().name(), path, query, toMap(start.headers()), content),
        start.protocolVersion().equals(HttpVersion.HTTP_1_1) && HttpUtil.isKeepAlive(start));
  }

  /** Returns {@code headers} with lower-case names and repeated values joined by commas. */
  static Map<String, String> toMap(HttpHeaders headers) {
    Map<String, String> map = new LinkedHashMap<>();
    for (Map.Entry<String, String> header : headers) {
      map.merge(
          header.getKey().toLowerCase(Locale.ROOT),
          header.getValue(),
          (first, second) -> first + ", " + second);
    }
    return map;
  }

  private static String getOnlyValue(String name, List<String> values) {
    if (values.size() > 1) {
      throw new MalformedException("query parameter '" + name + "' is repeated");
    }
    return values.getFirst();
  }

  private static void checkBodySize(long size) {
    if (size > HttpLimits.MAX_BODY_BYTES) {
      throw new ApiException(
          ErrorCode.REQUEST_TOO_LARGE,
          "the body has at least "
              + size
              + " bytes, above the limit of "
              + HttpLimits.MAX_BODY_BYTES);
    }
  }
}
