package io.nereid.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A model of one loop, whose visits cost most of their time half a second after their accept. */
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

  /** Returns the accepted connections. Like a server, it also stops at a backlog of 10 ms. */
  private int offerLoad(int connectionsPerStep, int seconds) {
    int totalCount = 0;
    for (long end = step + 1_000L * seconds; step < end; ) {
      long now = ++step * STEP_NANOS;
      int slot = (int) (step % DELAY_STEPS);
      backlogNanos += acceptCounts[slot] * PAYMENT_NANOS;
      acceptCounts[slot] = 0;
      while (acceptCounts[slot] < connectionsPerStep
          && !pacer.isAboveRate(now)
          && backlogNanos < 10 * STEP_NANOS) {
        pacer.recordAccept(now);
        acceptCounts[slot]++;
        backlogNanos += ACCEPT_NANOS;
      }
      totalCount += acceptCounts[slot];
      long workNanos = Math.min(backlogNanos, STEP_NANOS);
      busyNanos += workNanos;
      backlogNanos -= workNanos;
      maxBacklogNanos = Math.max(maxBacklogNanos, backlogNanos);
      if (step % STEPS_PER_WINDOW == 0) {
        balancer.endWindow(LoopBalancer.WINDOW.toNanos());
        pacer.endWindow(LoopBalancer.WINDOW.toNanos(), balancer.getSaturation());
      }
    }
    return totalCount;
  }
}
