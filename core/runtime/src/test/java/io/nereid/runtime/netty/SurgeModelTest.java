package io.nereid.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.netty.channel.Channel;
import io.netty.channel.local.LocalChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A gateway's admission on a model of one loop with a simulated clock. A visit costs part of its
 * time half a second after its handshake. A reset visit tries once more, as the SDK's does before
 * its shopper leaves.
 */
class SurgeModelTest implements AdmissionQueue.Server {
  private static final String BUG_RECORD = "journal/bugs/bug-surge-at-the-edge.md";
  private static final long VISIT_NANOS = 500_000;
  private static final long PAYMENT_DELAY_NANOS = Duration.ofMillis(500).toNanos();
  private static final long MIN_RETRY_DELAY_NANOS = Duration.ofMillis(500).toNanos();

  /** Visits a second. */
  private static final int CAPACITY = 2_000;

  /** For an accept and a reset, on separate machines (journal/gateway-overload.md). */
  private static final long MEASURED_REFUSAL_NANOS = 58_000;

  private final ModelLoop loop = new ModelLoop();
  private final AdmissionQueue queue = new AdmissionQueue(loop, loop.finalTasks::add, this);
  private final LoadShedder shedder = new LoadShedder();

  /** With the visit's first read. */
  private long handshakeNanos = 300_000;

  private long refusalNanos;
  private int paymentCount;
  private long maxPaymentWaitNanos;
  private int maxWaitingCount;

  SurgeModelTest() {
    queue.setShedder(shedder);
    queue.setBatching(true);
    Duration window = EdgeLimits.LOAD_WINDOW;
    loop.scheduleRepeating(window, () -> shedder.endWindow(window.toNanos(), loop.now));
  }

  @Test
  void admitsEveryConnectionBelowTheCapacityAndAgainThreeSecondsAfterASurge() {
    refusalNanos = MEASURED_REFUSAL_NANOS;
    offerLoad(CAPACITY / 2, 5);
    assertThat(queue.countResets()).isZero();

    offerLoad(3 * CAPACITY, 10);
    offerLoad(CAPACITY / 2, 3);
    long resetCount = queue.countResets();

    assertThat(offerLoad(CAPACITY / 2, 5)).isBetween(4_990, 5_010);
    assertThat(queue.countResets()).isPositive().isEqualTo(resetCount);
    assertThat(Duration.ofNanos(maxPaymentWaitNanos)).isLessThan(Duration.ofMillis(4));
  }

  @ParameterizedTest
  @ValueSource(longs = {150_000, 300_000})
  void keepsTheGoodputAtThreeTimesTheCapacityIfRefusalsAreFree(long handshakeNanos) {
    this.handshakeNanos = handshakeNanos;

    assertThat(measureSurge()).isGreaterThan(10 * CAPACITY * 9 / 10);
  }

  @Test
  void keepsAShortQueueIfRefusalsAreFree() {
    measureSurge();

    assertThat(Duration.ofNanos(maxPaymentWaitNanos)).isLessThan(Duration.ofMillis(20));
  }

  @Test
  void keepsShortQueuesAndSpendsAllTimeThatRefusalsLeaveOnVisits() {
    refusalNanos = MEASURED_REFUSAL_NANOS;
    offerLoad(3 * CAPACITY, 5);
    long priorResetCount = queue.countResets();

    long visitNanos = offerLoad(3 * CAPACITY, 10) * VISIT_NANOS;

    long resetNanos = (queue.countResets() - priorResetCount) * refusalNanos;
    assertThat(visitNanos + resetNanos).isGreaterThan(Duration.ofMillis(9_800).toNanos());
    assertThat(visitNanos).isGreaterThan(Duration.ofMillis(3_500).toNanos());
    assertThat(Duration.ofNanos(maxPaymentWaitNanos)).isLessThan(Duration.ofMillis(25));
    // The arrivals of 30 ms, retries included.
    assertThat(maxWaitingCount).isLessThan(6 * CAPACITY * 30 / 1_000);
  }

  @Test
  @ExpectedToFail(value = BUG_RECORD, withExceptions = AssertionError.class)
  void keepsTheGoodputAtThreeTimesTheCapacityWithTheMeasuredCostOfARefusal() {
    refusalNanos = MEASURED_REFUSAL_NANOS;

    assertThat(measureSurge()).isGreaterThan(10 * CAPACITY * 9 / 10);
  }

