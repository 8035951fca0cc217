package io.nereid.cluster.deploy;

import io.nereid.protocol.core.Genesis;
import io.nereid.runtime.net.NodeId;
import java.util.Set;
import java.util.stream.IntStream;

/** Recognizes the {@code jvm.options} of the releases that wrote no checksum. This is frozen. */
final class ReleasedJvmOptions {
  /**
   * The three files of 03deea7, then those of the ledger and a gateway of dceecdca and 38d83f2c.
   */
  private static final Set<String> FIXED_FILE_CHECKSUMS =
      Set.of(
          "1f5d34d1bb446e06",
          "9102cba54bb93017",
          "c780e2d0310f794b",
          "40fcb090dc8d8ee8",
          "43dce749063f08ba");

  /** The lines before {@code -Xms} in a later replica's or watchtower's file. */
  private static final String COMMON_OPTIONS_CHECKSUM = "ba137331858e9412";

  private ReleasedJvmOptions() {}

  static boolean isDefault(NodeId.Role role, String content) {
    int heapStart = Math.max(0, content.indexOf("-Xms"));
    return FIXED_FILE_CHECKSUMS.contains(JvmOptionsFile.computeChecksum(content))
        || (JvmOptionsFile.computeChecksum(content.substring(0, heapStart))
                .equals(COMMON_OPTIONS_CHECKSUM)
            // An added zone did not resize its watchtowers' heaps, so any count may apply.
            && IntStream.rangeClosed(0, Genesis.MAX_ZONES)
                .mapToObj(zoneCount -> formatHeapOptions(role, zoneCount))
                .anyMatch(content.substring(heapStart)::equals));
  }

  private static String formatHeapOptions(NodeId.Role role, int zoneCount) {
    boolean isReplica = role == NodeId.Role.ZONE;
    int youngMib = Math.clamp((isReplica ? 24L : 8L) * zoneCount, 96, 384);
    int oldMib = isReplica ? 112 * (zoneCount + 1) : 416 + 16 * zoneCount;
    String options =
        """
        -Xms%1$dm
        -Xmx%2$dm
        -XX:NewSize=%3$dm
        -XX:MaxNewSize=%3$dm
        -XX:SurvivorRatio=5
        -XX:TargetSurvivorRatio=90
        -XX:G1ExpandByPercentOfAvailable=0
        -XX:GCTimeRatio=1
        -XX:MinHeapFreeRatio=20
        -XX:MaxHeapFreeRatio=100
        """
            .formatted(youngMib + oldMib, isReplica ? 512 + 1_536 * zoneCount : 4_096, youngMib);
    if (youngMib == 384) {
      options +=
          """
          -XX:MaxTenuringThreshold=1
          -XX:-G1UseAdaptiveIHOP
          -XX:InitiatingHeapOccupancyPercent=%d
          """
              .formatted(90 * oldMib / (youngMib + oldMib));
    }
    return isReplica && zoneCount > 1 ? options + "-XX:G1HeapRegionSize=2m\n" : options;
  }
}
