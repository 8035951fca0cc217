package io.nereid.client.submit;

import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import org.jspecify.annotations.Nullable;

/** One submission, from {@link Submitter#submit} until it finishes. Ordered by submission. */
final class QueuedTransfer implements Submitter.Handle, Comparable<QueuedTransfer> {
  final Submission submission;
  final long deadline;

  /** The requests that carried it, less those that are known to have reached no server. */
  int requestCount;

  /** Its latest request, while that is open. */
  @Nullable Exchange exchange;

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
      markFinished();
      listener.onOutcome(outcome);
    }
  }

  @Override
  public void cancel() {
    if (!finished) {
      markFinished();
      if (exchange != null) {
        exchange.cancelIfUnused();
      }
    }
  }

  @Override
  public boolean mayBeSent() {
    return requestCount > 0;
  }

  @Override
  public int compareTo(QueuedTransfer other) {
    return Long.compare(ordinal, other.ordinal);
  }

  private void markFinished() {
    finished = true;
    onFinish.run();
  }
}
