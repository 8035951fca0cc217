package io.nereid.replication;

import com.sun.management.OperatingSystemMXBean;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.LocalDisk;
import io.nereid.runtime.disk.RecordLog;
import io.nereid.runtime.net.NodeId;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * MicroRaft through its public API alone, with the arguments of {@link RaftLogBenchmark}. Messages
 * are passed as objects, without encoding, sockets or TLS, which favors it.
 */
public final class PlainMicroRaftBenchmark {
  private static final Map<RaftEndpoint, RaftNode> NODES = new ConcurrentHashMap<>();
  private static final AtomicLong MESSAGE_COUNT = new AtomicLong();

  private PlainMicroRaftBenchmark() {}

  public static void main(String[] args) {
    int rate = Integer.parseInt(args[1]);
    int seconds = Integer.parseInt(args[3]);
    List<RaftEndpoint> members =
        NodeId.listReplicas(0).stream().<RaftEndpoint>map(MicroRaftModel.Endpoint::new).toList();
    var config =
        RaftConfig.newBuilder().setCommitCountToTakeSnapshot(Integer.parseInt(args[5])).build();
    for (RaftEndpoint member : members) {
      Disk disk = new LocalDisk(Path.of(args[0])).openDirectory(member.getId().toString());
      Parts parts = new Parts(disk, Integer.parseInt(args[4]));
      NODES.put(
          member,
          RaftNode.newBuilder()
              .setGroupId("zone")
              .setLocalEndpoint(member)
              .setInitialGroupMembers(members)
              .setConfig(config)
              .setStore(parts)
              .setStateMachine(parts)
              .setTransport(parts)
              .build());
    }
    NODES.values().forEach(node -> node.start().join());
    LockSupport.parkNanos(3_000_000_000L);
    RaftNode leader = NODES.get(NODES.get(members.getFirst()).getTerm().getLeaderEndpoint());
    sendLoad(leader, rate, Integer.parseInt(args[2]), 5);
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    long startCpuNanos = system.getProcessCpuTime();
    MESSAGE_COUNT.set(0);
    long[] sorted = sendLoad(leader, rate, Integer.parseInt(args[2]), seconds);
    System.out.printf(
        "commits %d, p50 %.2f ms, p99 %.2f ms, max %.1f ms, CPU %d us/entry, %.1f messages/entry%n",
        sorted.length,
        sorted[sorted.length / 2] / 1e6,
        sorted[sorted.length * 99 / 100] / 1e6,
        sorted[sorted.length - 1] / 1e6,
        (system.getProcessCpuTime() - startCpuNanos) / 1000 / sorted.length,
        MESSAGE_COUNT.doubleValue() / sorted.length);
    System.exit(0);
  }

  private static long[] sendLoad(RaftNode leader, int rate, int commandBytes, int seconds) {
    List<CompletableFuture<Long>> latencies = new ArrayList<>();
    long startNanos = System.nanoTime();
    for (long i = 0; i < (long) seconds * rate; i++) {
      long dueNanos = startNanos + i * 1_000_000_000 / rate;
      byte[] command = new byte[commandBytes];
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      latencies.add(leader.replicate(command).thenApply(_ -> System.nanoTime() - dueNanos));
    }
    return latencies.stream().mapToLong(CompletableFuture::join).sorted().toArray();
  }

  private static final class Parts implements RaftStore, StateMachine, Transport {
    private final RecordLog records;
    private final int snapshotMegabytes;

    Parts(Disk disk, int snapshotMegabytes) {
      this.records = RecordLog.open(null, disk); // Only its blocking methods are used.
      this.snapshotMegabytes = snapshotMegabytes;
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
      entries.forEach(entry -> records.append((byte[]) entry.getOperation()));
    }

    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {
      records.append((byte[]) chunk.getOperation());
    }

    @Override
    public void flush() {
      records.sync();
    }

    @Override
    public void takeSnapshot(long index, Consumer<Object> sink) {
      for (int i = 0; i < snapshotMegabytes; i++) {
        byte[] chunk = new byte[1_000_000];
        new SplittableRandom().nextBytes(chunk);
        sink.accept(chunk);
      }
    }

    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
      MESSAGE_COUNT.incrementAndGet();
      NODES.get(target).handle(message);
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
      return true;
    }

    @Override
    public Object runOperation(long index, Object operation) {
      return index;
    }

    @Override
    public Object getNewTermOperation() {
      return new byte[0];
    }

    @Override
    public void installSnapshot(long index, List<Object> chunks) {}

    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

    @Override
    public void persistAndFlushTerm(RaftTermPersistentState state) {}

    @Override
    public void truncateLogEntriesFrom(long index) {}

    @Override
    public void truncateLogEntriesUntil(long index) {}

    @Override
    public void deleteSnapshotChunks(long index, int chunkCount) {}
  }
}
