package io.nereid.client.submit;

import io.nereid.protocol.api.Outcome;

/** Receives the verified outcomes of one submission, on the event loop. */
public interface OutcomeListener {
  /**
   * Called once, never with {@link Outcome.Pending}. After {@link Outcome.Failed}, the transfer is
   * abandoned only if the error's {@code outcomeKnown} is true; a timeout leaves it false.
   */
  void onOutcome(Outcome outcome);

  /** Called at most once, when the debit is irrevocable but not yet countersigned. */
  default void onPending(Outcome.Pending pending) {}
}
