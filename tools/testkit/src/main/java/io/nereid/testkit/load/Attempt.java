package io.nereid.testkit.load;

import io.nereid.protocol.channel.StateOpening;
import io.nereid.protocol.channel.Transfer;
import io.nereid.runtime.Cancellable;

/** One transfer for a payment. Its fields belong to the engine's loop unless noted. */
final class Attempt {
  /** Where the transfer stands, by verified evidence. */
  enum State {
    UNDECIDED,
    /** Its zone has signed it, or a transfer that extends it. */
    DEBITED,
    /** The payment has its result, or has a new transfer. */
    CLOSED
  }

  final Payment payment;
  final Transfer terms;
  final StateOpening opening;
  State state = State.UNDECIDED;

  /** Whether the driver lists it as debited. Most transfers go straight to final and skip that. */
  boolean awaitsCountersignature;

  /** How long ago its path verified the outcome that it now passes on, if the path knows. */
  long outcomeAgeNanos;

  /** Belongs to the submitter's loop. */
  Cancellable retries = () -> {};

  Attempt(Payment payment, Transfer terms, StateOpening opening) {
    this.payment = payment;
    this.terms = terms;
    this.opening = opening;
  }

  boolean isOverdrawn() {
    return opening.totals().computeBalance().signum() < 0;
  }
}
