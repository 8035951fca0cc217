package io.nereid.runtime.netty;

import io.nereid.runtime.http.EdgeLoad;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides which new connections a gateway leaves to the others. It deflects those that it has no
 * time for, and a share of all while it is much slower than its peers. Once most peers are full
 * too, a client's next attempt would only add to the overload, so the client is told to back off
 * instead (journal/gateway-overload.md). Owned by the listener's loop.
 */
final class LoadShedder {
  /** A burst is served however long that takes. Only load that lasts so many windows is shed. */
  private static final int MIN_LOADED_WINDOW_COUNT = 10;

  private static final int MIN_CONNECTIONS_PER_SECOND = 100;

  /** A queue that empties within this time follows a stall, and not an overload. */
  private static final Duration MIN_BACKLOG_TIME = Duration.ofMillis(100);

  /**
   * Linux acknowledges a ClientHello after 40 ms, with one more packet. In an overload, a
   * connection also waits a long iteration for its accept, and one for its refusal.
   */
  private static final Duration MAX_WAIT = Duration.ofMillis(10);

  /** A gateway is full while more than this share of its connections expire. */
  private static final double MIN_FULL_SHARE = 0.1;

  /** A shorter delay is not worth a second connection. */
  private static final Duration MIN_SLOW_DELAY = Duration.ofMillis(3);

  /** A gateway is slow if its delay exceeds the median by this factor. */
  private static final double MAX_DELAY_RATIO = 1.5;

  /** Keeps enough rounds to measure the delay. */
  private static final double MAX_DEFLECTED_SHARE = 0.8;

  /** For each window. A visit's work follows its accept, so larger steps would oscillate. */
  private static final double MAX_SHARE_INCREASE = 0.08;

  private static final double MAX_SHARE_DECREASE = 0.04;
  private static final Duration PEER_LOAD_LIFETIME = Duration.ofSeconds(2);

  private volatile boolean isDeflectingWhenSlow = true;
  private @Nullable EdgeLoad peerLoad;
  private long peerLoadTime;
  private int arrivalCount;
  private int expiredCount;
  private int roundCount;
  private long totalDelayNanos;
  private int loadedWindowCount;
  private double delayNanos;
  private double expiredShare;
  private double deflectedShare;
  private double deflectionCredit;

  /** Thread-safe. */
  void setDeflectingWhenSlow(boolean isDeflecting) {
    isDeflectingWhenSlow = isDeflecting;
  }

  /** Counts a new connection, and returns true if another gateway should serve it. */
  boolean recordArrival() {
    arrivalCount++;
    deflectionCredit += deflectedShare;
    boolean isDeflected = deflectionCredit >= 1;
    deflectionCredit -= isDeflected ? 1 : 0;
    return isDeflected;
  }

  /** Counts a round of admissions that ran {@code latenessNanos} after it was due. */
  void recordRound(long latenessNanos) {
    roundCount++;
    totalDelayNanos += latenessNanos;
  }

  /**
   * Returns true, and counts it, if a connection must leave the queue.
   *
   * @param backlogNanos the time since the queue was last empty
   */
  boolean tryExpire(long waitNanos, long backlogNanos) {
    boolean isExpired =
        hasLoad() && backlogNanos >= MIN_BACKLOG_TIME.toNanos() && waitNanos > MAX_WAIT.toNanos();
    expiredCount += isExpired ? 1 : 0;
    return isExpired;
  }

  /** Returns false if most other gateways are full, or their load is unknown. */
  boolean havePeersCapacity() {
    return peerLoad != null && !peerLoad.isFull();
  }

  @Nullable EdgeLoad getLoad() {
    return loadedWindowCount == 0
        ? null
        : new EdgeLoad((int) (delayNanos / 1_000), expiredShare > MIN_FULL_SHARE);
  }

  void setPeerLoad(EdgeLoad median, long now) {
    peerLoad = median;
    peerLoadTime = now;
  }

  /** Must be called about every {@link LoopBalancer#WINDOW}. */
  void endWindow(long windowNanos, long now) {
    boolean isLoaded = arrivalCount * 1e9 >= MIN_CONNECTIONS_PER_SECOND * (double) windowNanos;
    loadedWindowCount =
        Math.clamp(loadedWindowCount + (isLoaded ? 1 : -1), 0, 2 * MIN_LOADED_WINDOW_COUNT);
    delayNanos = smoothRatio(delayNanos, totalDelayNanos, roundCount);
    expiredShare = smoothRatio(expiredShare, Math.min(expiredCount, arrivalCount), arrivalCount);
    arrivalCount = 0;
    expiredCount = 0;
    roundCount = 0;
    totalDelayNanos = 0;
    if (now - peerLoadTime > PEER_LOAD_LIFETIME.toNanos()) {
      peerLoad = null;
    }
    deflectedShare = computeDeflectedShare();
  }

  private double computeDeflectedShare() {
    if (!isDeflectingWhenSlow || peerLoad == null || peerLoad.isFull() || !hasLoad()) {
      return 0;
    }
    double maxDelayNanos =
        Math.max(
            (double) MIN_SLOW_DELAY.toNanos(), MAX_DELAY_RATIO * 1_000 * peerLoad.delayMicros());
    double excess = delayNanos / maxDelayNanos - 1;
    double step = Math.min(1, excess) * (excess > 0 ? MAX_SHARE_INCREASE : MAX_SHARE_DECREASE);
    return Math.clamp(deflectedShare + step, 0, MAX_DEFLECTED_SHARE);
  }

  private boolean hasLoad() {
    return loadedWindowCount >= MIN_LOADED_WINDOW_COUNT;
  }

  private static double smoothRatio(double prior, long total, int count) {
    return prior + LoopBalancer.SMOOTHING * ((double) total / Math.max(1, count) - prior);
  }
}