  @Test
  @ExpectedToFail(value = BUG_RECORD, withExceptions = AssertionError.class)
  void keepsAShortQueueIfMostOfAVisitsCostFollowsItsHandshake() {
    handshakeNanos = 150_000;

    measureSurge();

    assertThat(Duration.ofNanos(maxPaymentWaitNanos)).isLessThan(Duration.ofMillis(20));
  }

  @Override
  public int countAdmissible() {
    return EdgeLimits.ADMISSIONS_PER_ITERATION;
  }

  @Override
  public int countFreeConnections() {
    return Integer.MAX_VALUE;
  }

  @Override
  public void admit(Channel channel) {
    loop.now += handshakeNanos;
    long dueTime = loop.now + PAYMENT_DELAY_NANOS;
    loop.addEvent(
        dueTime,
        () -> {
          maxPaymentWaitNanos = Math.max(maxPaymentWaitNanos, loop.now - dueTime);
          loop.now += VISIT_NANOS - handshakeNanos;
          paymentCount++;
        });
  }

  /** Returns the payments in 10 s at three times the capacity, after its first 5 s. */
  private int measureSurge() {
    offerLoad(3 * CAPACITY, 5);
    return offerLoad(3 * CAPACITY, 10);
  }

  /** Returns the payments that were served meanwhile, and leaves their maxima in the fields. */
  private int offerLoad(int visitsPerSecond, int seconds) {
    paymentCount = 0;
    maxPaymentWaitNanos = 0;
    maxWaitingCount = 0;
    long startTime = loop.now;
    for (long index = 0; index < (long) visitsPerSecond * seconds; index++) {
      connectAt(startTime + index * 1_000_000_000 / visitsPerSecond, true);
    }
    while (loop.now - startTime < Duration.ofSeconds(seconds).toNanos()) {
      loop.runIteration();
      maxWaitingCount = Math.max(maxWaitingCount, queue.countWaiting());
    }
    return paymentCount;
  }

  private void connectAt(long time, boolean mayRetry) {
    loop.addEvent(
        time,
        () ->
            queue.add(
                new LocalChannel() {
                  @Override
                  protected void doClose() {
                    loop.now += refusalNanos;
                    if (mayRetry) {
                      long jitterNanos = loop.getRandom().nextLong(MIN_RETRY_DELAY_NANOS);
                      connectAt(loop.now + MIN_RETRY_DELAY_NANOS + jitterNanos, false);
                    }
                  }
                }));
  }

  /**
   * An iteration runs the input and timers that were due at its start, and then its final tasks.
   */
  private static final class ModelLoop implements EventLoop {
    private record Event(long time, long index, Runnable task) {}

    final Queue<Runnable> finalTasks = new ArrayDeque<>();
    private final Queue<Event> events =
        new PriorityQueue<>(Comparator.comparingLong(Event::time).thenComparingLong(Event::index));
    private final RandomGenerator random = new SplittableRandom(1);
    private long eventCount;
    long now;

    void addEvent(long time, Runnable task) {
      events.add(new Event(time, eventCount++, task));
    }

    void runIteration() {
      now = Math.max(now, events.element().time);
      long pollTime = now;
      while (!events.isEmpty() && events.element().time <= pollTime) {
        events.remove().task.run();
      }
      while (!finalTasks.isEmpty()) {
        finalTasks.remove().run();
      }
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
      addEvent(now + delay.toNanos(), task);
      return () -> {
        throw new UnsupportedOperationException("the model cancels no timer");
      };
    }

    @Override
    public void execute(Runnable task) {
      addEvent(now, task);
    }

    @Override
    public long nanoTime() {
      return now;
    }

    @Override
    public long currentTimeMillis() {
      return now / 1_000_000;
    }

    @Override
    public RandomGenerator getRandom() {
      return random;
    }

    @Override
    public <T> void compute(Supplier<T> work, Consumer<T> callback) {
      throw new UnsupportedOperationException("the model has no workers");
    }

    @Override
    public void runBlocking(Runnable work, Runnable callback) {
      throw new UnsupportedOperationException("the model has no workers");
    }

    @Override
    public int getWorkerCount() {
      return 0;
    }
  }
}
