package io.nereid.peer.api;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.runtime.http.HttpRequest;
import java.util.List;

/**
 * A read of states. With a recipient, the index also matches each reference whose canonical form is
 * the query's. Only a client that asks gets those, since earlier ones reject them.
 */
record PaymentSearch(PageQuery query, boolean isExact) {
  static PaymentSearch parse(PageQuery query, HttpRequest request) {
    String match = request.query().getOrDefault("match", "exact");
    if (!match.equals("exact") && !(match.equals("canonical") && query.recipient() != null)) {
      throw new MalformedException(
          "match is '" + match + "', expected exact, or canonical with a recipient");
    }
    return new PaymentSearch(query, match.equals("exact"));
  }

  void readStates(ChannelHistory source, Reply<StatePage> reply) {
    if (query.recipient() == null || !isExact) {
      source.readStates(query, reply);
      return;
    }
    // A shorter page than this one holds every match, also after the filter.
    int limit = Math.max(query.limit(), PageQuery.MIN_PARTIAL_PAGE_SIZE);
    source.readStates(
        new PageQuery(
            query.channel(), query.from(), limit, query.reference(), query.recipient(), null),
        reply.continueWith(page -> replyWithExactMatches(page, reply)));
  }

  private void replyWithExactMatches(StatePage page, Reply<StatePage> reply) {
    List<StateRecord> matches =
        page.states().stream()
            .filter(record -> record.terms().reference().equals(query.reference()))
            .limit(query.limit())
            .toList();
    boolean mayHaveMore = page.states().size() >= PageQuery.MIN_PARTIAL_PAGE_SIZE;
    if (mayHaveMore && matches.size() < Math.min(query.limit(), PageQuery.MIN_PARTIAL_PAGE_SIZE)) {
      reply.fail(
          ApiError.of(
              ErrorCode.MALFORMED,
              "match is exact, but too many payments have other spellings of reference; use match=canonical"));
    } else {
      reply.succeed(new StatePage(matches, page.headSequence()));
    }
  }
}
