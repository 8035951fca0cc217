package io.nereid.simulator;

import io.nereid.runtime.metrics.HealthChecks;
import io.nereid.runtime.metrics.Metrics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** The metrics of one process, for assertions. A timer's value is its sample count. */
public final class SimulatedMetrics implements Metrics {
  private record Series(String name, List<String> labels) {}

  private final Map<Series, LongSupplier> values = new LinkedHashMap<>();
  private final HealthChecks healthChecks = new HealthChecks();

  SimulatedMetrics() {}

  @Override
  public void registerCounter(String name, String help, LongSupplier value, String... labels) {
    registerGauge(name, help, value, labels);
  }

  @Override
  public void registerGauge(String name, String help, LongSupplier value, String... labels) {
    values.put(new Series(name, List.of(labels)), value);
  }

  @Override
  public LongConsumer registerTimer(String name, String help, String... labels) {
    AtomicLong sampleCount = new AtomicLong();
    registerCounter(name, help, sampleCount::get, labels);
    return _ -> sampleCount.incrementAndGet();
  }

  @Override
  public HealthChecks getHealthChecks() {
    return healthChecks;
  }

  public long getValue(String name, String... labels) {
    Series series = new Series(name, List.of(labels));
    LongSupplier value = values.get(series);
    if (value == null) {
      throw new IllegalArgumentException(series + " is not one of " + values.keySet());
    }
    return value.getAsLong();
  }

  public boolean hasSeries(String name, String... labels) {
    return values.containsKey(new Series(name, List.of(labels)));
  }

  /** Returns the sum of every series named {@code name}, of which there must be one. */
  public long sumValues(String name) {
    return values.entrySet().stream()
        .filter(it -> it.getKey().name().equals(name))
        .mapToLong(it -> it.getValue().getAsLong())
        .reduce(Long::sum)
        .orElseGet(() -> getValue(name));
  }
}
