package io.nereid.testkit.bench;

import java.util.ArrayList;
import java.util.List;

/** The checks that failed. It keeps the first descriptions and counts the rest. Thread-safe. */
final class Violations {
  private static final int MAX_DESCRIPTIONS = 100;

  private final List<String> descriptions = new ArrayList<>();
  private long omittedCount;

  synchronized void add(String description) {
    if (descriptions.size() < MAX_DESCRIPTIONS) {
      descriptions.add(description);
    } else {
      omittedCount++;
    }
  }

  synchronized List<String> toList() {
    List<String> result = new ArrayList<>(descriptions);
    if (omittedCount > 0) {
      result.add(omittedCount + " more violations are not listed");
    }
    return result;
  }
}
