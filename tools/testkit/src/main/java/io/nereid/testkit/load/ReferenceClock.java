package io.nereid.testkit.load;

import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ServerGroup;
import io.nereid.runtime.EventLoop;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.Map;

/**
 * One clock for the generators of all machines, whose own differ by more than a payment takes. It
 * is the ledger's, estimated as NTP does: from the recent probe with the shortest round trip, and
 * within half of that. Thread-safe.
 */
public final class ReferenceClock {
  private static final Duration PROBE_PERIOD = Duration.ofMillis(250);
  private static final int MAX_SAMPLES = 40;

  private record Sample(long roundTripMicros, long offsetMicros) {}

  /** The body of {@code GET /v1/time}. */
  private record Time(long timeMicros) {}

  private final Deque<Sample> samples = new ArrayDeque<>();
  private volatile long offsetMicros;

  /** Returns this machine's time, in Unix microseconds. */
  public static long readLocalMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  /** Starts to probe the ledger. Until then, this is the machine's own clock. */
  public void followLedger(NetworkClient network) {
    EventLoop loop = network.getLoop();
    ServerGroup ledger = network.getLedgerNodes();
    loop.execute(() -> loop.scheduleRepeating(PROBE_PERIOD, () -> probe(loop, ledger)));
  }

  /** Returns what is added to {@link #readLocalMicros} to get this clock's time. */
  public long getOffsetMicros() {
    return offsetMicros;
  }

  /** Converts a {@link System#nanoTime}. */
  long toMicros(long nanoTime) {
    return readLocalMicros() + offsetMicros + (nanoTime - System.nanoTime()) / 1_000;
  }

  private void probe(EventLoop loop, ServerGroup ledger) {
    long sendMicros = readLocalMicros();
    Futures.observe(
        loop,
        ledger.getJson("/v1/time", Map.of(), Time.class, PROBE_PERIOD),
        time -> {
          long roundTrip = readLocalMicros() - sendMicros;
          samples.add(new Sample(roundTrip, time.timeMicros - sendMicros - roundTrip / 2));
          if (samples.size() > MAX_SAMPLES) {
            samples.remove();
          }
          offsetMicros =
              Collections.min(samples, Comparator.comparingLong(Sample::roundTripMicros))
                  .offsetMicros;
        },
        _ -> {});
  }
}
