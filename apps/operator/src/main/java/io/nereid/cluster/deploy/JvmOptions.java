package io.nereid.cluster.deploy;

import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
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

  /** A zone of 260,000 channels, and the garbage that is promoted between two marking cycles. */
  private static final int INITIAL_MIB_PER_ZONE = 112;

  /** Holds a zone at its default channel limit. */
  private static final int MAX_MIB_PER_ZONE = 1_536;

  private static final int MIN_YOUNG_MIB = 96;

  /** Fills in about 2 s at the peak load of a zone server (journal/collector-pauses.md). */
  private static final int MAX_YOUNG_MIB = 384;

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
      // One zone's process stays below 512 MiB (journal/overload.md).
      case ZONE -> listZoneHeapOptions(zoneCount);
      // Holds the caches and each zone's tables. Every payment would wait for G1's pauses
      // (journal/acceptor.md).
      case WATCHTOWER -> listPauselessHeapOptions(768 + 24 * zoneCount);
      // A visit outlives a young collection, so G1 would pause to copy it (journal/gateways.md).
      case GATEWAY -> listPauselessHeapOptions(1_024);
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
    return List.of(
        "-XX:-UseG1GC",
        "-XX:+UseZGC",
        "-Xms256m",
        "-XX:SoftMaxHeapSize=" + softMaxMib + "m",
        "-Xmx" + Math.max(4_096, 2 * softMaxMib) + "m",
        // Most kernels give ZGC's heap no huge pages, and it would warn at each start.
        "-Xlog:pagesize=off",
        "-Xlog:pagesize=off:stderr");
  }

  private static List<String> listZoneHeapOptions(int zoneCount) {
    List<String> options =
        listStableHeapOptions(
            24 * zoneCount,
            INITIAL_MIB_PER_ZONE * (zoneCount + 1),
            512 + MAX_MIB_PER_ZONE * zoneCount);
    if (zoneCount > 1) {
      // The default grows with the heap limit, until the young generation has too few regions.
      options.add("-XX:G1HeapRegionSize=2m");
    }
    return options;
  }

  /**
   * Returns the options of a heap that exceeds its initial size only for live data. By default it
   * would grow with the garbage that overload promotes (journal/overload.md).
   */
  private static List<String> listStableHeapOptions(int requestedYoungMib, int oldMib, int maxMib) {
    int youngMib = Math.clamp(requestedYoungMib, MIN_YOUNG_MIB, MAX_YOUNG_MIB);
    List<String> options =
        new ArrayList<>(
            List.of(
                "-Xms" + (youngMib + oldMib) + "m",
                "-Xmx" + maxMib + "m",
                // Without spare CPU every pause is long. G1 would respond by shrinking the young
                // generation, which promotes more, and by expanding the heap, which postpones
                // marking.
                "-XX:NewSize=" + youngMib + "m",
                "-XX:MaxNewSize=" + youngMib + "m",

                // Payments in flight must fit the survivor space, or they are promoted and then
                // marked.
                "-XX:SurvivorRatio=5",
                "-XX:TargetSurvivorRatio=90",
                "-XX:G1ExpandByPercentOfAvailable=0",
                "-XX:GCTimeRatio=1",
                // G1 applies this after marking, while the garbage still counts as used. With a
                // higher
                // ratio, each cycle would expand the heap.
                "-XX:MinHeapFreeRatio=20",
                // Memory that is returned must be faulted in again, during a pause.
                "-XX:MaxHeapFreeRatio=100"));
    if (youngMib == MAX_YOUNG_MIB) {
      // With seconds between collections, what survives two is permanent. Little else is promoted,
      // so marking need only start in a nearly full old generation. It would otherwise never stop.
      // The option counts the whole heap, which G1 expands until the threshold is reachable.
      options.addAll(
          List.of(
              "-XX:MaxTenuringThreshold=1",
              "-XX:-G1UseAdaptiveIHOP",
              "-XX:InitiatingHeapOccupancyPercent=" + 90 * oldMib / (youngMib + oldMib)));
    }
    return options;
  }
}
