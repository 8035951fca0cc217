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
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Measures a local cluster's CPU time, memory and disk growth, from its construction on. */
public final class ResourceMonitor implements ServerMonitor {
  private static final class NodeUsage {
    Duration initialCpuTime = Duration.ZERO;
    long initialDiskBytes;
    long peakRssMib;
    long initialWrittenBytes;
    long writtenBytes;
  }

  private final LocalCluster cluster;
  private final Map<NodeId, NodeUsage> nodes = new LinkedHashMap<>();
  private final long startTime = System.nanoTime();

  ResourceMonitor(LocalCluster cluster) throws IOException {
    this.cluster = cluster;
    for (NodeId node : cluster.listProcesses()) {
      NodeUsage usage = new NodeUsage();
      usage.initialCpuTime = cluster.getCpuTime(node);
      usage.initialWrittenBytes = readWrittenBytes(cluster.getNode(node).pid()).orElse(0L);
      usage.writtenBytes = usage.initialWrittenBytes;
      nodes.put(node, usage);
    }
    for (Map.Entry<NodeId, NodeUsage> entry : nodes.entrySet()) {
      entry.getValue().initialDiskBytes = measureDirectory(entry.getKey());
    }
  }

  /** Must be called before a process ends, since its counters are lost with it. */
  @Override
  public void sampleProcesses() {
    nodes.forEach(
        (node, usage) -> {
          long pid = cluster.getNode(node).pid();
          usage.peakRssMib = Math.max(usage.peakRssMib, readPeakRssMib(pid).orElse(0L));
          usage.writtenBytes = Math.max(usage.writtenBytes, readWrittenBytes(pid).orElse(0L));
        });
  }

  @Override
  public CompletableFuture<Map<String, Long>> sampleMemory() {
    Map<String, Long> residentMib = new TreeMap<>();
    for (NodeId node : nodes.keySet()) {
      readMaxField(cluster.getNode(node).pid(), "status", "VmRSS")
          .ifPresent(
              kib ->
                  residentMib.merge(ServerUsage.formatRole(node.role()), kib / 1_024, Math::max));
    }
    return CompletableFuture.completedFuture(residentMib);
  }

  @Override
  public ServerUsage stop() throws IOException {
    Map<NodeId, Duration> cpuTimes = new HashMap<>();
    nodes.forEach(
        (node, usage) -> cpuTimes.put(node, cluster.getCpuTime(node).minus(usage.initialCpuTime)));
    Duration elapsed = Duration.ofNanos(System.nanoTime() - startTime);
    sampleProcesses();
    List<ServerUsage.ProcessUsage> processes = new ArrayList<>();
    for (Map.Entry<NodeId, NodeUsage> entry : nodes.entrySet()) {
      NodeUsage usage = entry.getValue();
      processes.add(
          new ServerUsage.ProcessUsage(
              entry.getKey().role(),
              cpuTimes.getOrDefault(entry.getKey(), Duration.ZERO),
              usage.peakRssMib,
              new ServerUsage.Storage(
                  measureDirectory(entry.getKey()) - usage.initialDiskBytes,
                  usage.writtenBytes - usage.initialWrittenBytes)));
    }
    return new ServerUsage(elapsed, processes, List.of());
  }

  /** Returns empty if the process has ended, or if the system has no {@code /proc}. */
  public static Optional<Long> readPeakRssMib(long pid) {
    return readMaxField(pid, "status", "VmHWM|VmRSS").map(kib -> kib / 1_024);
  }

  private static Optional<Long> readWrittenBytes(long pid) {
    return readMaxField(pid, "io", "write_bytes");
  }

  private static Optional<Long> readMaxField(long pid, String file, String namePattern) {
    try {
      return Files.readAllLines(Path.of("/proc", String.valueOf(pid), file)).stream()
          .filter(line -> line.matches("(" + namePattern + "):.*"))
          .map(line -> Long.parseLong(line.replaceAll("\\D", "")))
          .max(Comparator.naturalOrder());
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  private long measureDirectory(NodeId node) throws IOException {
    long[] total = {0};
    SimpleFileVisitor<Path> visitor =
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
        };
    for (NodeId peer : cluster.listPeersInProcess(node)) {
      Files.walkFileTree(cluster.getDataDirectory(peer), visitor);
    }
    return total[0];
  }
}
