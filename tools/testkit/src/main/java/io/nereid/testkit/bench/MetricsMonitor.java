package io.nereid.testkit.bench;

import io.nereid.client.rpc.Futures;
import io.nereid.client.rpc.NetworkClient;
import io.nereid.client.rpc.ServerGroup;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.http.HttpRequest;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.load.ProgressPrinter;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Measures the CPU time and memory of servers on other machines, through their metrics. */
final class MetricsMonitor implements ServerMonitor {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final String CPU_METRIC = "nereid_process_cpu_milliseconds_total";
  private static final String START_METRIC = "process_start_time_seconds";
  private static final String MEMORY_METRIC = "process_resident_memory_bytes";

  private record Sample(NodeId.Role role, long cpuMillis, long startSeconds, long residentBytes) {}

  private final NetworkClient network;
  private final ProgressPrinter progress;
  private final long startTime = System.nanoTime();
  private final CompletableFuture<Map<String, Sample>> initialSamples;

  /** {@code network} must call the nodes directly. */
  MetricsMonitor(NetworkClient network, ProgressPrinter progress) {
    this.network = network;
    this.progress = progress;
    this.initialSamples = sampleAll();
  }

  /** Leaves out a process that did not answer both times, or that restarted. */
  @Override
  public ServerUsage stop() {
    Duration elapsed = Duration.ofNanos(System.nanoTime() - startTime);
    Map<String, Sample> finalSamples = sampleAll().join();
    List<ServerUsage.ProcessUsage> processes = new ArrayList<>();
    Map<String, NodeId.Role> omitted = new TreeMap<>();
    for (String name : network.getTopology().getProcesses().keySet()) {
      Sample first = initialSamples.join().get(name);
      Sample last = finalSamples.get(name);
      if (first == null || last == null || first.startSeconds != last.startSeconds) {
        omitted.put(name, network.getTopology().getProcess(name).getFirst().name().role());
      } else {
        Duration cpuTime = Duration.ofMillis(last.cpuMillis - first.cpuMillis);
        long residentMib = Math.max(first.residentBytes, last.residentBytes) >> 20;
        processes.add(new ServerUsage.ProcessUsage(last.role, cpuTime, residentMib, null));
      }
    }
    if (!omitted.isEmpty()) {
      progress.printLine(
          "The servers' CPU omits " + omitted.keySet() + ": no /metrics, or a restart");
    }
    return new ServerUsage(elapsed, processes, List.copyOf(omitted.values()));
  }

  @Override
  public CompletableFuture<Map<String, Long>> sampleMemory() {
    return sampleAll()
        .thenApply(
            samples ->
                samples.values().stream()
                    .collect(
                        Collectors.toMap(
                            sample -> ServerUsage.formatRole(sample.role),
                            sample -> sample.residentBytes >> 20,
                            Math::max,
                            TreeMap::new)));
  }

  private CompletableFuture<Map<String, Sample>> sampleAll() {
    Map<String, Sample> samples = new HashMap<>();
    return CompletableFuture.completedFuture(network.getTopology().listPeers())
        .thenComposeAsync(
            nodes ->
                Futures.joinAll(nodes.stream().map(node -> sampleNode(node, samples)).toList()),
            network.getLoop())
        .handle((_, _) -> samples);
  }

  /** Only one of a zone server's replicas has the metrics of its process. */
  private CompletableFuture<Void> sampleNode(Topology.Node node, Map<String, Sample> samples) {
    // A slow or full gateway sheds new connections, except at its stream port.
    String url = Objects.requireNonNullElse(node.streamUrl(), node.url());
    return ServerGroup.ofUrl(network.getLoop(), network.getHttpClient(), url)
        .fetch(
            HttpRequest.ofGet("/metrics"),
            body -> new String(body, StandardCharsets.UTF_8),
            TIMEOUT)
        .thenAccept(
            text -> {
              if (text.contains(CPU_METRIC)) {
                samples.put(
                    node.getProcessName(),
                    new Sample(
                        node.name().role(),
                        readMetric(text, CPU_METRIC),
                        readMetric(text, START_METRIC),
                        readMetric(text, MEMORY_METRIC)));
              }
            });
  }

  /** Returns 0 if {@code text} lacks the metric. */
  private static long readMetric(String text, String name) {
    Matcher line = Pattern.compile("(?m)^" + name + "(?:\\{.*})? (\\S+)").matcher(text);
    return line.find() ? (long) Double.parseDouble(line.group(1)) : 0;
  }
}
