package io.nereid.runtime.netty;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/** This process's heap. It is a class of its own, since a client's JVM may lack the interface. */
final class HeapUsage {
  private static final HotSpotDiagnosticMXBean OPTIONS =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);

  private HeapUsage() {}

  /** A node changes its target while it runs. Without one, the option equals the heap's limit. */
  static boolean isAboveTarget() {
    Runtime runtime = Runtime.getRuntime();
    return runtime.totalMemory() - runtime.freeMemory()
        > Long.parseLong(OPTIONS.getVMOption("SoftMaxHeapSize").getValue());
  }
}
