package io.nereid.peer.api;

import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.http.HttpRequest;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Up to {@code limit} elements of a chain from sequence {@code from}, which match every filter.
 *
 * @param recipient only with {@code reference}, on a state chain
 * @param sourceId on a state chain, the payment that is refunded; on a credit chain, the deposit
 */
public record PageQuery(
    Address channel,
    long from,
    int limit,
    @Nullable String reference,
    @Nullable Address recipient,
    @Nullable Hash sourceId) {
  public static final int DEFAULT_LIMIT = 100;
  public static final int MAX_LIMIT = 1_000;

  /** A page ends early if its blocks are large, but never before this many elements. */
  public static final int MIN_PARTIAL_PAGE_SIZE = 16;

  public PageQuery(Address channel, long from, int limit, @Nullable String reference) {
    this(channel, from, limit, reference, null, null);
  }

  public static PageQuery ofSingle(Address channel, long sequence) {
    return new PageQuery(channel, sequence, 1, null);
  }

  static PageQuery parseStates(Address channel, HttpRequest request) {
    PageQuery query = parseWithSource(channel, request, "refunds_of");
    String recipient = request.query().get("recipient");
    if (recipient == null) {
      return query;
    }
    if (query.reference == null || query.reference.isEmpty()) {
      throw new MalformedException(
          "recipient is " + recipient + ", which needs a non-empty reference");
    }
    return new PageQuery(
        channel, query.from, query.limit, query.reference, Address.parse(recipient), null);
  }

  static PageQuery parseCredits(Address channel, HttpRequest request) {
    return parseWithSource(channel, request, "deposit");
  }

  private static PageQuery parseWithSource(
      Address channel, HttpRequest request, String parameterName) {
    PageQuery query = parse(channel, request);
    String sourceId = request.query().get(parameterName);
    if (sourceId == null) {
      return query;
    }
    if (query.reference != null) {
      throw new MalformedException(
          parameterName
              + " is "
              + sourceId
              + ", which excludes reference '"
              + query.reference
              + "'");
    }
    return new PageQuery(channel, query.from, query.limit, null, null, Hash.parse(sourceId));
  }

  public static PageQuery parse(Address channel, HttpRequest request) {
    String reference = request.query().get("reference");
    if (reference != null) {
      Transfer.requireValidReference(reference);
    }
    return new PageQuery(
        channel,
        parsePositive(request, "from", 1, StatePage.MAX_SEQUENCE),
        (int) parsePositive(request, "limit", DEFAULT_LIMIT, MAX_LIMIT),
        reference);
  }

  /** Returns whether this asks for single records, as a wallet does before it can pay. */
  public boolean isLookup() {
    return limit == 1 || reference != null || sourceId != null;
  }

  /** Returns false if {@code sequences} visibly omit an element of a chain with that head. */
  public boolean isComplete(List<Long> sequences, long headSequence) {
    if (reference != null || sourceId != null) {
      return true;
    }
    return sequences.size()
            >= Math.min(headSequence - from + 1, Math.min(limit, MIN_PARTIAL_PAGE_SIZE))
        && IntStream.range(0, sequences.size())
            .allMatch(index -> sequences.get(index) == from + index);
  }

  /** Returns the query parameter {@code name}, which must be from 1 to {@code max}. */
  public static long parsePositive(HttpRequest request, String name, long defaultValue, long max) {
    String text = request.query().get(name);
    return text == null ? defaultValue : Ranges.parse(name, text, 1, max);
  }
}
