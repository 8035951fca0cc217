package io.nereid.runtime.metrics;

import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** A node's metrics. Names follow Prometheus conventions; labels are name and value pairs. */
public interface Metrics {
  /** Registers a monotonic counter, which is sampled on the event loop. */
  void registerCounter(String name, String help, LongSupplier value, String... labels);

  /** Registers a gauge, which is sampled on the event loop. */
  void registerGauge(String name, String help, LongSupplier value, String... labels);

  /** Registers a histogram of durations, exported in seconds; the result accepts nanoseconds. */
  LongConsumer registerTimer(String name, String help, String... labels);
}
