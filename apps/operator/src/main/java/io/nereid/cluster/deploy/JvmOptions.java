package io.nereid.cluster.deploy;

import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The JVM options of each role. They are written to each node's {@code jvm.options}, which may go
 * to another operating system, so each must be valid on all of them.
 */
public final class JvmOptions {
  public static final String FILE_NAME = "jvm.options";

  /** Holds a zone at its default limits on channels and grants. */
  private static final int MAX_MIB_PER_ZONE = 2_624;

  /** ZGC warns above this at the kernel's default {@code vm.max_map_count} of 65,530. */
  private static final int MAX_UNWARNED_MIB = 36_400;

  private static final List<String> COMMON_OPTIONS =
      List.of(
          "--add-modules=jdk.incubator.vector",
          "--enable-native-access=ALL-UNNAMED",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:+UseCompactObjectHeaders",
          // A full collection would outlast an election timeout, which rules out the serial
          // collector.
          "-XX:+UseG1GC",
          "-XX:MaxGCPauseMillis=20",
          // The defaults grow with the core count, and nodes may share a machine.
          "-XX:ParallelGCThreads=4",
          "-XX:CICompilerCount=3",
          // Less inlining cuts the compiler's time to a third, so a node leaves the slow profiled
          // code sooner. The lower thresholds do the same for code that runs once per block
          // (journal/payment-cost.md).
          String.join("\n", readSharedOptions("less-inlining")),
          "-XX:Tier4InvocationThreshold=1500",
          "-XX:Tier4MinInvocationThreshold=300",
          "-XX:Tier4CompileThreshold=4000",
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

  /** A gateway's calls are many and short, and this saves it 5 to 9% (journal/gateway-edge.md). */
  private static final List<String> DEFAULT_INLINING =
      List.of("-XX:FreqInlineSize=325", "-XX:MaxInlineLevel=15", "-XX:InlineSmallCode=2500");

  /**
   * Saves a zone server's loops 4 to 9%, for a third more compiling (journal/client-loop.md).
   * Replicas with a process each mostly share a machine, where compiling is dearer.
   */
  private static final List<String> MEDIUM_INLINING =
      List.of("-XX:FreqInlineSize=150", "-XX:MaxInlineLevel=10", "-XX:InlineSmallCode=1500");

  private JvmOptions() {}

  /** Reads a file of {@code deploy/jvm}, which the launcher script uses too. */
  public static List<String> readSharedOptions(String name) {
    try (InputStream input = JvmOptions.class.getResourceAsStream("/" + name + ".options")) {
      return new String(Objects.requireNonNull(input, name).readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the options of a process that runs or stores {@code zoneCount} zones. */
  static String formatOptions(NodeId.Role role, int zoneCount) {
    return Stream.concat(COMMON_OPTIONS.stream(), listHeapOptions(role, zoneCount).stream())
        .collect(Collectors.joining("\n", "", "\n"));
  }

  private static List<String> listHeapOptions(NodeId.Role role, int zoneCount) {
    return switch (role) {
      // G1 would pause for 10 to 20 ms every second (journal/collector-pauses.md). The node raises
      // the target with its channels.
      case ZONE ->
          Stream.concat(
                  listPauselessHeapOptions(
                      344 + 104 * zoneCount, 512 + MAX_MIB_PER_ZONE * zoneCount)
                      .stream(),
                  zoneCount > 1 ? MEDIUM_INLINING.stream() : Stream.empty())
              .toList();
      // Holds the caches and each zone's tables. Every payment would wait for G1's pauses
      // (journal/acceptor.md).
      case WATCHTOWER -> listPauselessHeapOptions(448 + 28 * zoneCount);
      // A visit outlives a young collection, so G1 would pause to copy it (journal/gateways.md).
      case GATEWAY ->
          Stream.concat(listPauselessHeapOptions(1_024).stream(), DEFAULT_INLINING.stream())
              .toList();
      // Small except during a mass exit, and not on the payment path.
      case LEDGER ->
          List.of(
              "-XX:MaxNewSize=96m",
              "-Xms64m",
              "-Xmx3500m",
              "-XX:G1ExpandByPercentOfAvailable=3",
              "-XX:GCTimeRatio=9",
              "-XX:MinHeapFreeRatio=20",
              "-XX:MaxHeapFreeRatio=40");
    };
  }

  /**
   * Returns the options of ZGC, which exceeds {@code softMaxMib} only to avoid an allocation stall.
   */
  private static List<String> listPauselessHeapOptions(int softMaxMib) {
    return listPauselessHeapOptions(softMaxMib, Math.max(4_096, 2 * softMaxMib));
  }

  private static List<String> listPauselessHeapOptions(int softMaxMib, int maxMib) {
    List<String> options =
        List.of(
            "-XX:-UseG1GC",
            "-XX:+UseZGC",
            "-Xms256m",
            "-XX:SoftMaxHeapSize=" + softMaxMib + "m",
            "-Xmx" + maxMib + "m",
            // Most kernels give ZGC's heap no huge pages, and it would warn at each start.
            "-Xlog:pagesize=off",
            "-Xlog:pagesize=off:stderr");
    // ZGC's check of vm.max_map_count assumes three mappings of the heap, and it has one. The node
    // makes that check itself.
    return maxMib <= MAX_UNWARNED_MIB
        ? options
        : Stream.concat(options.stream(), Stream.of("-Xlog:gc=error")).toList();
  }
}
