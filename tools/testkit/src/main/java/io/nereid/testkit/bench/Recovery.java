package io.nereid.testkit.bench;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads from a timeline how a network bore an overload in the middle half of a run. */
final class Recovery {
  /** A second is normal if its p99 is at most this many times the usual one. */
  private static final double MAX_SLOWDOWN = 2;

  /** Fewer normal seconds in a row are no recovery. */
  private static final int MIN_NORMAL_SECONDS = 3;

  private Recovery() {}

  /** Returns the final payments a second, over the whole seconds of the overload. */
  static double computeGoodput(List<BenchReport.Second> timeline, double seconds) {
    int first = (int) Math.ceil(seconds / 4);
    int count = Math.max(1, (int) (seconds * 3 / 4) - first);
    long finalCount =
        timeline.stream().skip(first).limit(count).mapToLong(BenchReport.Second::finalCount).sum();
    return BenchReport.round((double) finalCount / count);
  }

  /** Returns the time from the overload's end to normal seconds, or null if the run ends first. */
  static @Nullable Double computeRecoverySeconds(
      List<BenchReport.Second> timeline, double seconds) {
    double usualP99Ms = computeUsualP99Ms(timeline, seconds);
    double overloadEnd = seconds * 3 / 4;
    int normalCount = 0;
    for (int second = (int) Math.ceil(overloadEnd);
        second < Math.min(timeline.size(), seconds);
        second++) {
      normalCount = timeline.get(second).p99Ms() <= MAX_SLOWDOWN * usualP99Ms ? normalCount + 1 : 0;
      if (normalCount == MIN_NORMAL_SECONDS) {
        return second + 1 - normalCount - overloadEnd;
      }
    }
    return null;
  }

  /** Returns the median p99 of the seconds before the overload. */
  private static double computeUsualP99Ms(List<BenchReport.Second> timeline, double seconds) {
    double[] values =
        timeline.stream()
            .limit((long) (seconds / 4))
            .mapToDouble(BenchReport.Second::p99Ms)
            .sorted()
            .toArray();
    return values.length == 0 ? 0 : values[values.length / 2];
  }
}
