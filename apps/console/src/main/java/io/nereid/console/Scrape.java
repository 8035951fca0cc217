package io.nereid.console;

import java.util.LinkedHashMap;
import java.util.Map;

/** One reading of a node's {@code /metrics}, by series, such as {@code name{label="value"}}. */
record Scrape(long nanoTime, Map<String, Double> series) {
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

  /** Returns a zone server's series as a process with only {@code zone} would report them. */
  Scrape selectZone(int zone) {
    String label = "zone=\"" + zone + "\"";
    Map<String, Double> selected = new LinkedHashMap<>();
    series.forEach(
        (name, value) -> {
          String unlabeled =
              name.replace("{" + label + "}", "")
                  .replace("{" + label + ",", "{")
                  .replace("," + label, "");
          if (!unlabeled.contains("{zone=") && !unlabeled.contains(",zone=")) {
            selected.put(unlabeled, value);
          }
        });
    return new Scrape(nanoTime, selected);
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
