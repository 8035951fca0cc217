package io.nereid.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.nereid.testkit.load.VisitTiming;
import org.junit.jupiter.api.Test;

class StageTallyTest {
  private static final long MILLISECOND = 1_000_000;

  @Test
  void attributesTheSlowestPaymentsOfAllShardsToTheirStages() {
    StageTally fastShard = new StageTally();
    for (int i = 0; i < 99; i++) {
      fastShard.recordReceipt(createTiming(10, "commit;dur=7.5"));
    }
    StageTally slowShard = new StageTally();
    slowShard.recordReceipt(
        createTiming(210, "commit;desc=\"log\";dur=7.5, cache, peer; dur=150, peer;dur=50"));
    StageTally merged = new StageTally();
    merged.add(fastShard.encode());
    merged.add(slowShard.encode());

    assertThat(merged.summarize())
        .extracting(
            BenchReport.Stage::name,
            BenchReport.Stage::count,
            BenchReport.Stage::meanMs,
            BenchReport.Stage::slowestMeanMs)
        .containsExactly(
            tuple("lateness", 100L, 1.0, 1.0),
            tuple("connection", 100L, 0.0, 0.0),
            tuple("signing", 100L, 2.0, 2.0),
            tuple("retries", 100L, 0.0, 0.0),
            tuple("commit", 100L, 7.5, 7.5),
            tuple("peer", 1L, 2.0, 200.0),
            tuple("network", 100L, 2.5, 2.5),
            tuple("verification", 100L, 3.0, 3.0));
  }

  private static VisitTiming createTiming(long exchangeMillis, String header) {
    return new VisitTiming(
        MILLISECOND, 0, 2 * MILLISECOND, 0, exchangeMillis * MILLISECOND, 3 * MILLISECOND, header);
  }
}
