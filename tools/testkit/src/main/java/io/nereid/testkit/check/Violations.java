package io.nereid.testkit.check;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Keeps the first violations of each invariant, since one defect usually causes thousands. */
final class Violations {
  private static final int MAX_PER_INVARIANT = 10;

  private final Set<Violation> retained = new LinkedHashSet<>();
  private final Map<String, Long> countByInvariant = new HashMap<>();

  void add(Violation violation) {
    if (!retained.contains(violation)
        && countByInvariant.merge(violation.invariant(), 1L, Long::sum) <= MAX_PER_INVARIANT) {
      retained.add(violation);
    }
  }

  List<Violation> toList() {
    return List.copyOf(retained);
  }
}
