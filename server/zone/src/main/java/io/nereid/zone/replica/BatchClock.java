package io.nereid.zone.replica;

import io.nereid.peer.ledger.LedgerClient;
import io.nereid.replication.ReplicatedLog;
import io.nereid.runtime.EventLoop;
import io.nereid.zone.ZoneLimits;
import java.util.concurrent.TimeUnit;

/**
 * The median of the replicas' clocks, up to the latest time that another source supports. Block
 * time never falls, so two clocks that jump ahead must not move it. Owned by the event loop.
 */
final class BatchClock {
  private final EventLoop loop;
  private final LedgerClient ledger;
  private final boolean isLedgerOnReplicaHost;

  /** The highest difference between a batch's time and the monotonic time of its execution. */
  private long batchOffsetMillis = Long.MIN_VALUE / 2;

  /** False while {@link #batchOffsetMillis} may be from a replay, which omits the downtime. */
  private boolean isContinuous;

  BatchClock(EventLoop loop, LedgerClient ledger, boolean isLedgerOnReplicaHost) {
    this.loop = loop;
    this.ledger = ledger;
    this.isLedgerOnReplicaHost = isLedgerOnReplicaHost;
  }

  /** Time that has run on since a batch is no jump, so slow or stale sources cannot undo it. */
  void recordBatch(long timeMillis) {
    batchOffsetMillis = Math.max(batchOffsetMillis, timeMillis - getMonotonicMillis());
  }

  /** Records whether the batches have reached the median of three clocks, or the later of two. */
  void checkContinuity(ReplicatedLog log) {
    long time = log.hasAllClocks() ? log.getTimeMillis() : log.getLatestTimeMillis();
    isContinuous |=
        log.hasPeerClock() && time <= extrapolateBatchTime() + ZoneLimits.MAX_CLOCK_LEAD_MILLIS;
  }

  long getTimeMillis(ReplicatedLog log) {
    if (!log.hasAllClocks()) {
      // The batches' time replaces the missing clock in the median, and the ledger's adds a
      // downtime that it may omit.
      long earliest = log.getEarliestTimeMillis();
      long ledgerTime =
          isContinuous || isLedgerOnReplicaHost
              ? earliest
              : ledger.estimateTimeMillis().orElse(earliest);
      return Math.max(
          earliest,
          Math.min(Math.max(ledgerTime, extrapolateBatchTime()), log.getLatestTimeMillis()));
    }
    long median = log.getTimeMillis();
    long ledgerLimit =
        ledger.estimateTimeMillis().orElse(median) + ZoneLimits.MAX_CLOCK_LEAD_MILLIS;
    long batchTime = extrapolateBatchTime();
    // After a downtime only the ledger's clock can outvote the median. It must not if it is a
    // replica's clock again, or if the last batch shows that it is slow.
    if (!isContinuous
        && (isLedgerOnReplicaHost || ledgerLimit + ZoneLimits.MAX_CLOCK_LEAD_MILLIS < batchTime)) {
      return median;
    }
    long limit = Math.max(ledgerLimit, batchTime);
    return median <= limit ? median : Math.max(limit, log.getEarliestTimeMillis());
  }

  private long extrapolateBatchTime() {
    return batchOffsetMillis + getMonotonicMillis();
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(loop.nanoTime());
  }
}
