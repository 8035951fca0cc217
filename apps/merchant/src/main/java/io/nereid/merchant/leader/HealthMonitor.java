package io.nereid.merchant.leader;

import io.nereid.merchant.RequestException;
import io.nereid.merchant.store.Database;
import io.nereid.merchant.store.Events;
import io.nereid.merchant.store.Lease;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Watches whether any server of the database records the channel's credits. */
public final class HealthMonitor {
  /** Longer than a takeover. */
  private static final Duration MAX_STALL = Duration.ofSeconds(10);

  private record Sample(Lease.State lease, long creditCursor, long creditSequence) {}

  private final Database database;
  private final ZoneMonitor zone;
  private @Nullable Sample previous;
  private volatile long heartbeatNanos = System.nanoTime();
  private volatile long progressNanos = heartbeatNanos;

  HealthMonitor(Database database, ZoneMonitor zone) {
    this.database = database;
    this.zone = zone;
  }

  /** For one thread. */
  void sampleProgress() {
    Sample current =
        new Sample(
            Lease.readState(database),
            database.call(sql -> new Events(sql).readCursors()).creditCursor(),
            zone.getCreditSequence());
    if (previous != null) {
      if (current.lease.epoch() == previous.lease.epoch()
          && current.lease.heartbeat() > previous.lease.heartbeat()) {
        heartbeatNanos = System.nanoTime();
      }
      if (current.creditCursor > previous.creditCursor
          || current.creditCursor >= previous.creditSequence) {
        progressNanos = System.nanoTime();
      }
    }
    previous = current;
  }

  /** Throws unless credits are being recorded. Thread-safe. */
  public void requireHealthy() {
    if (zone.isIsolated()) {
      throw new RequestException(
          RequestException.Code.UNAVAILABLE, "this server gets no answer from its zone");
    }
    requireRecent(heartbeatNanos, "no server has kept the lease");
    requireRecent(progressNanos, "credits are waiting, and none has been recorded");
  }

  private static void requireRecent(long nanoTime, String problem) {
    Duration age = Duration.ofNanos(System.nanoTime() - nanoTime);
    if (age.compareTo(MAX_STALL) > 0) {
      throw new RequestException(
          RequestException.Code.UNAVAILABLE, problem + " for " + age.toSeconds() + " s");
    }
  }
}
