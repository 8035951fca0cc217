package io.nereid.runtime.metrics;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds a label to every series that lacks it, so that several components can use one name. */
public record LabeledMetrics(Metrics target, String labelName, String labelValue)
    implements Metrics {
  @Override
  public void registerCounter(String name, String help, LongSupplier value, String... labels) {
    target.registerCounter(name, help, value, addLabel(labels));
  }

  @Override
  public void registerGauge(String name, String help, LongSupplier value, String... labels) {
    target.registerGauge(name, help, value, addLabel(labels));
  }

  @Override
  public void registerGaugeWhile(
      BooleanSupplier isExported, String name, String help, LongSupplier value, String... labels) {
    target.registerGaugeWhile(isExported, name, help, value, addLabel(labels));
  }

  @Override
  public LongConsumer registerTimer(String name, String help, String... labels) {
    return target.registerTimer(name, help, addLabel(labels));
  }

  @Override
  public void registerHealthCheck(
      HealthCheck check,
      Supplier<@Nullable String> findFailure,
      BooleanSupplier isDisqualifying,
      String... labels) {
    target.registerHealthCheck(check, findFailure, isDisqualifying, addLabel(labels));
  }

  @Override
  public HealthChecks getHealthChecks() {
    return target.getHealthChecks();
  }

  private String[] addLabel(String[] labels) {
    return List.of(labels).contains(labelName)
        ? labels
        : Stream.concat(Stream.of(labelName, labelValue), Stream.of(labels)).toArray(String[]::new);
  }
}
