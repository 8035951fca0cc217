package io.nereid.merchant.leader;

import io.nereid.client.ChannelViewer;
import io.nereid.client.Connection;
import io.nereid.client.ZoneSealedException;
import io.nereid.protocol.api.ChannelView;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.ledger.LedgerHead;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Samples the channel's view and the network's clock, for as long as the server runs. Thread-safe.
 */
public final class ZoneMonitor {
  private static final Duration LEDGER_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration MAX_SILENCE = Duration.ofSeconds(5);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration CLOCK_INTERVAL = Duration.ofMinutes(1);

  /** After an outage of the zone, a leader has this long to notice its end. */
  private static final Duration MIN_CONTACT = Duration.ofSeconds(3);

  private record Sample(ChannelView view, long nanoTime) {}

  private record ClockSample(Instant time, long nanoTime) {
    Duration computeAge() {
      return Duration.ofNanos(System.nanoTime() - nanoTime);
    }
  }

  private final Connection connection;
  private final ChannelViewer viewer;
  private final CompletableFuture<Void> firstViewRead = new CompletableFuture<>();
  private final CompletableFuture<Void> firstClockRead = new CompletableFuture<>();
  private volatile @Nullable ClockSample clock;
  private volatile @Nullable Sample sample;
  private volatile @Nullable LedgerHead frozenHead;
  private volatile long creditSequence;
  private volatile long answerNanos = System.nanoTime();
  private volatile long failureNanos = answerNanos;
  private volatile boolean isSealed;

  ZoneMonitor(Connection connection, ChannelViewer viewer) {
    this.connection = connection;
    this.viewer = viewer;
  }

  void sampleView() {
    try {
      creditSequence = Math.max(creditSequence, readCreditSequence());
      answerNanos = System.nanoTime();
    } catch (RuntimeException e) {
      failureNanos = System.nanoTime();
      throw e;
    } finally {
      firstViewRead.complete(null);
    }
  }

  private long readCreditSequence() {
    try {
      ChannelView view = viewer.getView();
      sample = new Sample(view, System.nanoTime());
      return view.creditSequence();
    } catch (ZoneSealedException _) {
      isSealed = true;
      CreditRecord latest = viewer.withWatchtowers().getEvidence().credit();
      return latest == null ? 0 : latest.getCreditSequence();
    }
  }

  void sampleClock() {
    try {
      ClockSample latest = clock;
      if (latest == null || latest.computeAge().compareTo(CLOCK_INTERVAL) > 0) {
        Instant time = connection.await(() -> connection.getNetwork().getClock().fetchTime());
        clock = new ClockSample(time, System.nanoTime());
      }
    } finally {
      firstClockRead.complete(null);
    }
  }

  void sampleLedger() {
    if (isSealed && frozenHead == null) {
      LedgerHead head =
          connection.await(() -> connection.getNetwork().getLedger().getHead(LEDGER_TIMEOUT));
      int zone = viewer.getAddress().zone();
      frozenHead = head.hasZone(zone) && head.getDisputes(zone).isFrozen() ? head : null;
    }
  }

  /** Ends the waits for first reads, which a closing server may never make. */
  void releaseWaiters() {
    firstViewRead.complete(null);
    firstClockRead.complete(null);
  }

  /** Returns true once the first read has succeeded or failed. */
  boolean isStarted() {
    return firstViewRead.isDone();
  }

  /** Returns true once the zone has answered, or is known to be sealed. */
  public boolean hasAnswered() {
    return sample != null || isSealed;
  }

  boolean isSealed() {
    return isSealed;
  }

  /** Returns a ledger head in which the books of the sealed zone can no longer rise. */
  @Nullable LedgerHead findFrozenHead() {
    return frozenHead;
  }

  /** Returns true if the zone, or after its seal a watchtower, has not answered for a while. */
  boolean isIsolated() {
    return System.nanoTime() - answerNanos > MAX_SILENCE.toNanos();
  }

  boolean hasSteadyContact() {
    return !isIsolated() && answerNanos - failureNanos > MIN_CONTACT.toNanos();
  }

  /** Returns the latest credit that is known to exist, or 0. It waits for the first read. */
  public long getCreditSequence() {
    firstViewRead.join();
    return creditSequence;
  }

  /**
   * Returns the median of the zone's time, one node's and this machine's, so that no single clock
   * moves it. Until both have answered it is the time of the one that has, or else this machine's.
   * It waits for the first reads.
   */
  public Instant getNetworkTime() {
    waitForFirstReads();
    ClockSample latest = clock;
    if (latest == null) {
      return sample == null ? Instant.now() : Instant.ofEpochMilli(estimateTime());
    }
    Instant nodeTime = latest.time.plus(latest.computeAge());
    return sample == null
        ? nodeTime
        : computeMedian(Instant.ofEpochMilli(estimateTime()), nodeTime, Instant.now());
  }

  /**
   * Returns true once {@link #getNetworkTime} may date events and payments. After a seal nothing is
   * paid or pruned, so any time may.
   */
  boolean hasNetworkTime() {
    return clock != null || hasAnswered();
  }

  void waitForFirstReads() {
    firstClockRead.join();
    firstViewRead.join();
  }

  void waitForNetworkTime() throws InterruptedException {
    while (!hasNetworkTime()) {
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private static Instant computeMedian(Instant first, Instant second, Instant third) {
    return Stream.of(first, second, third).sorted().toList().get(1);
  }

  @Nullable ChannelView findLatestView() {
    Sample latest = sample;
    return latest == null ? null : latest.view;
  }

  /** Returns a time that no later block is before. */
  long getMinBlockTime() {
    ChannelView view = findLatestView();
    return view == null ? 0 : view.computeMinBlockTime();
  }

  /** Returns 0 until the zone has answered. */
  long estimateTime() {
    Sample latest = sample;
    return latest == null
        ? 0
        : latest.view.zoneTime()
            + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - latest.nanoTime);
  }
}
