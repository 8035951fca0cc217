package io.nereid.zone.state;

import io.nereid.protocol.core.Int128;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The lowest net outflow in any block since the zone's last books on the ledger. */
final class OutflowWindow {
  /** Reached only while books claims are blocked. */
  private static final int MAX_MINIMA = 4_096;

  /** No block from the preceding minimum's up to {@code lastHeight} has a lower outflow. */
  record Minimum(long lastHeight, Int128 outflow) {}

  /** Ascending in both height and outflow, and never empty. */
  private final Deque<Minimum> minima;

  OutflowWindow(List<Minimum> minima) {
    this.minima = new ArrayDeque<>(minima);
  }

  Int128 getLowest() {
    return minima.getFirst().outflow;
  }

  void recordBlock(long height, Int128 outflow) {
    while (!minima.isEmpty() && !outflow.isGreaterThan(minima.getLast().outflow)) {
      minima.removeLast();
    }
    // Extending the last minimum understates the outflow, which only makes the cap stricter.
    minima.add(
        new Minimum(height, minima.size() < MAX_MINIMA ? outflow : minima.removeLast().outflow));
  }

  void recordSettlement(long height) {
    while (minima.size() > 1 && minima.getFirst().lastHeight < height) {
      minima.removeFirst();
    }
  }

  List<Minimum> toList() {
    return List.copyOf(minima);
  }
}
