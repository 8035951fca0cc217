package io.nereid.runtime.http;

import io.nereid.protocol.codec.Bytes;
import java.util.Map;

/** A complete request. {@code path} and {@code query} are decoded; header names are lower case. */
public record HttpRequest(
    String method,
    String path,
    Map<String, String> query,
    Map<String, String> headers,
    Bytes body) {
  /** A pseudo-header whose value a client sends unchanged, in place of the path and the query. */
  public static final String ENCODED_TARGET = ":path";

  /** Returns a GET request without a query or headers. */
  public static HttpRequest ofGet(String path) {
    return new HttpRequest("GET", path, Map.of(), Map.of(), Bytes.EMPTY);
  }

  public HttpRequest withBody(Bytes replacement) {
    return new HttpRequest(method, path, query, headers, replacement);
  }
}
