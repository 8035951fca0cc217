package io.nereid.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Raises ZGC's {@code SoftMaxHeapSize} with the live data. ZGC would collect without a break once
 * they exceed a fixed target, and would fill {@code -Xmx} with garbage if there were none.
 */
final class HeapTarget {
  private static final String OPTION = "SoftMaxHeapSize";
  private static final Duration PERIOD = Duration.ofSeconds(1);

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
                    .ifPresent(HeapTarget::followLiveData));
  }

  /** A collection's cost does not depend on the garbage, so its room grows with the live data. */
  static long computeTarget(long configuredBytes, long liveBytes, long maxBytes) {
    return Math.clamp(2 * liveBytes, configuredBytes, maxBytes);
  }

  private static void followLiveData(MemoryPoolMXBean oldGeneration) {
    HotSpotDiagnosticMXBean options =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    long configuredBytes = Long.parseLong(options.getVMOption(OPTION).getValue());
    long maxBytes = Long.parseLong(options.getVMOption("MaxHeapSize").getValue());
    while (true) {
      long liveBytes = oldGeneration.getCollectionUsage().getUsed();
      options.setVMOption(
          OPTION, Long.toString(computeTarget(configuredBytes, liveBytes, maxBytes)));
      LockSupport.parkNanos(PERIOD.toNanos());
    }
  }
}
