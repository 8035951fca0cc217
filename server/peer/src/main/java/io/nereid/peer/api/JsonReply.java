package io.nereid.peer.api;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.codec.Json;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.Responses;
import java.lang.classfile.Label;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Sends a value or an error as JSON, with its labels as headers. */
public record JsonReply<T>(HttpExchange exchange, Map<String, String> headers) implements Reply<T> {
  public JsonReply(HttpExchange exchange) {
    this(exchange, new TreeMap<>(Map.of("content-type", "application/json")));
  }

  @Override
  public void addLabel(Label label) {
    label.addTo(headers);
  }

  @Override
  public void succeed(T value) {
    exchange.respond(200, headers, Json.encode(Objects.requireNonNull(value)));
  }

  @Override
  public void fail(ApiError error) {
    Responses.sendError(exchange, error);
  }
}
