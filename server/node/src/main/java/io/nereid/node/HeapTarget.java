package io.nereid.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Raises ZGC's {@code SoftMaxHeapSize} with the live data and the allocation rate. ZGC would
 * collect without a break once either exceeds a fixed target, and would fill {@code -Xmx} with
 * garbage if there were none.
 */
final class HeapTarget {
  private static final String OPTION = "SoftMaxHeapSize";
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** A burst of a second does not raise the target. */
  private static final int SMOOTHING_DIVISOR = 4;

  private HeapTarget() {}

  /** Does nothing under another collector. */
  static void start() {
    Thread.ofPlatform()
        .name("heap-target")
        .daemon()
        .start(
            () ->
                ManagementFactory.getMemoryPoolMXBeans().stream()
                    .filter(pool -> pool.getName().equals("ZGC Old Generation"))
                    .findFirst()
                    .ifPresent(HeapTarget::adjustTarget));
  }

  /**
   * A collection's cost does not depend on the garbage, so its room grows with the live data, and
   * lasts for two periods of {@code allocatedBytes} each (journal/one-zone.md).
   */
  static long computeTarget(
      long configuredBytes, long liveBytes, long allocatedBytes, long maxBytes) {
    // The rest of the limit is the collector's reserve against an allocation stall.
    long rateTarget = Math.min(2 * allocatedBytes, maxBytes / 4 * 3);
    return Math.clamp(Math.max(2 * liveBytes, rateTarget), configuredBytes, maxBytes);
  }

  private static void adjustTarget(MemoryPoolMXBean oldGeneration) {
    HotSpotDiagnosticMXBean options =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    long configuredBytes = Long.parseLong(options.getVMOption(OPTION).getValue());
    long maxBytes = Long.parseLong(options.getVMOption("MaxHeapSize").getValue());
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long totalBytes = threads.getTotalThreadAllocatedBytes();
    long meanBytes = 0;
    while (true) {
      long priorTotalBytes = totalBytes;
      totalBytes = threads.getTotalThreadAllocatedBytes();
      meanBytes += (totalBytes - priorTotalBytes - meanBytes) / SMOOTHING_DIVISOR;
      long liveBytes = oldGeneration.getCollectionUsage().getUsed();
      options.setVMOption(
          OPTION, Long.toString(computeTarget(configuredBytes, liveBytes, meanBytes, maxBytes)));
      LockSupport.parkNanos(PERIOD.toNanos());
    }
  }
}
