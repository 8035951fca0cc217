package io.nereid.peer.api;

import io.nereid.protocol.api.ReadAuthorization;
import io.nereid.protocol.api.SignedSearch;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.http.HttpRequest;
import java.util.List;

/** The arguments of {@link ZoneOperations#SEARCH_STATES}. */
public record SearchRead(ReadAuthorization token, SignedSearch.Query query) {
  public SearchRead {
    Ranges.require("from", query.from(), 1, StatePage.MAX_SEQUENCE);
    Ranges.require("limit", query.limit(), 1, PageQuery.MAX_LIMIT);
    boolean isPayment = query.refundsOf() == null;
    if ((query.reference() != null) != isPayment || (query.recipient() != null) != isPayment) {
      throw new MalformedException(
          "reference is %s, recipient is %s and refunds_of is %s, expected the first two or the last"
              .formatted(query.reference(), query.recipient(), query.refundsOf()));
    }
    if (query.reference() != null) {
      Transfer.requireValidReference(query.reference());
    }
  }

  static SearchRead parse(HttpRequest request, List<String> path) {
    PageQuery page = PageQuery.parseStates(Address.parse(path.getFirst()), request);
    String nonce = request.query().get("nonce");
    if (nonce == null) {
      throw new MalformedException("the query parameter nonce is missing");
    }
    return new SearchRead(
        ChannelRead.parse(request, path).token(),
        new SignedSearch.Query(
            page.channel(),
            page.from(),
            page.limit(),
            page.reference(),
            page.recipient(),
            page.sourceId(),
            Hash.parse(nonce)));
  }

  public ChannelRead toChannelRead() {
    return new ChannelRead(query.channel(), token);
  }

  public PageQuery toPageQuery() {
    return new PageQuery(
        query.channel(),
        query.from(),
        query.limit(),
        query.reference(),
        query.recipient(),
        query.refundsOf());
  }
}
