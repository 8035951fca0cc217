package io.nereid.runtime.http;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.codec.Json;
import java.util.Map;
import java.util.TreeMap;

/** JSON responses. */
public final class Responses {
  /** Replaces a response for which {@link #isLargeRead} is true while unsent ones fill a queue. */
  public static final ApiError TOO_MUCH_OUTPUT =
      ApiError.ofRetryable(ErrorCode.OVERLOADED, "too many responses are waiting to be sent", 500);

  /** A response of this size is never refused for lack of room. */
  public static final int MAX_SMALL_BODY_BYTES = 16 << 10;

  private static final Map<String, String> JSON_HEADERS =
      Map.of("content-type", "application/json");

  private Responses() {}

  /** Returns whether a response may be refused for its size. A write's outcome never is. */
  public static boolean isLargeRead(HttpRequest request, byte[] responseBody) {
    return responseBody.length > MAX_SMALL_BODY_BYTES && request.method().equals("GET");
  }

  public static void sendJson(HttpExchange exchange, Object value) {
    exchange.respond(200, JSON_HEADERS, Json.encode(value));
  }

  public static void sendError(HttpExchange exchange, ApiError error) {
    Map<String, String> headers = new TreeMap<>(JSON_HEADERS);
    if (error.retryAfterMillis() > 0 || error.code() == ErrorCode.OVERLOADED) {
      int seconds = Math.max(1, Math.ceilDiv(error.retryAfterMillis(), 1000));
      headers.put("retry-after", Integer.toString(seconds));
    }
    exchange.respond(error.code().getHttpStatus(), headers, Json.encode(error));
  }
}
