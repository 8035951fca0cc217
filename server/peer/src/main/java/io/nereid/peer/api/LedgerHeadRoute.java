package io.nereid.peer.api;

import io.nereid.peer.ledger.LedgerClient;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.ledger.LedgerHead;

/** {@code GET /v1/ledger/head} on a node that follows the ledger. */
public final class LedgerHeadRoute {
  private static final int RETRY_AFTER_MILLIS = 500;

  private LedgerHeadRoute() {}

  public static void add(Service service, LedgerClient ledger) {
    add(service, ledger, Relay.DIRECT);
  }

  /** {@code relay} leads to the loop that owns {@code ledger}. */
  public static void add(Service service, LedgerClient ledger, Relay relay) {
    service.add(
        LedgerOperations.READ_HEAD,
        (_, reply) -> relay.call(reply, result -> result.succeed(requireHead(ledger))));
  }

  private static LedgerHead requireHead(LedgerClient ledger) {
    LedgerHead head = ledger.getHead();
    if (head == null) {
      throw new ApiException(
          ApiError.ofRetryable(
              ErrorCode.UNAVAILABLE, "this node has seen no ledger block yet", RETRY_AFTER_MILLIS));
    }
    return head;
  }
}
