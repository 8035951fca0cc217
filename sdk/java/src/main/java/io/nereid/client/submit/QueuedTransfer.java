package io.nereid.client.submit;

import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.runtime.Cancellable;

/** One submission, from {@link Submitter#submit} until it finishes. Ordered by submission. */
final class QueuedTransfer implements Cancellable, Comparable<QueuedTransfer> {
  final Submission submission;
  final long deadline;
  private final long ordinal;
  private final OutcomeListener listener;
  private final Runnable onFinish;
  private boolean finished;
  private boolean pending;

  QueuedTransfer(
      Submission submission,
      long ordinal,
      long deadline,
      OutcomeListener listener,
      Runnable onFinish) {
    this.submission = submission;
    this.ordinal = ordinal;
    this.deadline = deadline;
    this.listener = listener;
    this.onFinish = onFinish;
  }

  boolean isFinished() {
    return finished;
  }

  void reportPending(Outcome.Pending outcome) {
    if (!finished && !pending) {
      pending = true;
      listener.onPending(outcome);
    }
  }

  void finish(Outcome outcome) {
    if (!finished) {
      cancel();
      listener.onOutcome(outcome);
    }
  }

  @Override
  public void cancel() {
    if (!finished) {
      finished = true;
      onFinish.run();
    }
  }

  @Override
  public int compareTo(QueuedTransfer other) {
    return Long.compare(ordinal, other.ordinal);
  }
}
