package io.nereid.simulator;

import org.jspecify.annotations.Nullable;

/** A failed run. The message starts with the seed that replays it. */
public final class SimulationFailure extends AssertionError {
  private static final long serialVersionUID = 1;

  SimulationFailure(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
