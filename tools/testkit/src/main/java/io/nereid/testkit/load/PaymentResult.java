package io.nereid.testkit.load;

import io.nereid.protocol.api.Outcome;
import org.jspecify.annotations.Nullable;

/**
 * How a payment ended.
 *
 * @param reason a refusal reason, an error code, or the generator's own reason; empty if final
 * @param latencyNanos from the scheduled send
 * @param outcome the verified answer of the zone; null if the generator gave up
 */
public record PaymentResult(
    Payment payment, Status status, String reason, long latencyNanos, @Nullable Outcome outcome) {
  /** The three ends of a payment. */
  public enum Status {
    FINAL,
    ABANDONED,
    UNKNOWN
  }
}
