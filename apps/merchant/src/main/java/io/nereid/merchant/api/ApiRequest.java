package io.nereid.merchant.api;

import io.nereid.merchant.store.ApiKey;
import io.nereid.protocol.api.RefundReference;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.http.HttpRequest;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** An authorized request. {@code pathParameters} are the segments that matched {@code {name}}. */
record ApiRequest(HttpRequest http, List<String> pathParameters, ApiKey key) {
  private static final Pattern IDEMPOTENCY_KEY =
      Pattern.compile("[\\w-][\\w.-]{0," + (RefundReference.MAX_KEY_BYTES - 1) + "}");
  private static final int DEFAULT_PAGE_SIZE = 100;
  private static final int MAX_PAGE_SIZE = 1_000;
  private static final long DEFAULT_WAIT_MILLIS = 5_000;
  private static final long MAX_WAIT_MILLIS = 30_000;
  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(5);

  <T> T decodeBody(Class<T> type) {
    return Json.decodeStrictly(http.body().array(), type);
  }

  String getIdempotencyKey() {
    String value = http.headers().getOrDefault("idempotency-key", "");
    if (!IDEMPOTENCY_KEY.matcher(value).matches()) {
      throw new MalformedException(
          "the header Idempotency-Key is '%s', expected 1 to %d letters, digits, '-', '_' or, after the first, '.'"
              .formatted(value, RefundReference.MAX_KEY_BYTES));
    }
    return value;
  }

  String getPathId() {
    return requirePrintable("id", pathParameters.getFirst());
  }

  long getPathSequence() {
    return Ranges.parse("sequence", pathParameters.getFirst(), 1, StatePage.MAX_SEQUENCE);
  }

  void requireKnownQuery(List<String> names) {
    for (String name : http.query().keySet()) {
      if (!names.contains(name)) {
        throw new MalformedException(
            "the query parameter '%s' is unknown, expected %s"
                .formatted(name, names.isEmpty() ? "none" : String.join(" or ", names)));
      }
    }
  }

  long getQueryLong(String name, long defaultValue, long min, long max) {
    String text = http.query().get(name);
    return text == null ? defaultValue : Ranges.parse(name, text, min, max);
  }

  long getPageStart() {
    return getQueryLong("after", 0, 0, Long.MAX_VALUE);
  }

  int getPageSize() {
    return (int) getQueryLong("limit", DEFAULT_PAGE_SIZE, 1, MAX_PAGE_SIZE);
  }

  /**
   * Runs {@code start}, and refreshes its result until it is finished or {@code wait_millis} ends.
   */
  <T> T waitForResult(Supplier<T> start, UnaryOperator<T> refresh, Predicate<T> isFinished)
      throws InterruptedException {
    Duration timeout =
        Duration.ofMillis(getQueryLong("wait_millis", DEFAULT_WAIT_MILLIS, 0, MAX_WAIT_MILLIS));
    T result = start.get();
    long startNanos = System.nanoTime();
    Duration elapsed = Duration.ZERO;
    while (!isFinished.test(result) && elapsed.compareTo(timeout) < 0) {
      Thread.sleep(MIN_POLL_INTERVAL.plus(elapsed.dividedBy(16)));
      result = refresh.apply(result);
      elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
    }
    return result;
  }

  static String requirePrintable(String field, String text) {
    if (text.codePoints()
        .anyMatch(
            point ->
                Character.isISOControl(point) || Character.getType(point) == Character.SURROGATE)) {
      throw new MalformedException(
          field + " is '" + text + "', expected no control character or unpaired surrogate");
    }
    return text;
  }
}
