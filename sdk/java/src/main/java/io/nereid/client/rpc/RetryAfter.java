package io.nereid.client.rpc;

import java.util.Map;

/** The {@code Retry-After} header, which is all that the refusal of a proxy carries. */
public final class RetryAfter {
  /** A longer wait would outlast a transfer, whatever the server asks for. */
  private static final int MAX_SECONDS = 30;

  private RetryAfter() {}

  /** Returns 0 unless {@code headers} give a number of seconds. */
  public static int parseMillis(Map<String, String> headers) {
    String value = headers.get("retry-after");
    return value == null || !value.matches("\\d{1,9}")
        ? 0
        : 1_000 * Math.min(MAX_SECONDS, Integer.parseInt(value));
  }
}
