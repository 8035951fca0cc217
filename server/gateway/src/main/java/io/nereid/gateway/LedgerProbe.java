package io.nereid.gateway;

import io.nereid.peer.api.LedgerOperations;
import io.nereid.peer.api.Reply;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.codec.Bytes;
import java.util.ArrayList;
import java.util.List;

/** Tests the route to the ledger, which exits and deposits need. Owned by the core loop. */
final class LedgerProbe implements Reply<Bytes> {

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
      ledger.call(LedgerOperations.READ_STATUS, Bytes.EMPTY, this);
    }
  }

  @Override
  public void succeed(Bytes status) {
    completeProbe(false);
  }

  @Override
  public void fail(ApiError error) {
    completeProbe(ledger.isTimeout(error));
  }

  private void completeProbe(boolean hasFailed) {
    isLedgerSilent = hasFailed;
    List<Runnable> completed = List.copyOf(callbacks);
    callbacks.clear();
    completed.forEach(Runnable::run);
  }
}
