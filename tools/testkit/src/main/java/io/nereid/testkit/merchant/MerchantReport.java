package io.nereid.testkit.merchant;

import java.util.stream.LongStream;

/**
 * The results of a {@link MerchantBenchmark}, in which each of {@code orderCount} orders was
 * recorded once.
 */
public record MerchantReport(Orders orders, Refunds refunds, CatchUp catchUp, long orderCount) {
  /** Percentiles in milliseconds. */
  public record Latency(double p50, double p99, double max) {
    static Latency fromNanos(LongStream nanos) {
      long[] sorted = nanos.map(value -> Math.max(0, value)).sorted().toArray();
      return new Latency(
          sorted[sorted.length / 2] / 1e6,
          sorted[(int) (sorted.length * 0.99)] / 1e6,
          sorted[sorted.length - 1] / 1e6);
    }

    @Override
    public String toString() {
      return "p50 %.0f ms, p99 %.0f ms, max %.0f ms".formatted(p50, p99, max);
    }
  }

  /** {@code longestGapSeconds} is between two commits, and covers the takeover. */
  public record Orders(
      int rate,
      int count,
      Latency receiptToCommit,
      Latency receiptToCommitBeforeKill,
      Latency scheduleToCommit,
      double longestGapSeconds) {
    @Override
    public String toString() {
      return """
          %d orders at %d/s, with the leader killed halfway
            Receipt to commit: %s
            The same, before the kill: %s
            Scheduled invoice to commit: %s
            Longest gap between commits: %.1f s\
          """
          .formatted(
              count,
              rate,
              receiptToCommit,
              receiptToCommitBeforeKill,
              scheduleToCommit,
              longestGapSeconds);
    }
  }

  /** {@code latency} runs from the scheduled request to the response with the final status. */
  public record Refunds(int count, Latency latency, int payoutRowCount, double payoutSeconds) {
    @Override
    public String toString() {
      return "%d refunds during a payout of %d rows in %.1f s: %s"
          .formatted(count, payoutRowCount, payoutSeconds, latency);
    }
  }

  /** Both times run from the start of the process. */
  public record CatchUp(
      long historyCount,
      double apiSeconds,
      double firstCommitSeconds,
      int backlogCount,
      double rate,
      long peakMemoryMib) {
    @Override
    public String toString() {
      return "Restart after a kill, with %d payments stored: API in %.1f s, first commit in %.1f s%nBacklog of %d: %.0f/s, in at most %d MiB"
          .formatted(
              historyCount, apiSeconds, firstCommitSeconds, backlogCount, rate, peakMemoryMib);
    }
  }

  public String toText() {
    return "%s%n%s%n%s%nEach of %d orders was recorded once."
        .formatted(orders, refunds, catchUp, orderCount);
  }
}
