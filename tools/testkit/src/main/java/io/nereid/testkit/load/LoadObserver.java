package io.nereid.testkit.load;

import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.channel.Transfer;

/**
 * Sees the payments and reads of a {@link LoadEngine}, on its event loop. A {@link
 * SubmitterObserver} sees the requests and responses that carry them.
 */
public interface LoadObserver {
  /** The steps of a run, in order. */
  enum Phase {
    DERIVING_KEYS,
    READING_ACCOUNTS,
    DEPOSITING,
    /** Its payments are to and from the treasury channels. */
    FUNDING,
    OPENING_STREAMS,
    LOAD,
    CHECKING_BALANCES
  }

  /** Each phase reports 0 first. {@code total} is in milliseconds for {@link Phase#LOAD}. */
  default void onProgress(Phase phase, long completed, long total) {}

  /** {@code latenessNanos} is how long after its scheduled send the engine took the payment up. */
  default void onOffered(Payment payment, long latenessNanos) {}

  /** Reports a transfer before it is sent. A payment has a new one if it is signed again. */
  default void onSigned(Payment payment, Submission submission) {}

  /** Reports a transfer that can never succeed, since the one that it extends was abandoned. */
  default void onSuperseded(Payment payment, Transfer terms) {}

  default void onFinished(PaymentResult result) {}

  default void onChannelRead(int account, ChannelView view) {}

  default void onViolation(String description) {}
}
