package io.nereid.runtime.http;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.codec.Json;
import java.util.Map;
import java.util.TreeMap;

/** JSON responses. */
public final class Responses {
  private static final Map<String, String> JSON_HEADERS =
      Map.of("content-type", "application/json");

  private Responses() {}

  public static void sendJson(HttpExchange exchange, Object value) {
    exchange.respond(200, JSON_HEADERS, Json.encode(value));
  }

  public static void sendError(HttpExchange exchange, ApiError error) {
    Map<String, String> headers = new TreeMap<>(JSON_HEADERS);
    if (error.retryAfterMillis() > 0) {
      headers.put("retry-after", Integer.toString(Math.ceilDiv(error.retryAfterMillis(), 1000)));
    }
    exchange.respond(error.code().getHttpStatus(), headers, Json.encode(error));
  }
}
