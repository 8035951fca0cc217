package io.nereid.gateway;

import io.nereid.peer.gateway.TunnelTopics;
import io.nereid.protocol.api.ApiError;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.Responses;

/** Passes a response on unchanged. */
final class Relay implements ResponseListener {
  private final HttpExchange exchange;
  private boolean isStreaming;

  Relay(HttpExchange exchange) {
    this.exchange = exchange;
  }

  @Override
  public void onPart(TunnelTopics.ResponsePart part) {
    if (!isStreaming && part.isLast()) {
      exchange.respond(
          part.status(), TunnelTopics.Field.toMap(part.headers()), part.body().array());
      return;
    }
    if (!isStreaming) {
      isStreaming = true;
      exchange.startStream(part.status(), TunnelTopics.Field.toMap(part.headers()));
    }
    exchange.write(part.body().array());
    if (part.isLast()) {
      exchange.end();
    }
  }

  /** A client resubmits the transfers that a batch's response left out. */
  @Override
  public void onFailure(ApiError error) {
    if (isStreaming) {
      exchange.end();
    } else {
      Responses.sendError(exchange, error);
    }
  }
}
