package io.nereid.testkit.bench;

import io.nereid.cluster.LocalCluster;
import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** Measures a local cluster's CPU time, memory and disk growth, from its construction on. */
final class ResourceMonitor {
  private static final class NodeUsage {
    Duration initialCpuTime = Duration.ZERO;
    long initialDiskBytes;
    long peakRssMib;
  }

  private final LocalCluster cluster;
  private final Map<NodeId, NodeUsage> nodes = new LinkedHashMap<>();
  private final long startTime = System.nanoTime();

  ResourceMonitor(LocalCluster cluster) throws IOException {
    this.cluster = cluster;
    for (NodeId node : cluster.listNodes()) {
      NodeUsage usage = new NodeUsage();
      usage.initialCpuTime = cluster.getCpuTime(node);
      nodes.put(node, usage);
    }
    for (Map.Entry<NodeId, NodeUsage> entry : nodes.entrySet()) {
      entry.getValue().initialDiskBytes = measureDirectory(entry.getKey());
    }
  }

  /** Must be called before a process ends, since its peak is lost with it. */
  void sampleMemory() {
    nodes.forEach(
        (node, usage) ->
            usage.peakRssMib =
                Math.max(usage.peakRssMib, readPeakRssMib(cluster.getNode(node).pid()).orElse(0L)));
  }

  /** Returns the usage of each role, divided among {@code paymentCount} payments. */
  Map<String, BenchReport.RoleUsage> summarize(long paymentCount) throws IOException {
    Map<NodeId, Duration> cpuTimes = new HashMap<>();
    nodes.forEach(
        (node, usage) -> cpuTimes.put(node, cluster.getCpuTime(node).minus(usage.initialCpuTime)));
    double elapsedNanos = (double) (System.nanoTime() - startTime);
    double divisor = (double) Math.max(1, paymentCount);
    sampleMemory();
    Map<String, BenchReport.RoleUsage> roles = new LinkedHashMap<>();
    for (NodeId.Role role : NodeId.Role.values()) {
      int processCount = 0;
      long cpuNanos = 0;
      long diskBytes = 0;
      long peakRssMib = 0;
      for (Map.Entry<NodeId, NodeUsage> entry : nodes.entrySet()) {
        if (entry.getKey().role() == role) {
          processCount++;
          cpuNanos += cpuTimes.getOrDefault(entry.getKey(), Duration.ZERO).toNanos();
          diskBytes += measureDirectory(entry.getKey()) - entry.getValue().initialDiskBytes;
          peakRssMib = Math.max(peakRssMib, entry.getValue().peakRssMib);
        }
      }
      roles.put(
          role.name().toLowerCase(Locale.ROOT),
          new BenchReport.RoleUsage(
              processCount,
              BenchReport.round(cpuNanos / 1e3 / divisor),
              BenchReport.round(cpuNanos / elapsedNanos),
              peakRssMib == 0 ? null : peakRssMib,
              BenchReport.round(diskBytes / divisor)));
    }
    return roles;
  }

  /** Returns empty if the process has ended, or if the system has no {@code /proc}. */
  static Optional<Long> readPeakRssMib(long pid) {
    try {
      return Files.readAllLines(Path.of("/proc", String.valueOf(pid), "status")).stream()
          .filter(line -> line.startsWith("VmHWM:") || line.startsWith("VmRSS:"))
          .map(line -> Long.parseLong(line.replaceAll("\\D", "")) / 1_024)
          .max(Comparator.naturalOrder());
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  private long measureDirectory(NodeId node) throws IOException {
    long[] total = {0};
    Files.walkFileTree(
        cluster.getDataDirectory(node),
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            total[0] += attributes.size();
            return FileVisitResult.CONTINUE;
          }

          // A running node deletes old segments and snapshots.
          @Override
          public FileVisitResult visitFileFailed(Path file, IOException cause) {
            return FileVisitResult.CONTINUE;
          }
        });
    return total[0];
  }
}
