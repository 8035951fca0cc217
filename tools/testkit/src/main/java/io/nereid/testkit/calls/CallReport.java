package io.nereid.testkit.calls;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/** The result of {@code nereid bench calls}. {@code loadAverage} is the machine's, at the end. */
public record CallReport(
    int processorCount, double loadAverage, List<Timing> timings, List<Failover> failovers) {
  /** The payments that became final in each second before and after a leader was killed. */
  public record Failover(boolean coldFollowers, List<Integer> before, List<Integer> after) {}

  public String toText() {
    List<String> lines = new ArrayList<>(List.of(Timing.HEADING));
    timings.stream()
        .sorted(Comparator.comparing(Timing::call).thenComparing(Timing::via))
        .forEach(timing -> lines.add(timing.toRow()));
    for (Failover failover : failovers) {
      lines.add(
          "Payments a second with %s followers: %s, leader killed, %s"
              .formatted(
                  failover.coldFollowers ? "restarted" : "warm", failover.before, failover.after));
    }
    lines.add(
        String.format(
            Locale.ROOT, "%d processors, load average %.0f.", processorCount, loadAverage));
    return String.join("\n", lines);
  }
}
