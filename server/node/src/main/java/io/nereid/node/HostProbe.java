package io.nereid.node;

import com.sun.management.OperatingSystemMXBean;
import io.nereid.replication.ServerLatency;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Measures this process's share of its machine, apart from any event loop's queue. Thread-safe. */
final class HostProbe implements ServerLatency.Probe {
  private static final long PERIOD_NANOS = Duration.ofMillis(20).toNanos();
  private static final int SMOOTHING_DIVISOR = 32;

  private final AtomicLong meanLatenessNanos = new AtomicLong();

  private HostProbe() {}

  static HostProbe start() {
    HostProbe probe = new HostProbe();
    Thread.ofPlatform().name("host-probe").daemon().start(probe::measureLateness);
    return probe;
  }

  @Override
  public long getCpuNanosPerCore() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime()
        / Runtime.getRuntime().availableProcessors();
  }

  @Override
  public OptionalLong findLatenessNanos() {
    return OptionalLong.of(meanLatenessNanos.get());
  }

  private void measureLateness() {
    while (true) {
      long dueNanos = System.nanoTime() + PERIOD_NANOS;
      LockSupport.parkNanos(PERIOD_NANOS);
      long lateNanos = Math.max(0, System.nanoTime() - dueNanos);
      meanLatenessNanos.updateAndGet(mean -> mean + (lateNanos - mean) / SMOOTHING_DIVISOR);
    }
  }
}
