package io.nereid.console;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One reading of a node's {@code /metrics}, by series, such as {@code name{label="value"}}. */
record Scrape(long nanoTime, Map<String, Double> series) {
  private static final Pattern ZONE_LABEL = Pattern.compile("(?<=[{,])zone=\"(\\d+)\",?");

  static Scrape parse(long nanoTime, String text) {
    Map<String, Double> series = new LinkedHashMap<>();
    text.lines()
        .filter(line -> !line.isBlank() && !line.startsWith("#"))
        .forEach(
            line -> {
              int separatorIndex = line.lastIndexOf(' ');
              if (separatorIndex < 0) {
                throw new IllegalArgumentException("the line '" + line + "' has no value");
              }
              series.put(
                  line.substring(0, separatorIndex),
                  Double.parseDouble(line.substring(separatorIndex + 1)));
            });
    return new Scrape(nanoTime, series);
  }

  /**
   * Returns, by zone, a zone server's series as a process with only that zone would report them.
   */
  IntFunction<Scrape> splitByZone() {
    Map<String, Double> shared = new LinkedHashMap<>();
    Map<Integer, Map<String, Double>> seriesByZone = new HashMap<>();
    series.forEach(
        (name, value) -> {
          Matcher label = ZONE_LABEL.matcher(name);
          if (label.find()) {
            seriesByZone
                .computeIfAbsent(Integer.valueOf(label.group(1)), _ -> new LinkedHashMap<>())
                .put(label.replaceFirst("").replace(",}", "}").replace("{}", ""), value);
          } else {
            shared.put(name, value);
          }
        });
    return zone -> {
      Map<String, Double> selected = new LinkedHashMap<>(shared);
      selected.putAll(seriesByZone.getOrDefault(zone, Map.of()));
      return new Scrape(nanoTime, selected);
    };
  }

  double getValue(String name) {
    return series.getOrDefault(name, 0.0);
  }

  /** Returns a counter's increase per second since {@code previous}; 0 across a restart. */
  double computeRate(String name, Scrape previous) {
    String startTime = "process_start_time_seconds";
    return getValue(startTime) != previous.getValue(startTime)
        ? 0
        : Math.max(0, getValue(name) - previous.getValue(name))
            * 1e9
            / (nanoTime - previous.nanoTime);
  }
}
