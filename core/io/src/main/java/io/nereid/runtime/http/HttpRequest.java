package io.nereid.runtime.http;

import io.nereid.protocol.codec.Bytes;
import java.util.Map;
import java.util.TreeMap;

/** A complete request. {@code path} and {@code query} are decoded; header names are lower case. */
public record HttpRequest(
    String method,
    String path,
    Map<String, String> query,
    Map<String, String> headers,
    Bytes body) {
  /** A pseudo-header whose value a client sends unchanged, in place of the path and the query. */
  public static final String ENCODED_TARGET = ":path";

  private static final String PREFER = "prefer";
  private static final String PROGRESS = "progress";

  /** Returns a GET request without a query or headers. */
  public static HttpRequest ofGet(String path) {
    return new HttpRequest("GET", path, Map.of(), Map.of(), Bytes.EMPTY);
  }

  /** Asks a node for {@code 102 Processing} while it waits. Not every proxy passes that on. */
  public HttpRequest withProgressReports() {
    Map<String, String> extended = new TreeMap<>(headers);
    extended.put(PREFER, PROGRESS);
    return new HttpRequest(method, path, query, extended, body);
  }

  public boolean requestsProgressReports() {
    return PROGRESS.equals(headers.get(PREFER));
  }

  public HttpRequest withBody(Bytes replacement) {
    return new HttpRequest(method, path, query, headers, replacement);
  }
}
