package io.nereid.testkit.chaos;

/** Ends a scenario that cannot go on. It is reported as a violation. */
public final class ScenarioFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ScenarioFailure(String message) {
    super(message);
  }
}
