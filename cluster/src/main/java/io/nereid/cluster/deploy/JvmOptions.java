package io.nereid.cluster.deploy;

import io.nereid.runtime.net.NodeId;
import java.util.List;
import java.util.stream.Stream;

/** The JVM options of each role. They are written to each node's {@code jvm.options}. */
final class JvmOptions {
  private static final List<String> COMMON_OPTIONS =
      List.of(
          "--add-modules=jdk.incubator.vector",
          "--enable-native-access=ALL-UNNAMED",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:+UseCompactObjectHeaders",
          // A full collection would outlast an election timeout, which rules out the serial
          // collector.
          "-XX:+UseG1GC",
          // Saves 14% of the CPU per payment (journal/payment-cost.md).
          "-XX:+UseTransparentHugePages",
          "-XX:MaxGCPauseMillis=20",
          // The defaults grow with the heap limit and the core count, and nodes may share a
          // machine.
          "-XX:MaxNewSize=96m",
          "-XX:ParallelGCThreads=4",
          "-XX:CICompilerCount=3",
          // Overload runs new code paths, whose compilation would take 40% of a saturated CPU.
          // These set the compiler's nice value to 5 and leave all others at 0, which needs no
          // privilege, despite the JVM's warning (journal/overload.md).
          "-XX:ThreadPriorityPolicy=1",
          "-XX:CompilerThreadPriority=5",
          "-XX:JavaPriority9_To_OSPriority=0",
          "-XX:JavaPriority10_To_OSPriority=0",
          "-XX:+UnlockExperimentalVMOptions",
          "-XX:TrimNativeHeapInterval=10000",
          // The memory-mapped statistics file can block a safepoint behind the node's own syncs.
          "-XX:+PerfDisableSharedMem",
          "-Dio.netty.leakDetection.level=disabled");

  private JvmOptions() {}

  static List<String> listOptions(NodeId.Role role) {
    return Stream.concat(COMMON_OPTIONS.stream(), listHeapOptions(role).stream()).toList();
  }

  private static List<String> listHeapOptions(NodeId.Role role) {
    return switch (role) {
      case ZONE -> listCompactHeapOptions("2g");
      case LEDGER -> listCompactHeapOptions("4g");
      // Sized by its live data alone. Without spare CPU, pauses are long at any heap size, and G1
      // would keep expanding to shorten them (journal/overload.md).
      case WATCHTOWER ->
          List.of(
              "-Xms384m",
              "-Xmx4g",
              "-XX:G1ExpandByPercentOfAvailable=0",
              "-XX:MinHeapFreeRatio=40",
              "-XX:MaxHeapFreeRatio=60");
    };
  }

  /** These keep a replica with 260,000 channels below 512 MiB (journal/payment-cost.md). */
  private static List<String> listCompactHeapOptions(String maxHeap) {
    return List.of(
        "-Xms64m",
        "-Xmx" + maxHeap,
        "-XX:G1ExpandByPercentOfAvailable=3",
        "-XX:GCTimeRatio=9",
        "-XX:MinHeapFreeRatio=20",
        "-XX:MaxHeapFreeRatio=40");
  }
}
