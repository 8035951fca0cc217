package io.nereid.cluster.node;

import io.nereid.runtime.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * The share of the CPU time that this host demands and its hypervisor gives to other virtual
 * machines, averaged over about 8 s. Unlike a latency, it does not rise with the node's own load.
 * Owned by the event loop.
 */
final class CpuSteal {
  private static final Path STATISTICS_FILE = Path.of("/proc/stat");
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final double DECAY = 7.0 / 8;

  /** A quarter of a core, in ticks of 10 ms. The share of a smaller demand is mostly noise. */
  private static final double MIN_DEMAND_TICKS = 25 / (1 - DECAY);

  private long lastBusyTicks = -1;
  private long lastStolenTicks;
  private double busyTicks;
  private double stolenTicks;

  /** Starts sampling. The share stays 0 on a system other than Linux. */
  static CpuSteal start(EventLoop loop) {
    CpuSteal steal = new CpuSteal();
    if (Files.isReadable(STATISTICS_FILE)) {
      loop.scheduleRepeating(PERIOD, steal::readSample);
    }
    return steal;
  }

  int getPercent() {
    return (int)
        Math.round(100 * stolenTicks / Math.max(MIN_DEMAND_TICKS, busyTicks + stolenTicks));
  }

  private void readSample() {
    try (Stream<String> lines = Files.lines(STATISTICS_FILE)) {
      lines.findFirst().ifPresent(this::addSample);
    } catch (IOException | UncheckedIOException e) {
      // For example, no file descriptor is free. The next sample covers this period too.
    }
  }

  /** Takes the line {@code cpu user nice system idle iowait irq softirq steal ...} of proc(5). */
  void addSample(String line) {
    long[] ticks =
        Arrays.stream(line.split(" +", -1)).skip(1).limit(8).mapToLong(Long::parseLong).toArray();
    long busy = ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6];
    if (lastBusyTicks >= 0) {
      busyTicks = DECAY * busyTicks + Math.max(0, busy - lastBusyTicks);
      // A live migration can set the counter back.
      stolenTicks = DECAY * stolenTicks + Math.max(0, ticks[7] - lastStolenTicks);
    }
    lastBusyTicks = busy;
    lastStolenTicks = ticks[7];
  }
}
