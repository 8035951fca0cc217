package io.nereid.runtime.netty;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.runtime.http.HttpRequest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Assembles the requests of one connection from the decoder's parts, within the size limits. */
final class HttpRequestReader {
  /** A shorter part is extended by the next, so that tiny parts do not multiply the memory. */
  private static final int MIN_PART_BYTES = 4 << 10;

  private static final Set<HttpMethod> METHODS_WITHOUT_BODY =
      Set.of(HttpMethod.GET, HttpMethod.HEAD, HttpMethod.OPTIONS);

  private static final Pattern ABSOLUTE_PREFIX = Pattern.compile("(?i)^https?://[^/?#]*/?");

  private final NettyHttpServer server;
  private io.netty.handler.codec.http.@Nullable HttpRequest head;

  /** One growing array would hold up to four times its bytes in the heap while an upload stalls. */
  private final List<byte[]> bodyParts = new ArrayList<>(0);

  private int bodySize;
  private int skippedSize;

  HttpRequestReader(NettyHttpServer server) {
    this.server = server;
  }

  /** A request whose body bytes are still reserved in the server. */
  record Result(HttpRequest request, boolean isHttp10, boolean keepAlive) {}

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
      readContent(content.content());
    }
    return part instanceof LastHttpContent ? finish(Objects.requireNonNull(head)) : null;
  }

  /** No route uses the body of a read, which a stream would hold for minutes. */
  private void readContent(ByteBuf content) {
    int size = content.readableBytes();
    checkBodySize((long) bodySize + skippedSize + size);
    if (METHODS_WITHOUT_BODY.contains(Objects.requireNonNull(head).method())) {
      skippedSize += size;
    } else if (server.reserveBodyBytes(size, bodySize + size)) {
      appendPart(ByteBufUtil.getBytes(content));
    } else {
      throw new ApiException(
          ApiError.ofRetryable(ErrorCode.OVERLOADED, "too many uploads are in progress", 1000));
    }
  }

  /** Returns the bytes that the request in progress has reserved. */
  int getBodySize() {
    return bodySize;
  }

  /** Drops the request in progress. */
  void discard() {
    server.releaseBodyBytes(bodySize);
    clearBody();
  }

  private void appendPart(byte[] part) {
    bodySize += part.length;
    if (bodyParts.isEmpty() || bodyParts.getLast().length >= MIN_PART_BYTES) {
      bodyParts.add(part);
    } else {
      bodyParts.add(joinParts(List.of(bodyParts.removeLast(), part)));
    }
  }

  private void clearBody() {
    bodyParts.clear();
    bodySize = 0;
    skippedSize = 0;
    head = null;
  }

  private static byte[] joinParts(List<byte[]> parts) {
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    ByteBuffer joined = ByteBuffer.allocate(parts.stream().mapToInt(part -> part.length).sum());
    parts.forEach(joined::put);
    return joined.array();
  }

  private Result finish(io.netty.handler.codec.http.HttpRequest start) {
    QueryStringDecoder target =
        QueryStringDecoder.builder().semicolonIsNormalChar(true).build(toOriginForm(start.uri()));
    Map<String, String> query = new LinkedHashMap<>();
    String path;
    try {
      path = target.path();
      target.parameters().forEach((name, values) -> query.put(name, getOnlyValue(name, values)));
    } catch (IllegalArgumentException e) {
      throw new ApiException(ErrorCode.MALFORMED, "invalid request target: " + e.getMessage());
    }
    if (query.size() > HttpLimits.MAX_FIELDS) {
      throw new ApiException(
          ErrorCode.REQUEST_TOO_LARGE, "more than " + HttpLimits.MAX_FIELDS + " query parameters");
    }
    Bytes content = bodySize == 0 ? Bytes.EMPTY : new Bytes(joinParts(bodyParts));
    boolean isHttp10 = !start.protocolVersion().equals(HttpVersion.HTTP_1_1);
    clearBody();
    return new Result(
        new HttpRequest(start.method().name(), path, query, toMap(start.headers()), content),
        isHttp10,
        !isHttp10 && HttpUtil.isKeepAlive(start));
  }

  /** Drops the scheme and the authority, which a client sends if it takes this for a proxy. */
  private static String toOriginForm(String target) {
    return target.startsWith("/") ? target : ABSOLUTE_PREFIX.matcher(target).replaceFirst("/");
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

  /** Returns {@code headers} with lower-case names and repeated values joined by commas. */
  private static Map<String, String> toMap(HttpHeaders headers) {
    Map<String, String> map = new LinkedHashMap<>();
    for (Map.Entry<String, String> header : headers) {
      map.merge(
          header.getKey().toLowerCase(Locale.ROOT),
          header.getValue(),
          (first, second) -> first + ", " + second);
    }
    return map;
  }
}
