package io.nereid.peer.api;

import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.http.HttpRequest;
import org.jspecify.annotations.Nullable;

/** Up to {@code limit} elements of a chain from sequence {@code from}, optionally by reference. */
public record PageQuery(Address channel, long from, int limit, @Nullable String reference) {
  public static final int DEFAULT_LIMIT = 100;
  public static final int MAX_LIMIT = 1_000;

  public static PageQuery ofSingle(Address channel, long sequence) {
    return new PageQuery(channel, sequence, 1, null);
  }

  public static PageQuery parse(Address channel, HttpRequest request) {
    String reference = request.query().get("reference");
    if (reference != null) {
      Transfer.requireValidReference(reference);
    }
    return new PageQuery(
        channel,
        parsePositive(request, "from", 1, Long.MAX_VALUE / 2),
        (int) parsePositive(request, "limit", DEFAULT_LIMIT, MAX_LIMIT),
        reference);
  }

  /** Returns the query parameter {@code name}, which must be from 1 to {@code max}. */
  public static long parsePositive(HttpRequest request, String name, long defaultValue, long max) {
    String text = request.query().get(name);
    return text == null ? defaultValue : Ranges.parse(name, text, 1, max);
  }
}
