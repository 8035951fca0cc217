package io.nereid.runtime.metrics;

import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node's metrics. Names follow Prometheus conventions; labels are name and value pairs. */
public interface Metrics {
  /** Registers a monotonic counter, which is sampled on the event loop. */
  void registerCounter(String name, String help, LongSupplier value, String... labels);

  /** Registers a gauge, which is sampled on the event loop. */
  void registerGauge(String name, String help, LongSupplier value, String... labels);

  /** Registers a gauge that a scrape includes only while {@code isExported} holds. */
  default void registerGaugeWhile(
      BooleanSupplier isExported, String name, String help, LongSupplier value, String... labels) {
    registerGauge(name, help, value, labels);
  }

  /** Registers a histogram of durations, exported in seconds; the result accepts nanoseconds. */
  LongConsumer registerTimer(String name, String help, String... labels);

  /**
   * Registers a check, which is sampled on the event loop. While it fails, so do the node's
   * readiness and {@code nereid status}, and an alert fires.
   *
   * @param findFailure returns null if the check passes, else a sentence with the measured values.
   *     It should report only a condition that has lasted 5 to 20 seconds.
   */
  default void registerHealthCheck(
      HealthCheck check, Supplier<@Nullable String> findFailure, String... labels) {
    registerHealthCheck(check, findFailure, check::isDisqualifying, labels);
  }

  /** Registers a check for which the cause decides whether a failure is disqualifying. */
  default void registerHealthCheck(
      HealthCheck check,
      Supplier<@Nullable String> findFailure,
      BooleanSupplier isDisqualifying,
      String... labels) {
    getHealthChecks().register(check, findFailure, isDisqualifying, labels);
    registerGauge(
        "nereid_health_check_failed",
        "1 while the check fails. GET /v1/node gives the cause.",
        () -> findFailure.get() == null ? 0 : 1,
        Stream.concat(Stream.of("check", check.getLabel()), Stream.of(labels))
            .toArray(String[]::new));
  }

  HealthChecks getHealthChecks();
}
