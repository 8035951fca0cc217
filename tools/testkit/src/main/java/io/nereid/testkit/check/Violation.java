package io.nereid.testkit.check;

/**
 * One observation that breaks a promise.
 *
 * @param promise {@code P1} to {@code P5}, or the name of a scenario's own promise
 */
public record Violation(String promise, String invariant, String description) {
  @Override
  public String toString() {
    return promise + " " + invariant + ": " + description;
  }
}
