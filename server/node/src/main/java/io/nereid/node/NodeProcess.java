package io.nereid.node;

import io.nereid.crypto.Ed25519;
import io.nereid.node.config.NodeDirectory;
import io.nereid.replication.ServerLatency;
import io.nereid.runtime.config.DirectoryLock;
import io.nereid.runtime.logging.LogWriter;
import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one node, or the group replicas of a zone server, until the process is told to stop. */
final class NodeProcess {
  private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);
  private static final int WARM_UP_DELAY_FACTOR = 3;
  private static final Duration RELOAD_PERIOD = Duration.ofSeconds(1);
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(5);

  private NodeProcess() {}

  /** {@code takeAdded} returns the nodes to start beside the running ones. */
  static void run(
      List<HostedNode.Directories> directories, Supplier<List<HostedNode.Directories>> takeAdded)
      throws InterruptedException {
    long startTime = System.nanoTime();
    requireHeap(directories);
    HeapTarget.start();
    NodeId.Role role = directories.getFirst().config().readSettings().name().role();
    ServerLatency latency =
        role == NodeId.Role.ZONE ? new ServerLatency(HostProbe.start()) : new ServerLatency();
    List<HostedNode> nodes = new CopyOnWriteArrayList<>(startNodes(directories, latency));
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopNodes(nodes), "node-shutdown"));
    // Compiling the vector verifier would take CPU time from the log's replay and the elections.
    // The duration of the start shows how scarce that time is (journal/start-up.md).
    // A gateway verifies no batch.
    if (role != NodeId.Role.GATEWAY) {
      nodes
          .getFirst()
          .schedule(
              Duration.ofNanos(System.nanoTime() - startTime).multipliedBy(WARM_UP_DELAY_FACTOR),
              Ed25519::startBatchWarmUp);
    }
    while (true) {
      Thread.sleep(RELOAD_PERIOD);
      nodes.forEach(HostedNode::reloadConfig);
      takeAdded.get().forEach(added -> addNode(added, nodes, latency));
    }
  }

  /** A failure, such as a port that is in use, must not stop the nodes that run. */
  private static void addNode(
      HostedNode.Directories added, List<HostedNode> nodes, ServerLatency latency) {
    try {
      // Held until the process ends.
      var _ = DirectoryLock.acquire(added.data());
      nodes.add(new HostedNode(added, nodes.size(), nodes.size() + 1, latency));
    } catch (IOException | RuntimeException e) {
      LOG.error("Could not start the replica of {}: {}", added.config().path(), e.toString());
    }
  }

  /** Starts them in parallel, since each reads its own snapshot and log. */
  private static List<HostedNode> startNodes(
      List<HostedNode.Directories> directories, ServerLatency latency) {
    Executor threads = task -> Thread.ofPlatform().daemon().name("node-start").start(task);
    int count = directories.size();
    List<CompletableFuture<HostedNode>> starts =
        IntStream.range(0, count)
            .mapToObj(
                index ->
                    CompletableFuture.supplyAsync(
                        () -> {
                          try {
                            return new HostedNode(directories.get(index), index, count, latency);
                          } catch (IOException e) {
                            throw new UncheckedIOException(e);
                          }
                        },
                        threads))
            .toList();
    try {
      return starts.stream().map(CompletableFuture::join).toList();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** A replica whose heap fills up before its zones do could not even restart. */
  private static void requireHeap(List<HostedNode.Directories> nodes) {
    long requiredBytes = 0;
    long grantBytes = 0;
    int maxChannels = 0;
    for (HostedNode.Directories node : nodes) {
      NodeDirectory.Settings settings = node.config().readSettings();
      if (settings.name().role() == NodeId.Role.ZONE) {
        int zoneCount =
            node.config().readNetwork().topology().getGroup(settings.name().zone()).size();
        requiredBytes += zoneCount * settings.resolveZoneOptions().computeRequiredHeapBytes();
        grantBytes += zoneCount * settings.resolveZoneOptions().computeGrantHeapBytes();
        maxChannels = Math.max(maxChannels, settings.resolveZoneOptions().maxChannels());
      }
    }
    long requiredMib = Math.ceilDiv(requiredBytes, 1 << 20);
    long heapMib = Runtime.getRuntime().maxMemory() >> 20;
    if (heapMib < requiredMib) {
      throw new ClusterException(
          "max_channels is %d, which needs -Xmx%dm in jvm.options, but the heap limit is %d MiB"
              .formatted(maxChannels, requiredMib, heapMib));
    }
    // A replica that ran before grants existed must still start.
    long fullMib = Math.ceilDiv(requiredBytes + grantBytes, 1 << 20);
    if (heapMib < fullMib) {
      LOG.warn(
          "The heap limit is {} MiB, but max_channels with every grant that they may have need -Xmx{}m in jvm.options",
          heapMib,
          fullMib);
    }
  }

  /** Nothing needs flushing: a server acknowledges only what it has synced. */
  private static void stopNodes(List<HostedNode> nodes) {
    boolean isClean =
        CompletableFuture.allOf(
                nodes.stream().map(HostedNode::stop).toArray(CompletableFuture<?>[]::new))
            .thenApply(_ -> true)
            .completeOnTimeout(false, SHUTDOWN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .join();
    LOG.info(isClean ? "Stopped" : "Stopped after the shutdown timed out");
    LogWriter.STANDARD_ERROR.flush(NodeMain.LOG_FLUSH_TIMEOUT);
  }

  /** Skips the shutdown hooks, which would run on state that may be inconsistent. */
  static void halt(Throwable failure) {
    try {
      LOG.error("Halting: {}", failure.toString(), failure);
      LogWriter.STANDARD_ERROR.flush(NodeMain.LOG_FLUSH_TIMEOUT);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
