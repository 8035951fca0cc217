package io.nereid.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A model of one loop, whose visits cost most of their time half a second after their accept, and
 * of a network path that carries their packets.
 */
class AcceptPacerTest {
  private static final long STEP_NANOS = Duration.ofMillis(1).toNanos();
  private static final int STEPS_PER_WINDOW = (int) (LoopBalancer.WINDOW.toNanos() / STEP_NANOS);
  private static final int DELAY_STEPS = 500;
  private static final long ACCEPT_NANOS = 150_000;
  private static final long PAYMENT_NANOS = 350_000;
  private static final int CAPACITY = 2_000;

  private final AcceptPacer pacer = new AcceptPacer(0.92, 100);
  private final int[] acceptCounts = new int[DELAY_STEPS];
  private long busyNanos;
  private final LoopBalancer balancer = new LoopBalancer(List.of(() -> busyNanos));
  private long step;
  private long backlogNanos;
  private long maxBacklogNanos;

  /** The path's time for a visit, as a multiple of the loop's. */
  private double pathCost;

  private long pathBacklogNanos;
  private long maxPathBacklogNanos;
  private long pathBacklogSumNanos;
  private long foreignDelayNanos;

  @Test
  void admitsEveryConnectionBelowTheCapacityAndAfterAnOverload() {
    assertThat(offerLoad(1, 5)).isEqualTo(5_000);
    offerLoad(6, 10);
    offerLoad(1, 3);

    assertThat(pacer.isLimiting()).isFalse();
    assertThat(offerLoad(1, 5)).isEqualTo(5_000);
  }

  @Test
  void keepsTheGoodputAndAShortQueueAtThreeTimesTheCapacity() {
    offerLoad(6, 5);
    maxBacklogNanos = 0;

    int acceptCount = offerLoad(6, 10);

    assertThat(acceptCount).isGreaterThan(10 * CAPACITY * 9 / 10);
    assertThat(Duration.ofNanos(maxBacklogNanos)).isLessThan(Duration.ofMillis(20));
  }

  @ParameterizedTest
  @ValueSource(doubles = {1.25, 1.5, 2, 2.5})
  void keepsTheGoodputAndAShortQueueOnAPathThatIsSlowerThanTheLoop(double cost) {
    pathCost = cost;
    offerLoad(6, 10);
    maxPathBacklogNanos = 0;
    pathBacklogSumNanos = 0;

    int acceptCount = offerLoad(6, 20);

    assertThat((double) acceptCount).isGreaterThan(0.9 * 20 * CAPACITY / cost);
    assertThat(Duration.ofNanos(pathBacklogSumNanos / 20_000)).isLessThan(Duration.ofMillis(25));
    assertThat(Duration.ofNanos(maxPathBacklogNanos)).isLessThan(Duration.ofMillis(150));
  }

  @Test
  void admitsEveryConnectionSoonAfterAStallOfTheLeaders() {
    offerLoad(1, 5);
    foreignDelayNanos = Duration.ofMillis(500).toNanos();
    assertThat(offerLoad(1, 1)).isGreaterThan(800);
    foreignDelayNanos = 0;

    assertThat(offerLoad(1, 1)).isGreaterThan(850);
    offerLoad(1, 1);
    assertThat(offerLoad(1, 1)).isEqualTo(1_000);
  }

  @Test
  void keepsAdmittingBehindADelayThatItDoesNotCause() {
    foreignDelayNanos = Duration.ofSeconds(1).toNanos();
    offerLoad(1, 10);

    assertThat(offerLoad(1, 10)).isGreaterThan(10 * CAPACITY / 5);
  }

  /** Returns the accepted connections. Like a server, it also stops at a backlog of 10 ms. */
  private int offerLoad(int connectionsPerStep, int seconds) {
    int totalCount = 0;
    long minDelayNanos = Long.MAX_VALUE;
    for (long end = step + 1_000L * seconds; step < end; ) {
      long now = ++step * STEP_NANOS;
      int slot = (int) (step % DELAY_STEPS);
      addWork(acceptCounts[slot] * PAYMENT_NANOS);
      acceptCounts[slot] = 0;
      while (acceptCounts[slot] < connectionsPerStep
          && !pacer.isAboveRate(now)
          && backlogNanos < 10 * STEP_NANOS) {
        pacer.recordAccept(now);
        acceptCounts[slot]++;
        addWork(ACCEPT_NANOS);
      }
      totalCount += acceptCounts[slot];
      long workNanos = Math.min(backlogNanos, STEP_NANOS);
      busyNanos += workNanos;
      backlogNanos -= workNanos;
      maxBacklogNanos = Math.max(maxBacklogNanos, backlogNanos);
      pathBacklogNanos -= Math.min(pathBacklogNanos, STEP_NANOS);
      maxPathBacklogNanos = Math.max(maxPathBacklogNanos, pathBacklogNanos);
      pathBacklogSumNanos += pathBacklogNanos;
      minDelayNanos = Math.min(minDelayNanos, backlogNanos + pathBacklogNanos + foreignDelayNanos);
      if (step % STEPS_PER_WINDOW == 0) {
        balancer.endWindow(LoopBalancer.WINDOW.toNanos(), Duration.ofNanos(minDelayNanos));
        pacer.endWindow(LoopBalancer.WINDOW.toNanos(), balancer.getSaturation());
        minDelayNanos = Long.MAX_VALUE;
      }
    }
    return totalCount;
  }

  private void addWork(long loopNanos) {
    backlogNanos += loopNanos;
    pathBacklogNanos += (long) (pathCost * loopNanos);
  }
}
