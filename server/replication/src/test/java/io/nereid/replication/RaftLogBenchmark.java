package io.nereid.replication;

import com.sun.management.OperatingSystemMXBean;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.Environment;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.LocalDisk;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.metrics.PrometheusMetrics;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.netty.NettyEventLoop;
import io.nereid.runtime.netty.NettyNetwork;
import io.nereid.runtime.tls.CertificateAuthority;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Three replicas in one process, with real disks and TLS on loopback, under open-loop load.
 *
 * <p>Arguments: an empty directory, commands per second, command bytes, seconds, snapshot MB, and
 * the entries between snapshots. It then times a restart, a disk replacement and a failover.
 */
public final class RaftLogBenchmark {
  private static final int WARM_UP_SECONDS = 5;
  private static final CertificateAuthority AUTHORITY =
      CertificateAuthority.generate(Instant.now());

  private final Path directory;
  private final int commandsPerSecond;
  private final int commandBytes;
  private final int snapshotMegabytes;
  private final SnapshotPolicy policy;
  private final Replica[] replicas = new Replica[NodeId.REPLICAS_PER_ZONE];
  private final List<Long> latencies = Collections.synchronizedList(new ArrayList<>());

  private RaftLogBenchmark(String[] args) {
    directory = Path.of(args[0]);
    commandsPerSecond = Integer.parseInt(args[1]);
    commandBytes = Integer.parseInt(args[2]);
    snapshotMegabytes = Integer.parseInt(args[4]);
    policy = new SnapshotPolicy(Integer.parseInt(args[5]), SnapshotPolicy.DEFAULT.minLogBytes());
  }

  public static void main(String[] args) {
    new RaftLogBenchmark(args).run(Integer.parseInt(args[3]));
  }

  private void run(int seconds) {
    Arrays.setAll(replicas, index -> new Replica(index, "disk-" + index));
    connectReplicas();
    Arrays.stream(replicas).forEach(Replica::startLog);
    measureMillis(() -> findLeader().isPresent());
    Replica leader = findLeader().orElseThrow();
    sendLoad(leader, WARM_UP_SECONDS);
    latencies.clear();
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    long startCpuNanos = system.getProcessCpuTime();
    sendLoad(leader, seconds);
    long[] sorted = latencies.stream().mapToLong(Long::longValue).sorted().toArray();
    System.out.printf(
        "commits %d, p50 %.2f ms, p99 %.2f ms, max %.1f ms, CPU %d us/entry, snapshots %d%n",
        sorted.length,
        sorted[sorted.length / 2] / 1e6,
        sorted[sorted.length * 99 / 100] / 1e6,
        sorted[sorted.length - 1] / 1e6,
        (system.getProcessCpuTime() - startCpuNanos) / 1000 / sorted.length,
        Arrays.stream(replicas).mapToInt(replica -> replica.snapshotCount).sum());

    int index = (leader.index + 1) % replicas.length;
    long restartMillis = measureRestart(index, "disk-" + index);
    long replacementMillis = measureRestart(index, "empty-disk");
    leader.leading = false;
    leader.loop.close();
    System.out.printf(
        "restart %d ms, empty disk %d ms, failover %d ms%n",
        restartMillis, replacementMillis, measureMillis(() -> findLeader().isPresent()));
    Arrays.stream(replicas).forEach(replica -> replica.loop.close());
  }

  private long measureRestart(int index, String diskName) {
    replicas[index].loop.close();
    long startNanos = System.nanoTime();
    Replica replica = new Replica(index, diskName);
    replicas[index] = replica;
    connectReplicas();
    replica.startLog();
    measureMillis(() -> replica.loop.call(replica.log::isCaughtUp));
    return (System.nanoTime() - startNanos) / 1_000_000;
  }

  private void sendLoad(Replica leader, int seconds) {
    long startNanos = System.nanoTime();
    for (long i = 0; i < (long) seconds * commandsPerSecond; i++) {
      long dueNanos = startNanos + i * 1_000_000_000 / commandsPerSecond;
      byte[] command = ByteBuffer.allocate(commandBytes).putLong(dueNanos).array();
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      leader.loop.execute(() -> leader.log.propose(command));
    }
    LockSupport.parkNanos(Duration.ofMillis(300).toNanos());
  }

  private void connectReplicas() {
    var topology = new Topology(Arrays.stream(replicas).map(r -> r.address).toList(), List.of());
    for (Replica replica : replicas) {
      replica.loop.runAndWait(() -> replica.network.reconfigure(topology, Set.of()));
    }
  }

  private Optional<Replica> findLeader() {
    return Arrays.stream(replicas).filter(replica -> replica.leading).findFirst();
  }

  private static long measureMillis(BooleanSupplier isDone) {
    long startNanos = System.nanoTime();
    while (!isDone.getAsBoolean()) {
      LockSupport.parkNanos(1_000_000);
    }
    return (System.nanoTime() - startNanos) / 1_000_000;
  }

  private final class Replica implements ReplicatedLog.StateMachine {
    final int index;
    final NettyEventLoop loop = NettyEventLoop.start("replica", 1, Throwable::printStackTrace);
    final NettyNetwork network;
    final Topology.Node address;
    final Environment env;
    ReplicatedLog log;
    volatile boolean leading;
    int snapshotCount;

    Replica(int index, String diskName) {
      this.index = index;
      NodeId node = NodeId.ofReplica(0, index);
      var credentials =
          AUTHORITY.issue(node, List.of("127.0.0.1"), Instant.now(), Duration.ofDays(1));
      network = new NettyNetwork(loop, credentials, new Topology(List.of(), List.of()), Hash.ZERO);
      int port = network.listen(new InetSocketAddress("127.0.0.1", 0)).getPort();
      address = new Topology.Node(node, "127.0.0.1", port, "");
      Disk disk = new LocalDisk(directory).openDirectory(diskName);
      env = new Environment(loop, network, disk, new Router(), new PrometheusMetrics());
    }

    void startLog() {
      log =
          loop.call(
              () ->
                  RaftLog.start(
                      env, new LogId(Hash.ZERO, "benchmark"), this, policy, new ServerLatency()));
    }

    @Override
    public int getSupportedVersion() {
      return 1;
    }

    @Override
    public void apply(byte[] command) {
      if (leading) {
        latencies.add(System.nanoTime() - ByteBuffer.wrap(command).getLong());
      }
    }

    @Override
    public Hash computeDigest() {
      return Hash.ZERO;
    }

    @Override
    public void onDiscarded() {
      throw new AssertionError("a replica discarded its state");
    }

    @Override
    public ReplicatedLog.Snapshot takeSnapshot() {
      snapshotCount++;
      return sink -> IntStream.range(0, snapshotMegabytes).forEach(_ -> sink.accept(createChunk()));
    }

    private static byte[] createChunk() {
      byte[] chunk = new byte[1_000_000];
      new SplittableRandom().nextBytes(chunk);
      return chunk;
    }

    @Override
    public void restoreSnapshot(Iterator<byte[]> chunks) {
      chunks.forEachRemaining(_ -> {});
    }

    @Override
    public void onLeadershipGained() {
      leading = true;
    }

    @Override
    public void onLeadershipLost() {
      System.out.println("The leader was deposed, so the results are invalid.");
      leading = false;
    }
  }
}
