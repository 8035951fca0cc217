package io.nereid.cluster;

import io.nereid.cluster.deploy.Deployment;
import io.nereid.cluster.deploy.Placement;
import io.nereid.node.ClusterException;
import io.nereid.node.config.NodeDirectory;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.config.ClientConfig;
import io.nereid.runtime.config.DirectoryLock;
import io.nereid.runtime.config.JsonFiles;
import io.nereid.runtime.config.KeyFiles;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.health.NodeStatus;
import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** A network of real processes on this machine. Calls block, and are thread-safe. */
public final class LocalCluster implements AutoCloseable {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration KILL_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration POLL_PERIOD = Duration.ofMillis(100);

  /** What only the launcher of a cluster holds. */
  private record Ownership(DirectoryLock lock, OrphanReaper reaper, ClusterOptions options) {}

  private final Deployment deployment;
  private volatile ClientConfig network;
  private volatile StatusClient statusClient;
  private volatile Map<NodeId, ClusterManifest.Node> entries = Map.of();
  private volatile Map<String, NodeHandle> processes = Map.of();
  private final @Nullable Ownership ownership;
  private boolean isClosed;

  private LocalCluster(
      Deployment deployment, List<ClusterManifest.Node> entries, @Nullable Ownership ownership) {
    this.deployment = deployment;
    this.network = deployment.readNetwork();
    this.statusClient = new StatusClient(network, STATUS_TIMEOUT);
    this.ownership = ownership;
    adoptEntries(entries);
  }

  private void adoptEntries(List<ClusterManifest.Node> nodes) {
    Map<NodeId, ClusterManifest.Node> nextEntries = new LinkedHashMap<>();
    Map<String, NodeHandle> nextProcesses = new LinkedHashMap<>();
    for (ClusterManifest.Node entry : nodes) {
      nextEntries.put(entry.name(), entry);
      nextProcesses.computeIfAbsent(
          entry.getProcessName(),
          name -> Objects.requireNonNullElseGet(processes.get(name), () -> new NodeHandle(entry)));
    }
    entries = nextEntries;
    processes = nextProcesses;
  }

