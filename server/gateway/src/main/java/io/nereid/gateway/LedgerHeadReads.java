package io.nereid.gateway;

import io.nereid.peer.gateway.TunnelTopics;
import io.nereid.protocol.api.ApiError;
import io.nereid.runtime.http.HttpExchange;
import io.nereid.runtime.http.HttpRequest;
import java.util.ArrayList;
import java.util.List;

/**
 * Serves the ledger's head with one request at a time. Every wallet asks for it when its zone is
 * slow, which would otherwise overload the ledger too. A client gets the answer to a request that
 * started after its own, so nothing is cached. Owned by the clients' loop.
 */
final class LedgerHeadReads implements ResponseListener {
  private static final HttpRequest REQUEST = HttpRequest.ofGet("/v1/ledger/head");

  private final Front front;
  private final Backends backends;
  private final boolean acceptsStale;
  private List<Relay> served = List.of();
  private List<Relay> waiting = new ArrayList<>();
  private boolean hasLedgerFailed;

  /** If {@code acceptsStale}, a watchtower answers for a silent ledger. */
  LedgerHeadReads(Front front, Backends backends, boolean acceptsStale) {
    this.acceptsStale = acceptsStale;
    this.front = front;
    this.backends = backends;
  }

  void serve(HttpExchange exchange) {
    waiting.add(new Relay(exchange));
    if (served.isEmpty()) {
      startNextRequest();
    }
  }

  @Override
  public void onPart(TunnelTopics.ResponsePart part) {
    served.forEach(relay -> relay.onPart(part));
    startNextRequest();
  }

  @Override
  public void onFailure(ApiError error) {
    if (hasLedgerFailed || !acceptsStale) {
      served.forEach(relay -> relay.onFailure(error));
      startNextRequest();
    } else {
      hasLedgerFailed = true;
      front.send(backends::getLedgerFollowers, REQUEST, this);
    }
  }

  private void startNextRequest() {
    served = waiting;
    waiting = new ArrayList<>();
    hasLedgerFailed = false;
    if (!served.isEmpty()) {
      front.send(backends::getLedgerHead, REQUEST, this);
    }
  }
}
