package io.nereid.cluster.deploy;

import io.nereid.runtime.net.NodeId;
import java.util.List;

/** The JVM options of each role. They are written to each node's {@code jvm.options}. */
final class JvmOptions {
  private JvmOptions() {}

  static List<String> listOptions(NodeId.Role role) {
    String maxHeap =
        switch (role) {
          case ZONE -> "2g";
          case LEDGER, WATCHTOWER -> "4g";
        };
    return List.of(
        "--add-modules=jdk.incubator.vector",
        "--enable-native-access=ALL-UNNAMED",
        "-Xms64m",
        "-Xmx" + maxHeap,
        "-XX:+ExitOnOutOfMemoryError",
        "-XX:+UseCompactObjectHeaders",
        // A full collection would outlast an election timeout, which rules out the serial
        // collector.
        "-XX:+UseG1GC",
        // Saves 14% of the CPU per payment (journal/payment-cost.md).
        "-XX:+UseTransparentHugePages",
        "-XX:MaxGCPauseMillis=20",
        // The defaults grow with the heap limit and the core count, and nodes may share a machine.
        "-XX:MaxNewSize=96m",
        "-XX:ParallelGCThreads=4",
        "-XX:CICompilerCount=3",
        // These keep a replica with 260,000 channels below 512 MiB (journal/payment-cost.md).
        "-XX:+UnlockExperimentalVMOptions",
        "-XX:G1ExpandByPercentOfAvailable=3",
        "-XX:GCTimeRatio=9",
        "-XX:MinHeapFreeRatio=20",
        "-XX:MaxHeapFreeRatio=40",
        "-XX:TrimNativeHeapInterval=10000",
        // The memory-mapped statistics file can block a safepoint behind the node's own syncs.
        "-XX:+PerfDisableSharedMem",
        "-Dio.netty.leakDetection.level=disabled");
  }
}
