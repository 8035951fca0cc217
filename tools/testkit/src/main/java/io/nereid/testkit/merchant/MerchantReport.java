package io.nereid.testkit.merchant;

import io.nereid.testkit.bench.BenchReport;

/**
 * The results of a {@link MerchantBenchmark}, in which each of {@code orderCount} orders was
 * recorded once.
 */
public record MerchantReport(
    Orders orders, Refunds refunds, CatchUp catchUp, Restart restart, long orderCount) {
  /** {@code longestGapSeconds} is between two commits, and covers the takeover. */
  public record Orders(
      int rate,
      int count,
      BenchReport.Percentiles receiptToCommit,
      BenchReport.Percentiles receiptToCommitBeforeKill,
      BenchReport.Percentiles scheduleToCommit,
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
              formatLatency(receiptToCommit),
              formatLatency(receiptToCommitBeforeKill),
              formatLatency(scheduleToCommit),
              longestGapSeconds);
    }
  }

  /** {@code latency} runs from the scheduled request to the response with the final status. */
  public record Refunds(
      int count, BenchReport.Percentiles latency, int payoutRowCount, double payoutSeconds) {
    @Override
    public String toString() {
      return "%d refunds during a payout of %d rows in %.1f s: %s"
          .formatted(count, payoutRowCount, payoutSeconds, formatLatency(latency));
    }
  }

  public record CatchUp(int backlogCount, double rate, long peakMemoryMib) {
    @Override
    public String toString() {
      return "Backlog of %d: %.0f/s, in at most %d MiB"
          .formatted(backlogCount, rate, peakMemoryMib);
    }
  }

  /** Both times run from the start of the process. */
  public record Restart(long historyCount, double apiSeconds, double firstCommitSeconds) {
    @Override
    public String toString() {
      return "Restart after a kill, with %d payments stored: API in %.1f s, first commit in %.1f s"
          .formatted(historyCount, apiSeconds, firstCommitSeconds);
    }
  }

  private static String formatLatency(BenchReport.Percentiles millis) {
    return "p50 %.0f ms, p99 %.0f ms, max %.0f ms"
        .formatted(millis.p50(), millis.p99(), millis.max());
  }

  public String toText() {
    return "%s%n%s%n%s%n%s%nEach of %d orders was recorded once."
        .formatted(orders, refunds, catchUp, restart, orderCount);
  }
}
