package io.nereid.zone.leader;

import io.nereid.protocol.block.RefusalReason;
import io.nereid.runtime.metrics.Metrics;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.LongConsumer;

/** The counters that a replica raises while it leads. Owned by the event loop. */
public final class ZoneMetrics {
  final LongConsumer verificationTime;
  final LongConsumer commitTime;
  final LongConsumer releaseTime;
  private final LongConsumer paymentTime;
  private long finalCount;
  long lateCount;
  final Map<RefusalReason, Long> refusedCountByReason = new EnumMap<>(RefusalReason.class);
  long shedCount;
  long batchCount;
  long pullCount;
  Duration oldestPendingAge = Duration.ZERO;
  long recipientQueryCount;

  public ZoneMetrics(Metrics metrics) {
    String stage = "nereid_zone_stage_seconds";
    String stageHelp = "Time that a batch spends in one stage.";
    verificationTime = metrics.registerTimer(stage, stageHelp, "stage", "verify");
    commitTime = metrics.registerTimer(stage, stageHelp, "stage", "commit");
    releaseTime = metrics.registerTimer(stage, stageHelp, "stage", "release");
    paymentTime =
        metrics.registerTimer(
            "nereid_zone_payment_seconds",
            "Time from the arrival of a submission until it is known to be final, however late.");
    String outcomes = "nereid_zone_submissions_total";
    String outcomesHelp = "Submissions, by outcome.";
    metrics.registerCounter(outcomes, outcomesHelp, () -> finalCount, "outcome", "final");
    metrics.registerCounter(
        outcomes,
        outcomesHelp,
        () -> refusedCountByReason.values().stream().mapToLong(Long::longValue).sum(),
        "outcome",
        "refused");
    metrics.registerCounter(outcomes, outcomesHelp, () -> shedCount, "outcome", "overloaded");
    for (RefusalReason reason : RefusalReason.values()) {
      metrics.registerCounter(
          "nereid_zone_refusals_total",
          "Refused submissions, by reason.",
          () -> refusedCountByReason.getOrDefault(reason, 0L),
          "reason",
          reason.name().toLowerCase(Locale.ROOT));
    }
    metrics.registerCounter(
        "nereid_zone_late_payments_total",
        "Payments that became final after they were answered as pending.",
        () -> lateCount);
    metrics.registerCounter("nereid_zone_batches_total", "Batches proposed.", () -> batchCount);
    metrics.registerCounter(
        "nereid_zone_link_pulls_total", "Segment queries to peers' watchtowers.", () -> pullCount);
    metrics.registerCounter(
        "nereid_zone_recipient_queries_total",
        "Transfers that waited for a peer zone to say whether their recipient has a channel.",
        () -> recipientQueryCount);
  }

  void recordFinal(long latencyNanos) {
    finalCount++;
    paymentTime.accept(latencyNanos);
  }

  /** Returns the value of this replica's last second as the leader. */
  public Duration getOldestPendingAge() {
    return oldestPendingAge;
  }
}
