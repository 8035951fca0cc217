package io.nereid.runtime.metrics;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The checks that a node's components have registered. Owned by the event loop. */
public final class HealthChecks {
  /** {@code check} is text, so that a newer node's checks stay readable. */
  public record Failure(String check, boolean disqualifying, String message) {}

  private final Map<String, Supplier<Optional<Failure>>> checks = new TreeMap<>();

  /** Registering a check with the same labels again replaces it, as when a component is rebuilt. */
  void register(
      HealthCheck check,
      Supplier<@Nullable String> findFailure,
      BooleanSupplier isDisqualifying,
      String... labels) {
    checks.put(
        check.getLabel() + List.of(labels),
        () ->
            Optional.ofNullable(findFailure.get())
                .map(
                    message ->
                        new Failure(check.getLabel(), isDisqualifying.getAsBoolean(), message)));
  }

  public List<Failure> listFailures() {
    return checks.values().stream().flatMap(check -> check.get().stream()).toList();
  }

  /** Returns true if the node should not lead, and cannot be relied on for a quorum. */
  public boolean isDisqualified() {
    return listFailures().stream().anyMatch(Failure::disqualifying);
  }
}
