package io.nereid.testkit.load;

import io.nereid.protocol.api.Outcome;
import java.util.function.BiConsumer;

/** How a {@link PaymentDriver}'s transfers are signed and sent. Owned by the engine's loop. */
interface SubmissionPath {
  /** Creates a path that passes each outcome, a pending one too, to {@code receiver}. */
  interface Factory {
    SubmissionPath create(LoadContext context, BiConsumer<Attempt, Outcome> receiver);
  }

  /** Returns how long before its scheduled send a payment is passed to {@link #prepare}. */
  default long getLeadNanos() {
    return 0;
  }

  /**
   * Returns how long before its scheduled send a payment may be offered. If that is not 0, the path
   * waits for the scheduled send itself.
   */
  default long getAdvanceNanos() {
    return 0;
  }

  /** Returns whether the warm-up may leave {@code payment} out, so that its rate rises slowly. */
  default boolean isRamped(Payment payment) {
    return false;
  }

  /** {@code sendTime} is the loop's {@code nanoTime} at the payment's scheduled send. */
  default void prepare(Payment payment, long sendTime) {}

  /** Returns true if {@link #prepare} had no capacity left for {@code payment}. */
  default boolean isDropped(Payment payment) {
    return false;
  }

  default String getReference(Payment payment) {
    return "";
  }

  void send(Attempt attempt);

  /** Stops the retries of {@code attempt}, which is closed. */
  void cancel(Attempt attempt);

  /** Reports that {@code payment} has its result. */
  default void finish(Payment payment) {}
}
