package io.nereid.zone.replica;

import io.nereid.peer.ledger.LedgerClient;
import io.nereid.replication.ReplicatedLog;
import io.nereid.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * The median of the replicas' clocks, up to the latest time that another source supports. Block
 * time never falls, so two clocks that jump ahead must not move it. Owned by the event loop.
 */
final class BatchClock {
  /** How far the median may be ahead of the ledger's time, whose heads arrive with a delay. */
  private static final long MAX_LEAD_MILLIS = 5_000;

  private final EventLoop loop;
  private final LedgerClient ledger;

  /** The highest difference between a batch's time and the monotonic time of its execution. */
  private long batchOffsetMillis = Long.MIN_VALUE / 2;

  BatchClock(EventLoop loop, LedgerClient ledger) {
    this.loop = loop;
    this.ledger = ledger;
  }

  /** Time that has run on since a batch is no jump, so slow or stale sources cannot undo it. */
  void recordBatch(long timeMillis) {
    batchOffsetMillis = Math.max(batchOffsetMillis, timeMillis - getMonotonicMillis());
  }

  long getTimeMillis(ReplicatedLog log) {
    long median = log.getTimeMillis();
    long limit =
        Math.max(
            ledger.estimateTimeMillis().orElse(median) + MAX_LEAD_MILLIS,
            batchOffsetMillis + getMonotonicMillis());
    return median <= limit ? median : Math.max(limit, log.getEarliestTimeMillis());
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(loop.nanoTime());
  }
}
