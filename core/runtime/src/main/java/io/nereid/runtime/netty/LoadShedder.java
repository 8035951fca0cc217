package io.nereid.runtime.netty;

import io.nereid.runtime.http.EdgeLoad;
import org.jspecify.annotations.Nullable;

/**
 * Decides which new connections a gateway leaves to the others. It deflects those that it has no
 * time for, and a share of all while it is much slower than its peers. Once most peers are full
 * too, a client's next attempt would only add to the overload, so the client is told to back off
 * instead (journal/gateway-overload.md). Owned by the listener's loop.
 */
final class LoadShedder {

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
        hasLoad()
            && backlogNanos >= EdgeLimits.MIN_BACKLOG_TIME.toNanos()
            && waitNanos > EdgeLimits.MAX_OVERLOAD_WAIT.toNanos();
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
        : new EdgeLoad((int) (delayNanos / 1_000), expiredShare > EdgeLimits.MIN_FULL_SHARE);
  }

  void setPeerLoad(EdgeLoad median, long now) {
    peerLoad = median;
    peerLoadTime = now;
  }

  /** Must be called about every {@link EdgeLimits#LOAD_WINDOW}. */
  void endWindow(long windowNanos, long now) {
    boolean isLoaded =
        arrivalCount * 1e9 >= EdgeLimits.MIN_LOADED_CONNECTIONS_PER_SECOND * (double) windowNanos;
    loadedWindowCount =
        Math.clamp(
            loadedWindowCount + (isLoaded ? 1 : -1), 0, 2 * EdgeLimits.MIN_LOADED_WINDOW_COUNT);
    delayNanos = smoothRatio(delayNanos, totalDelayNanos, roundCount);
    expiredShare = smoothRatio(expiredShare, Math.min(expiredCount, arrivalCount), arrivalCount);
    arrivalCount = 0;
    expiredCount = 0;
    roundCount = 0;
    totalDelayNanos = 0;
    if (now - peerLoadTime > EdgeLimits.PEER_LOAD_LIFETIME.toNanos()) {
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
            (double) EdgeLimits.MIN_SLOW_DELAY.toNanos(),
            EdgeLimits.MAX_DELAY_RATIO * 1_000 * peerLoad.delayMicros());
    double excess = delayNanos / maxDelayNanos - 1;
    double step =
        Math.min(1, excess)
            * (excess > 0 ? EdgeLimits.MAX_SHARE_INCREASE : EdgeLimits.MAX_SHARE_DECREASE);
    return Math.clamp(deflectedShare + step, 0, EdgeLimits.MAX_DEFLECTED_SHARE);
  }

  private boolean hasLoad() {
    return loadedWindowCount >= EdgeLimits.MIN_LOADED_WINDOW_COUNT;
  }

  private static double smoothRatio(double prior, long total, int count) {
    return prior + EdgeLimits.LOAD_SMOOTHING * ((double) total / Math.max(1, count) - prior);
  }
}
