package io.nereid.testkit.bench;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The servers' memory at the end of each minute of the measured interval. */
final class MemoryTimeline {
  private static final long MINUTE_NANOS = Duration.ofMinutes(1).toNanos();

  private final ServerMonitor monitor;
  private final long startTime;
  private final List<CompletableFuture<Map<String, Long>>> samples = new ArrayList<>();

  MemoryTimeline(ServerMonitor monitor, long startTime) {
    this.monitor = monitor;
    this.startTime = startTime;
  }

  /** Is called once a second, with {@link System#nanoTime}. */
  void sampleIfDue(long now) {
    if (now - startTime >= (samples.size() + 1) * MINUTE_NANOS) {
      samples.add(monitor.sampleMemory());
    }
  }

  /** Samples the last minute, which may be partial, and returns all samples. */
  List<Map<String, Long>> stop() {
    samples.add(monitor.sampleMemory());
    return samples.stream().map(CompletableFuture::join).toList();
  }
}
