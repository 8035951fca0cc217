package io.nereid.gateway;

import io.nereid.peer.gateway.TunnelTopics;
import io.nereid.protocol.api.ApiError;
import io.nereid.runtime.http.HttpRequest;
import java.util.ArrayList;
import java.util.List;

/** Tests the route to the ledger, which exits and deposits need. Owned by the core loop. */
final class LedgerProbe implements ResponseListener {
  private static final HttpRequest REQUEST = HttpRequest.ofGet("/v1/status");

  private final Backend ledger;
  private final List<Runnable> callbacks = new ArrayList<>();
  private boolean isLedgerSilent;

  LedgerProbe(Backend ledger) {
    this.ledger = ledger;
  }

  /** Returns whether the last request got no answer. */
  boolean isLedgerSilent() {
    return isLedgerSilent;
  }

  /** Runs {@code callback} once a request has ended. Concurrent callers share one. */
  void probeLedger(Runnable callback) {
    callbacks.add(callback);
    if (callbacks.size() == 1) {
      ledger.send(REQUEST, this);
    }
  }

  @Override
  public void onPart(TunnelTopics.ResponsePart part) {
    completeProbe(false);
  }

  @Override
  public void onFailure(ApiError error) {
    completeProbe(true);
  }

  private void completeProbe(boolean hasFailed) {
    isLedgerSilent = hasFailed;
    List<Runnable> completed = List.copyOf(callbacks);
    callbacks.clear();
    completed.forEach(Runnable::run);
  }
}
