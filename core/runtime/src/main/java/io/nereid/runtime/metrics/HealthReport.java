package io.nereid.runtime.metrics;

import java.util.List;

/** The body of {@code GET /v1/checks}: the {@link HealthCheck}s that a node fails. */
public record HealthReport(List<Failure> failures) {
  /** {@code check} is text, so that a newer node's checks stay readable. */
  public record Failure(String check, boolean disqualifying, String message) {}
}
