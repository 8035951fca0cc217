package io.nereid.simulator;

/** Unwinds code whose simulated process has ended. An error, so that no handler catches it. */
final class ProcessKilledError extends Error {
  private static final long serialVersionUID = 1;

  ProcessKilledError(String hostName) {
    super("the process of " + hostName + " that owns this disk handle has ended");
  }
}
