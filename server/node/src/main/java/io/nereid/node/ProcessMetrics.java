package io.nereid.node;

import io.nereid.runtime.EventLoop;
import io.nereid.runtime.metrics.Metrics;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** The metrics that every node has, whatever its role. */
final class ProcessMetrics {
  private static final Duration LAG_PROBE_PERIOD = Duration.ofMillis(500);
  private static final Path PROCESS_STATUS_FILE = Path.of("/proc/self/status");

  private ProcessMetrics() {}

  static void registerNode(Metrics metrics, EventLoop loop, X509Certificate certificate) {
    metrics.registerGauge(
        "nereid_certificate_expiry_time_seconds",
        "Unix time at which the node's certificate expires.",
        () -> certificate.getNotAfter().toInstant().getEpochSecond());
    LongConsumer lag =
        metrics.registerTimer("nereid_event_loop_lag_seconds", "How late a timer runs.");
    loop.execute(() -> probeLag(loop, lag));
  }

  /** Registers the metrics that the replicas of a zone server have in common. */
  static void registerProcess(Metrics metrics, Path dataDirectory) {
    Runtime runtime = Runtime.getRuntime();
    long startSeconds = System.currentTimeMillis() / 1000;
    metrics.registerGauge(
        "process_start_time_seconds", "Unix time of the node's start.", () -> startSeconds);
    metrics.registerCounter(
        "nereid_process_cpu_milliseconds_total",
        "User and system CPU time.",
        () -> ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis());
    metrics.registerGauge(
        "nereid_heap_used_bytes",
        "Heap in use, garbage included.",
        () -> runtime.totalMemory() - runtime.freeMemory());
    metrics.registerGauge("nereid_heap_max_bytes", "The heap limit.", runtime::maxMemory);
    metrics.registerGauge(
        "nereid_disk_available_bytes",
        "Free space for the data directory.",
        dataDirectory.toFile()::getUsableSpace);
    metrics.registerGauge(
        "nereid_disk_size_bytes",
        "The size of the data directory's file system.",
        dataDirectory.toFile()::getTotalSpace);
    metrics.registerCounter(
        "nereid_gc_milliseconds_total",
        "Time spent in garbage collection.",
        () ->
            ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum());
    if (Files.exists(PROCESS_STATUS_FILE)) {
      metrics.registerGauge(
          "process_resident_memory_bytes",
          "Resident memory, in and outside the heap.",
          ProcessMetrics::readResidentBytes);
    }
  }

  /** Returns 0 if the file cannot be read, since a scrape must not stop the node. */
  private static long readResidentBytes() {
    try (Stream<String> lines = Files.lines(PROCESS_STATUS_FILE)) {
      return lines
          .filter(line -> line.startsWith("VmRSS:"))
          .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException | UncheckedIOException e) {
      return 0;
    }
  }

  private static void probeLag(EventLoop loop, LongConsumer lag) {
    long dueTime = loop.nanoTime() + LAG_PROBE_PERIOD.toNanos();
    loop.schedule(
        LAG_PROBE_PERIOD,
        () -> {
          lag.accept(loop.nanoTime() - dueTime);
          probeLag(loop, lag);
        });
  }
}
