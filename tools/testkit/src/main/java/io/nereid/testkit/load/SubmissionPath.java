package io.nereid.testkit.load;

import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.evidence.Receipt;
import java.util.function.BiConsumer;

/** How a {@link PaymentDriver}'s transfers are signed and sent. Owned by the engine's loop. */
interface SubmissionPath {
  /** Accepts each outcome of an attempt, a pending one too. */
  interface Receiver extends BiConsumer<Attempt, Outcome> {
    /** Reports that {@code attempt} will never be signed, since its shopper has left. */
    void onUnsigned(Attempt attempt, String reason);

    /** Reports the receipt of {@link #sendByWallet}, which was verified {@code ageNanos} ago. */
    void onWalletReceipt(Payment payment, Receipt receipt, long ageNanos);

    /** Reports that {@link #sendByWallet} has not paid, and never will. */
    void onWalletAbandonment(Payment payment, String reason);
  }

  /** Creates a path that reports to {@code receiver}. */
  interface Factory {
    SubmissionPath create(LoadContext context, Receiver receiver);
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

  /**
   * Returns true if a wallet now makes {@code payment} with a transfer of its own. Its sender has
   * no other payment.
   */
  default boolean sendByWallet(Payment payment) {
    return false;
  }

  /** Stops the retries of {@code attempt}, which is closed. */
  void cancel(Attempt attempt);

  /** Reports that {@code payment} has its result. */
  default void finish(Payment payment) {}
}
