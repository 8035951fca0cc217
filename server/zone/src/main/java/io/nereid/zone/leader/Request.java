package io.nereid.zone.leader;

import io.nereid.peer.api.PaymentTrace;
import io.nereid.peer.api.Reply;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.channel.Transfer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A submission from its arrival until its outcome is sent. */
final class Request extends OpenReplies.Tracked<Outcome> {
  final Submission submission;
  final long arrivalNanos;

  /** When its wait in {@link FairQueue} ended. */
  long startNanos;

  /** The ends of the stages of its {@link PaymentTrace}. */
  long takenNanos;

  long proposedNanos;
  long committedNanos;
  long releasedNanos;

  boolean isRecipientValid;
  boolean isProposed;
  int fundsWaitCount;
  PeerChannels.RecipientStatus recipientStatus = PeerChannels.RecipientStatus.UNKNOWN;

  /** Set by {@link ChannelLimit} if the state machine must not accept the transfer. */
  @Nullable RefusalReason refusal;

  private @Nullable Consumer<Boolean> completionListener;

  Request(OpenReplies owner, Reply<Outcome> target, Submission submission, long arrivalNanos) {
    super(owner, target);
    this.submission = submission;
    this.arrivalNanos = arrivalNanos;
    this.releasedNanos = arrivalNanos - 1;
  }

  Transfer terms() {
    return submission.terms();
  }

  /** {@code listener} learns whether the outcome is final. */
  void setCompletionListener(Consumer<Boolean> listener) {
    completionListener = listener;
  }

  @Override
  void onCompleted(@Nullable Outcome outcome) {
    if (completionListener != null) {
      completionListener.accept(outcome instanceof Outcome.Final);
    }
  }

  /** Requires that a round has proposed this request. */
  PaymentTrace createTrace(long nowNanos) {
    // The recipient's zone can learn of the release from a watchtower before this leader does.
    long releaseEndNanos = releasedNanos - committedNanos < 0 ? nowNanos : releasedNanos;
    return new PaymentTrace(
        toMicros(takenNanos - arrivalNanos),
        toMicros(proposedNanos - takenNanos),
        toMicros(committedNanos - proposedNanos),
        toMicros(releaseEndNanos - committedNanos),
        toMicros(nowNanos - releaseEndNanos));
  }

  private static int toMicros(long nanos) {
    return Math.clamp(nanos / 1_000, 0, Integer.MAX_VALUE);
  }

  void failUnknownChannel(boolean isOutcomeKnown) {
    String message = "channel " + terms().sender() + " has received no deposit or payment";
    fail(new ApiError(ErrorCode.UNKNOWN_CHANNEL, message, isOutcomeKnown, 0, null, null));
  }

  void failUnknownPriorState() {
    fail(
        ApiError.of(
            ErrorCode.UNKNOWN_PRIOR_STATE,
            "prior_state_hash "
                + terms().priorStateHash()
                + " is not state "
                + (terms().sequence() - 1)
                + " of the channel"));
  }
}
