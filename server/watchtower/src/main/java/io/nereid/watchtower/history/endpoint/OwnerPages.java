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
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SignatureBatch;
import io.nereid.watchtower.history.cache.StateCache;
import io.nereid.watchtower.history.read.HistoryReader;
import io.nereid.watchtower.history.read.StoreContext;
import java.util.List;
import java.util.function.Function;

/**
 * Answers a gateway's {@link QueryTopics.OwnerPage}. A gateway is not trusted, so it gets no more
 * than the token's holder would from a stale read. One task checks the token, reads and encodes,
 * since each hand-off between threads costs as much as several records.
 */
final class OwnerPages {
  private OwnerPages() {}

  /**
   * Call on the event loop. The result blocks, and returns the encoded page, or no bytes if the
   * token is invalid or the page is not indexed.
   */
  static Function<HistoryReader, Bytes> prepareRead(
      StoreContext context, QueryTopics.OwnerPage request) {
    Hash networkId = context.store().getNetworkId();
    long nowMillis = context.environment().loop().currentTimeMillis();
    long head = request.headSequence();
    int limit = (int) Math.min(request.limit(), head - request.from() + 1);
    PageQuery query =
        new PageQuery(request.token().request().channel(), request.from(), limit, null);
    StateCache.Lookup cached =
        request.chain() == ChainName.STATES
            ? context.states().startLookup(query.channel(), query.from(), limit, head)
            : StateCache.Lookup.NONE;
    return history ->
        isValid(request.token(), networkId, nowMillis)
            ? readUnlessRevoked(history, request, query, cached)
            : Bytes.EMPTY;
  }

  private static Bytes readUnlessRevoked(
      HistoryReader history,
      QueryTopics.OwnerPage request,
      PageQuery query,
      StateCache.Lookup cached) {
    Bytes page = readUpToHead(history, request, query, cached);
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

  private static Bytes readUpToHead(
      HistoryReader history,
      QueryTopics.OwnerPage request,
      PageQuery query,
      StateCache.Lookup cached) {
    long head = request.headSequence();
    long lastSequence = query.from() + query.limit() - 1;
    if (request.chain() == ChainName.STATES) {
      StatePage page = history.readStates(query, cached.readStates());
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
