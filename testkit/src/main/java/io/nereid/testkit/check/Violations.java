package io.nereid.testkit.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Keeps the first violations of each invariant, since one defect usually causes thousands. */
final class Violations {
  private static final int MAX_PER_INVARIANT = 10;

  private final List<Violation> retained = new ArrayList<>();
  private final Map<String, Long> countByInvariant = new HashMap<>();

  void add(Violation violation) {
    if (countByInvariant.merge(violation.invariant(), 1L, Long::sum) <= MAX_PER_INVARIANT) {
      retained.add(violation);
    }
  }

  List<Violation> toList() {
    return List.copyOf(retained);
  }
}
