package io.nereid.testkit.simulation;

import java.util.Collections;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Counts by name, which show what a set of runs exercised. */
final class Coverage {
  private final Map<String, Long> counts = new TreeMap<>();

  void increment(String name) {
    add(name, 1);
  }

  void increment(String prefix, Enum<?> value) {
    increment(prefix + "." + value.name().toLowerCase(Locale.ROOT));
  }

  void add(String name, long count) {
    if (count != 0) {
      counts.merge(name, count, Long::sum);
    }
  }

  Map<String, Long> toMap() {
    return Collections.unmodifiableMap(new TreeMap<>(counts));
  }
}
