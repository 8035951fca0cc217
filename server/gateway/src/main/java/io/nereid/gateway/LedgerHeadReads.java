package io.nereid.gateway;

import io.nereid.peer.api.LedgerOperations;
import io.nereid.peer.api.Operation;
import io.nereid.peer.api.Reply;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.codec.Bytes;
import java.util.ArrayList;
import java.util.List;

/**
 * Serves the ledger's head with one request at a time. Every wallet asks for it when its zone is
 * slow, which would otherwise overload the ledger too. A client gets the answer to a request that
 * started after its own, so nothing is cached. Owned by the clients' loop.
 */
final class LedgerHeadReads implements Reply<Bytes> {

  private final Front front;
  private final Backends backends;
  private final boolean acceptsStale;
  private List<Reply<Bytes>> served = List.of();
  private List<Reply<Bytes>> waiting = new ArrayList<>();
  private boolean hasLedgerFailed;

  /** If {@code acceptsStale}, a watchtower answers for a silent ledger. */
  LedgerHeadReads(Front front, Backends backends, boolean acceptsStale) {
    this.acceptsStale = acceptsStale;
    this.front = front;
    this.backends = backends;
  }

  void read(Reply<Bytes> reply) {
    waiting.add(reply);
    if (served.isEmpty()) {
      startNextRequest();
    }
  }

  @Override
  public void succeed(Bytes head) {
    served.forEach(reply -> reply.succeed(head));
    startNextRequest();
  }

  @Override
  public void fail(ApiError error) {
    if (hasLedgerFailed || !acceptsStale) {
      served.forEach(reply -> reply.fail(error));
      startNextRequest();
    } else {
      hasLedgerFailed = true;
      requestHead(backends.getLedgerFollowers());
    }
  }

  private void startNextRequest() {
    served = waiting;
    waiting = new ArrayList<>();
    hasLedgerFailed = false;
    if (!served.isEmpty()) {
      requestHead(backends.getLedgerHead());
    }
  }

  private void requestHead(Backend source) {
    front.call(source, LedgerOperations.READ_HEAD, new Operation.NoArguments(), this);
  }
}
