package io.nereid.client.wallet;

import io.nereid.client.store.StoredZoneTime;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.runtime.EventLoop;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * A lower bound on the zone's time, from its last report and the monotonic clock. The wall clock
 * alone never dates an expiry: a transfer dated too far ahead would be neither accepted nor
 * abandoned until that date.
 */
final class ZoneClock {
  /** After a leader whose clock was ahead, zone time runs at 7/8 speed: 7.5 s less in this age. */
  private static final Duration MAX_SAMPLE_AGE = Duration.ofMinutes(1);

  private final EventLoop loop;
  private final StoredZoneTime stored;
  private long sampleMillis;
  private long sampleNanoTime;
  private boolean isCurrent;
  private boolean needsReport;

  ZoneClock(EventLoop loop, StoredZoneTime stored) {
    this.loop = loop;
    this.stored = stored;
  }

  /**
   * Returns false if the zone must be asked for its time, before a state after {@code
   * latestSequence}.
   */
  boolean trySynchronize(long latestSequence) {
    if (!isSynchronized() && !needsReport && !stored.isChannelShared(latestSequence)) {
      stored
          .estimateTime(getMonotonicMillis(), loop.currentTimeMillis())
          .ifPresent(this::setSample);
    }
    return isSynchronized();
  }

  private boolean isSynchronized() {
    return isCurrent && loop.nanoTime() - sampleNanoTime < MAX_SAMPLE_AGE.toNanos();
  }

  long getTimeMillis() {
    return sampleMillis + TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - sampleNanoTime);
  }

  /** Takes the zone's report of its time. */
  void setTime(long zoneTimeMillis) {
    needsReport = false;
    stored.recordTime(zoneTimeMillis, getMonotonicMillis());
    setSample(zoneTimeMillis);
  }

  private long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(loop.nanoTime());
  }

  private void setSample(long zoneTimeMillis) {
    sampleMillis = zoneTimeMillis;
    sampleNanoTime = loop.nanoTime();
    isCurrent = true;
  }

  /** Uses a block's time, which may be old, only if it shows that the estimate is behind. */
  void observeBlock(BlockHeader header) {
    if (isCurrent && header.time() > getTimeMillis()) {
      setSample(header.time());
    }
  }

  /** Makes the next signature wait for an answer from the zone. */
  void invalidate() {
    isCurrent = false;
    needsReport = true;
  }
}
