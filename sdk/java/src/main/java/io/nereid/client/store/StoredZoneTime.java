package io.nereid.client.store;

import io.nereid.client.store.KeyValueLog.TrieKey;
import io.nereid.protocol.core.Int128;
import java.time.Duration;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A time that the zone has reported, with the monotonic clock's reading then. It lets a new process
 * date a transfer without a request (journal/home-zone.md). All times are in milliseconds.
 */
public final class StoredZoneTime {
  private static final TrieKey KEY = TrieKey.ofName("zone-time");
  private static final TrieKey FOREIGN_SEQUENCE_KEY = TrieKey.ofName("foreign-sequence");

  /** A drift of 100 ppm then stays below the 10 s by which an expiry may be too late. */
  private static final long MAX_AGE = Duration.ofHours(24).toMillis();

  /** Most reads then write nothing. */
  private static final long RENEWAL_AGE = Duration.ofHours(1).toMillis();

  private static final long MAX_DISAGREEMENT = 2_000;

  /** The monotonic clock may be negative. */
  record Sample(long zoneTime, Int128 monotonicTime) {}

  private final KeyValueLog log;
  private @Nullable Sample sample;
  private long foreignSequence;

  StoredZoneTime(KeyValueLog log) {
    this.log = log;
    this.sample = log.get(KEY, Sample.class);
    this.foreignSequence =
        Objects.requireNonNullElse(log.get(FOREIGN_SEQUENCE_KEY, Long.class), 0L);
  }

  /** The next commit stores it. */
  public void recordTime(long zoneTime, long monotonicTime) {
    if (projectTime(monotonicTime, RENEWAL_AGE, zoneTime, MAX_DISAGREEMENT / 4).isEmpty()) {
      sample = new Sample(zoneTime, Int128.of(monotonicTime));
      log.put(KEY, Sample.class, sample);
    }
  }

  /**
   * Returns the zone's time if the sample's projection and the wall clock agree on it. A reboot, a
   * suspension or a step of the wall clock affects only one of them.
   */
  public OptionalLong estimateTime(long monotonicTime, long wallTime) {
    return projectTime(monotonicTime, MAX_AGE, wallTime, MAX_DISAGREEMENT);
  }

  /** Records a state that this store was not waiting for, and so probably another device's. */
  public void recordForeignState(long sequence) {
    foreignSequence = sequence;
    log.put(FOREIGN_SEQUENCE_KEY, Long.class, sequence);
  }

  /**
   * Returns whether another device made one of the two payments up to {@code latestSequence}. A
   * transfer without a read would then likely conflict, which costs more than the read.
   */
  public boolean isChannelShared(long latestSequence) {
    return foreignSequence > 0 && latestSequence < foreignSequence + 2;
  }

  private OptionalLong projectTime(
      long monotonicTime, long maxAge, long otherTime, long tolerance) {
    if (sample == null) {
      return OptionalLong.empty();
    }
    long age = monotonicTime - sample.monotonicTime.toLongExact();
    long projected = sample.zoneTime + age;
    return age >= 0 && age <= maxAge && Math.abs(projected - otherTime) <= tolerance
        ? OptionalLong.of(Math.min(projected, otherTime))
        : OptionalLong.empty();
  }
}
