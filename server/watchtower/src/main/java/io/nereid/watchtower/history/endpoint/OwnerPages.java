package io.nereid.watchtower.history.endpoint;

import io.nereid.peer.api.ChainName;
import io.nereid.peer.api.PageQuery;
import io.nereid.peer.watchtower.QueryTopics;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.CreditPage;
import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SignatureBatch;
import io.nereid.watchtower.history.read.HistoryReader;
import java.util.List;

/**
 * Answers a gateway's {@link QueryTopics.OwnerPage}. A gateway is not trusted, so it gets no more
 * than the token's holder would from a stale read. One task checks the token, reads and encodes,
 * since each hand-off between threads costs as much as several records. Calls block.
 */
final class OwnerPages {
  private OwnerPages() {}

  /** Returns the encoded page, or no bytes if the token is invalid or the page is not indexed. */
  static Bytes readPage(
      HistoryReader history, QueryTopics.OwnerPage request, Hash networkId, long nowMillis) {
    if (!isValid(request.token(), networkId, nowMillis)) {
      return Bytes.EMPTY;
    }
    Bytes page = readUpToHead(history, request);
    // The check follows the read, so the page has nothing that is newer than a revocation.
    Revocation.Terms terms = request.token().toRevocationTerms();
    return terms != null && history.isRevoked(terms) ? Bytes.EMPTY : page;
  }

  private static boolean isValid(ReadAuthorization token, Hash networkId, long nowMillis) {
    try {
      token.requireScope(networkId, token.request().channel(), nowMillis);
    } catch (ApiException e) {
      return false;
    }
    return SignatureBatch.verifyGroups(List.of(token), ReadAuthorization::addTo)[0];
  }

  private static Bytes readUpToHead(HistoryReader history, QueryTopics.OwnerPage request) {
    Address channel = request.token().request().channel();
    long head = request.headSequence();
    int limit = (int) Math.min(request.limit(), head - request.from() + 1);
    PageQuery query = new PageQuery(channel, request.from(), limit, null);
    long lastSequence = request.from() + limit - 1;
    if (request.chain() == ChainName.STATES) {
      StatePage page = history.readStates(query);
      return page.headSequence() < lastSequence
          ? Bytes.EMPTY
          : new Bytes(QueryTopics.STATE_PAGE.encode(new StatePage(page.states(), head)));
    }
    CreditPage page = history.readCredits(query);
    return page.headSequence() < lastSequence
        ? Bytes.EMPTY
        : new Bytes(QueryTopics.CREDIT_PAGE.encode(new CreditPage(page.credits(), head)));
  }
}
