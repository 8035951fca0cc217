package io.nereid.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Outcome;
import io.nereid.testkit.load.LoadObserver;
import io.nereid.testkit.load.Payment;
import io.nereid.testkit.load.PaymentResult;
import io.nereid.testkit.load.PaymentResult.Status;
import io.nereid.testkit.load.ProgressPrinter;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchRecorderTest {
  private static final long MILLISECOND = 1_000_000;

  /** The recorder only asks whether the zone answered. */
  private static final Outcome ANSWER = new Outcome.Failed(ApiError.of(ErrorCode.MALFORMED, ""));

  private final ResultTable results = new ResultTable();
  private final BenchRecorder recorder =
      new BenchRecorder(
          2, 2, results, new ProgressPrinter(new PrintWriter(Writer.nullWriter()), false));
  private long nextIndex;

  @BeforeEach
  void startLoad() {
    recorder.onProgress(LoadObserver.Phase.LOAD, 0, 1);
  }

  @Test
  void countsAQuickRefusalOfAFundedPaymentAsATimeout() {
    finishPayment(offerPayment(0, 0, true), Status.FINAL, 5);
    finishPayment(offerPayment(0, 10, true), Status.ABANDONED, 11);

    assertThat(recorder.tally.getMissCount()).isEqualTo(1);
    assertThat(recorder.tally.computeLatency().p50()).isCloseTo(5, withinPercentage(1));
    assertThat(recorder.tally.computeLatency().p99()).isCloseTo(30_000, withinPercentage(1));
  }

  @Test
  void leavesOutTheWarmUpAndTheLatencyOfUnfundedRows(@TempDir Path directory) throws IOException {
    finishPayment(offerPayment(0, -900, true), Status.FINAL, -100);
    finishPayment(offerPayment(0, 0, false), Status.ABANDONED, 50);
    finishPayment(offerPayment(0, 999, true), Status.FINAL, 1_001);
    results.write(directory.resolve("results.csv"));

    assertThat(recorder.tally.countOffered()).isEqualTo(2);
    assertThat(recorder.tally.getMissCount()).isZero();
    assertThat(recorder.tally.getLongestStallNanos()).isEqualTo(50 * MILLISECOND);
    assertThat(recorder.tally.computeLatency().max()).isEqualTo(2);
    assertThat(recorder.tally.computeTimeline())
        .extracting(BenchReport.Second::finalCount)
        .containsExactly(0L, 1L);
    assertThat(directory.resolve("results.csv"))
        .hasContent("row,outcome,latency_us\n0,abandoned,50000\n1,final,2000\n");
  }

  @Test
  void measuresAStallInOneZoneWhileAnotherProgresses() {
    Payment first = offerPayment(0, 5_000, true);
    Payment second = offerPayment(0, 5_010, true);
    finishPayment(first, Status.FINAL, 5_100);
    finishPayment(offerPayment(1, 5_400, true), Status.FINAL, 5_410);
    finishPayment(second, Status.FINAL, 5_800);

    assertThat(recorder.tally.getLongestStallNanos()).isEqualTo(700 * MILLISECOND);
  }

  @Test
  void mergesHistogramsRatherThanPercentiles() {
    finishPayment(offerPayment(0, 0, true), Status.FINAL, 1);
    BenchRecorderTest slowShard = new BenchRecorderTest();
    slowShard.startLoad();
    slowShard.finishPayment(slowShard.offerPayment(0, 0, true), Status.FINAL, 1_500);
    Tally merged = new Tally(2, -1);
    merged.add(recorder.tally.encode());
    merged.add(slowShard.recorder.tally.encode());

    assertThat(merged.getCount(Status.FINAL)).isEqualTo(2);
    assertThat(merged.computeLatency().p50()).isEqualTo(1);
    assertThat(merged.computeLatency().p99()).isCloseTo(1_500, withinPercentage(1));
    assertThat(merged.computeTimeline())
        .extracting(BenchReport.Second::finalCount)
        .containsExactly(1L, 1L);
    assertThat(merged.computeLatency(Tally.Series.HOT)).isEqualTo(merged.computeLatency());
    BenchReport.Zone zone = merged.computeZones().getFirst();
    assertThat(zone.sentLatencyMs().max()).isCloseTo(1_500, withinPercentage(1));
    assertThat(merged.computeZones().getLast().receivedLatencyMs().max()).isZero();
  }

  @Test
  void reportsEachMinuteByItsScheduledPayments() {
    finishPayment(offerPayment(0, 1_000, true), Status.FINAL, 1_002);
    finishPayment(offerPayment(0, 59_900, true), Status.FINAL, 60_400);
    finishPayment(offerPayment(0, 60_000, true), Status.FINAL, 60_007);

    List<BenchReport.Minute> minutes =
        recorder.tally.computeMinutes(90, List.of(Map.of("zone", 700L), Map.of("zone", 800L)));

    assertThat(minutes).extracting(it -> it.rssMib().get("zone")).containsExactly(700L, 800L);
    assertThat(minutes.get(0).latencyMs().p99()).isCloseTo(500, withinPercentage(1));
    assertThat(minutes.get(1).latencyMs().p99()).isCloseTo(7, withinPercentage(1));
  }

  private Payment offerPayment(int sender, long offsetMillis, boolean funded) {
    Payment payment = new Payment(nextIndex++, offsetMillis * MILLISECOND, sender, 2, 1, 0, funded);
    recorder.onOffered(payment, 0);
    return payment;
  }

  private void finishPayment(Payment payment, Status status, long finishMillis) {
    long latencyNanos = finishMillis * MILLISECOND - payment.offsetNanos();
    recorder.onFinished(new PaymentResult(payment, status, "", latencyNanos, ANSWER));
  }
}