  /**
   * Creates a cluster in {@code directory}, or resumes the one there, and waits until every node is
   * ready and every zone has a leader. Its processes never outlive this JVM.
   */
  public static LocalCluster start(Path directory, ClusterOptions options) {
    try {
      LocalCluster cluster =
          prepare(new Deployment(directory.toAbsolutePath().normalize()), options);
      try {
        cluster.processes.values().forEach(cluster::launch);
        cluster.waitUntilReady();
        cluster.writeManifest();
        return cluster;
      } catch (RuntimeException e) {
        cluster.close();
        throw e;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static LocalCluster prepare(Deployment deployment, ClusterOptions options)
      throws IOException {
    DirectoryLock lock = DirectoryLock.acquire(deployment.path());
    try {
      Files.deleteIfExists(deployment.path().resolve(ClusterManifest.FILE_NAME));
      if (!deployment.exists()) {
        Deployment.create(deployment.path(), options.createSpec(), Placement.Isolation.SHARED_HOST);
      }
      deployment.upgradeFiles(options.fallbackWindow());
      deployment.renewExpiringCertificates();
      return new LocalCluster(
          deployment,
          LaunchPlan.prepareNodes(deployment, options),
          new Ownership(lock, new OrphanReaper(), options));
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  /** Controls the running cluster of a {@code cluster.json}. Closing the result stops no node. */
  public static LocalCluster attach(Path manifestFile) {
    ClusterManifest manifest = JsonFiles.read(manifestFile, ClusterManifest.class);
    Path root = Path.of(manifest.client()).resolveSibling("");
    return new LocalCluster(new Deployment(root), manifest.nodes(), null);
  }

  /**
   * Adopts the topology after an operator's procedure. Removed processes must be stopped first, and
   * no other call may be in progress.
   */
  public synchronized void reloadTopology() {
    try {
      adoptEntries(LaunchPlan.prepareNodes(deployment, Objects.requireNonNull(ownership).options));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    network = deployment.readNetwork();
    statusClient.close();
    statusClient = new StatusClient(network, STATUS_TIMEOUT);
    writeManifest();
  }

  public ClientConfig getClientConfig() {
    return network;
  }

  public Deployment getDeployment() {
    return deployment;
  }

  public Path getManifestFile() {
    return deployment.path().resolve(ClusterManifest.FILE_NAME);
  }

  public SigningKey getTreasuryKey() {
    return KeyFiles.read(deployment.getTreasuryKeyFile());
  }

  public SigningKey getOperatorKey() {
    return KeyFiles.read(deployment.getOperatorKeyFile());
  }

  /** Returns the key of generation 0. */
  public SigningKey getZoneKey(int zone) {
    return KeyFiles.read(
        deployment.getNodeDirectory(NodeId.ofReplica(zone, 0)).getZoneKeyFile(zone, 0));
  }

  /**
   * Returns the exit code of a launched node that has ended: after a signal, 128 plus its number.
   */
  public int getExitCode(NodeId node) {
    return getHandle(node).getExitCode();
  }

  public List<NodeId> listNodes() {
    return List.copyOf(entries.keySet());
  }

  /** Returns one node of each process. A call that acts on a node's process acts on all in it. */
  public List<NodeId> listProcesses() {
    return processes.values().stream().map(process -> process.getEntry().name()).toList();
  }

  /** Returns the group replicas, or the one node, that the process of {@code node} runs. */
  public List<NodeId> listPeersInProcess(NodeId node) {
    return network.topology().getProcess(getEntry(node).getProcessName()).stream()
        .map(Topology.Node::name)
        .toList();
  }

  public ClusterManifest getManifest() {
    return new ClusterManifest(
        deployment.getGenesisFile().toString(),
        deployment.getClientFile().toString(),
        deployment.getTreasuryKeyFile().toString(),
        deployment.getOperatorKeyFile().toString(),
        listNodes().stream().map(this::getNode).toList());
  }

  /** Returns the pid, URL, log file and command of {@code node}. */
  public ClusterManifest.Node getNode(NodeId node) {
    return getEntry(node).withPid(getHandle(node).getEntry().pid());
  }

  public Path getDataDirectory(NodeId node) {
    return Path.of(getNode(node).dataDir());
  }

  public boolean isRunning(NodeId node) {
    return getHandle(node).isRunning();
  }

  /** Starts a stopped node, without waiting until it is ready. */
  public void start(NodeId node) {
    launch(getHandle(node));
    writeManifest();
  }

  /** Starts a second process of {@code node}, with another configuration and other data. */
  public Process startCopy(NodeId node, NodeDirectory config, Path dataDirectory) {
    return launch(new NodeHandle(LaunchPlan.createCopy(getNode(node), config, dataDirectory)));
  }

  /** Sends SIGKILL and waits until the process has ended. */
  public void kill(NodeId node) {
    terminate(List.of(getHandle(node)), Duration.ZERO);
  }

  /** Sends SIGKILL to every node at once. */
  public void killAll() {
    terminate(processes.values(), Duration.ZERO);
  }

  /** Sends SIGTERM, so that a leader hands over, and waits until the process has ended. */
  public void stop(NodeId node) {
    terminate(List.of(getHandle(node)), STOP_TIMEOUT);
  }

  /** Kills {@code node} if it is running, and starts it. */
  public void restart(NodeId node) {
    kill(node);
    start(node);
  }

  public void pause(NodeId node) {
    getHandle(node).sendSignal("STOP");
  }

  public void resume(NodeId node) {
    getHandle(node).sendSignal("CONT");
  }

  /** Returns the operating system's CPU time for {@code node}, summed over its restarts. */
  public Duration getCpuTime(NodeId node) {
    return getHandle(node).sampleCpuTime();
  }

  public List<NodeStatus> fetchStatuses(List<NodeId> selected) {
    return statusClient.fetchStatuses(selected);
  }

  public Optional<NodeId> findLeader(int zone) {
    return statusClient.findLeader(zone);
  }

  public NodeId waitForLeader(int zone) {
    long deadline = System.nanoTime() + READY_TIMEOUT.toNanos();
    while (true) {
      Optional<NodeId> leader = findLeader(zone);
      if (leader.isPresent()) {
        return leader.get();
      }
      waitBeforeRetry(deadline, List.of("zone " + zone + ": no leader"));
    }
  }

  /**
   * Waits until every node is ready and every zone has a leader. Fails if a node is not running.
   */
  public void waitUntilReady() {
    long deadline = System.nanoTime() + READY_TIMEOUT.toNanos();
    while (true) {
      List<String> problems = StatusClient.listProblems(fetchStatuses(listNodes()));
      requireAllRunning();
      if (problems.isEmpty()) {
        return;
      }
      waitBeforeRetry(deadline, problems);
    }
  }

  /** Stops every node if this object started the cluster. The data stays, for a later start. */
  @Override
  public synchronized void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    statusClient.close();
    if (ownership != null) {
      try (DirectoryLock _ = ownership.lock;
          OrphanReaper _ = ownership.reaper) {
        terminate(processes.values(), CLOSE_TIMEOUT);
        Files.deleteIfExists(getManifestFile());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private synchronized Process launch(NodeHandle node) {
    if (isClosed) {
      throw new ClusterException("the cluster in " + deployment.path() + " is closed");
    }
    Process process = node.start();
    if (ownership != null) {
      ownership.reaper.track(process);
    }
    return process;
  }

  private static void terminate(Collection<NodeHandle> targets, Duration gracePeriod) {
    long graceDeadline = System.nanoTime() + gracePeriod.toNanos();
    targets.forEach(node -> node.terminate(gracePeriod.isZero()));
    targets.forEach(node -> node.waitForExit(graceDeadline));
    targets.forEach(node -> node.terminate(true));
    targets.forEach(node -> node.waitForExit(graceDeadline + KILL_TIMEOUT.toNanos()));
  }

  private void requireAllRunning() {
    processes.forEach(
        (name, node) -> {
          if (!node.isRunning()) {
            throw new ClusterException(
                name + " is not running. Its log ends with:\n" + node.readLogTail());
          }
        });
  }

  private void waitBeforeRetry(long deadline, List<String> problems) {
    if (System.nanoTime() - deadline > 0 || Thread.currentThread().isInterrupted()) {
      throw new ClusterException(
          "the cluster in " + deployment.path() + " is not ready: " + String.join("; ", problems));
    }
    LockSupport.parkNanos(POLL_PERIOD.toNanos());
  }

  private synchronized void writeManifest() {
    JsonFiles.write(getManifestFile(), getManifest());
  }

  private NodeHandle getHandle(NodeId node) {
    return Objects.requireNonNull(processes.get(getEntry(node).getProcessName()));
  }

  private ClusterManifest.Node getEntry(NodeId node) {
    ClusterManifest.Node entry = entries.get(node);
    if (entry == null) {
      throw new IllegalArgumentException("the cluster has no node " + node);
    }
    return entry;
  }
}
