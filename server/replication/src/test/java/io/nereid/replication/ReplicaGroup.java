package io.nereid.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.core.Hash;
import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.SentMessage;
import io.nereid.simulator.Simulation;
import io.nereid.simulator.Topologies;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Three simulated replicas whose state is a hash chain, and the safety checks on what they do. */
final class ReplicaGroup {
  static final Hash LOG_HASH = new LogId(Hash.ZERO, "generation-0").computeHash();
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  final Simulation simulation;
  final List<Host> hosts = new ArrayList<>();

  /** The hash after each command that any replica has applied. No replica may ever differ. */
  private final List<Long> history = new ArrayList<>();

  private final Replica[] replicas = new Replica[NodeId.REPLICAS_PER_ZONE];
  private final SnapshotPolicy policy;

  /** By replica. A test can add other groups' leaders to them. */
  final List<ServerLatency> servers =
      Stream.generate(() -> new ServerLatency(new Probe())).limit(3).toList();

  /** Whether every process uses all its cores. */
  boolean isSaturated;

  /** What an idle thread measures on every host. */
  OptionalLong hostLatenessNanos = OptionalLong.empty();

  private long proposalCount;
  int commandBytes = 16;
  int snapshotPaddingBytes;
  Duration proposalInterval = Duration.ofMillis(10);
  boolean loadEnabled = true;
  boolean readyToLead;
  int discardCount;
  Hash networkId = Hash.ZERO;

  /** The version that a replica supports if it starts now. */
  int supportedVersion = 1;

  ReplicaGroup(long seed, SnapshotPolicy policy) {
    this(seed, policy, UnaryOperator.identity());
  }

  ReplicaGroup(long seed, SnapshotPolicy policy, UnaryOperator<Environment> decorator) {
    this.simulation = new Simulation(seed);
    this.policy = policy;
    for (NodeId node : NodeId.listReplicas(0)) {
      hosts.add(
          simulation.addNode(
              Topologies.createNode(node), env -> startReplica(decorator.apply(env), 0)));
    }
  }

  void startReplica(Environment env, int generation) {
    replicas[env.network().getLocalNode().index()] = new Replica(env, generation);
  }

  private final class Probe implements ServerLatency.Probe {
    @Override
    public long getCpuNanosPerCore() {
      return isSaturated ? simulation.getElapsedTime().toNanos() : 0;
    }

    @Override
    public OptionalLong findLatenessNanos() {
      return hostLatenessNanos;
    }
  }

  Replica getReplica(Host host) {
    return replicas[host.getNodeId().index()];
  }

  int getCommandCount() {
    return history.size();
  }

  void clearHistory() {
    history.clear();
  }

  boolean isCaughtUp(Host host) {
    return host.isRunning() && getReplica(host).log.isCaughtUp();
  }

  boolean isLeading(Host host) {
    return host.isRunning() && getReplica(host).leading;
  }

  List<Host> listOthers(Host host) {
    return hosts.stream().filter(other -> other != host).toList();
  }

  Host waitForLeader() {
    simulation.runUntil(() -> hosts.stream().filter(this::isLeading).count() == 1, TIMEOUT);
    return hosts.stream().filter(this::isLeading).findFirst().orElseThrow();
  }

  /** Runs until some replica has applied {@code count} more commands. */
  void waitForCommands(int count) {
    int expectedCount = history.size() + count;
    simulation.runUntil(() -> history.size() >= expectedCount, TIMEOUT);
  }

  boolean tryWaitForCommands(int count) {
    int expectedCount = history.size() + count;
    return simulation.tryRunUntil(() -> history.size() >= expectedCount, TIMEOUT);
  }

  /** Stops the load, and runs until every replica has applied every proposal. */
  void stopLoad() {
    loadEnabled = false;
    simulation.runFor(Duration.ofMillis(300));
  }

  static Message decode(SentMessage sent) {
    return sent.decode(PeerSessions.TOPIC).orElseThrow().message();
  }

  /** Runs until every replica has caught up and applied {@code count} more commands. */
  void waitForProgress(int count) {
    int expectedCount = history.size() + count;
    simulation.runUntil(
        () ->
            hosts.stream()
                .allMatch(host -> isCaughtUp(host) && getReplica(host).count >= expectedCount),
        TIMEOUT);
  }

  final class Replica implements ReplicatedLog.StateMachine {
    final ReplicatedLog log;
    final Deque<byte[]> proposals = new ArrayDeque<>();
    int count;
    int restoreCount;
    boolean leading;
    Runnable onApply = () -> {};
    private final Runnable restart;
    private long hash;

    /** A part of the state that the history does not check. */
    long extraState;

    Replica(Environment env, int generation) {
      restart = () -> startReplica(env, generation);
      Disk disk = env.disk().openDirectory("generation-" + generation);
      var logEnv = new Environment(env.loop(), env.network(), disk, env.router(), env.metrics());
      log =
          RaftLog.start(
              logEnv,
              new LogId(networkId, "generation-" + generation),
              this,
              policy,
              servers.get(env.network().getLocalNode().index()));
      scheduleProposal(env.loop());
      env.loop()
          .scheduleRepeating(
              Duration.ofSeconds(1),
              () -> {
                if (readyToLead) {
                  log.reportReadiness(1);
                }
              });
    }

    private void scheduleProposal(EventLoop loop) {
      if (loadEnabled && leading && proposals.size() < 2) {
        propose(commandBytes);
      }
      loop.schedule(proposalInterval, () -> scheduleProposal(loop));
    }

    void propose(int byteCount) {
      proposals.add(ByteBuffer.allocate(byteCount).putLong(++proposalCount).array());
      log.propose(proposals.getLast());
    }

    @Override
    public int getSupportedVersion() {
      return supportedVersion;
    }

    @Override
    public void apply(byte[] command) {
      if (leading && command != proposals.poll()) {
        throw new AssertionError("the leader applied a command that is not its next proposal");
      }
      hash = hash * 1_000_003 + ByteBuffer.wrap(command).getLong() + command.length;
      if (++count > history.size()) {
        history.add(hash);
      }
      checkHistory();
      onApply.run();
    }

    private void checkHistory() {
      if (count > 0 && history.get(count - 1) != hash) {
        throw new AssertionError("replicas diverged at command " + count);
      }
    }

    @Override
    public Hash computeDigest() {
      return new Hash(count, hash, extraState, 0);
    }

    @Override
    public void onDiscarded() {
      discardCount++;
      restart.run();
    }

    @Override
    public ReplicatedLog.Snapshot takeSnapshot() {
      byte[] state = ByteBuffer.allocate(12).putInt(count).putLong(hash).array();
      return sink -> {
        sink.accept(state);
        for (int left = snapshotPaddingBytes; left > 0; left -= 1 << 20) {
          sink.accept(new byte[Math.min(left, 1 << 20)]);
        }
      };
    }

    @Override
    public void restoreSnapshot(Iterator<byte[]> chunks) {
      ByteBuffer state = ByteBuffer.wrap(chunks.next());
      assertThat(leading).isFalse();
      assertThat(state.getInt(0)).isGreaterThanOrEqualTo(count);
      count = state.getInt();
      hash = state.getLong();
      int paddingBytes = 0;
      while (chunks.hasNext()) {
        paddingBytes += chunks.next().length;
      }
      assertThat(paddingBytes).isEqualTo(snapshotPaddingBytes);
      restoreCount++;
      checkHistory();
    }

    @Override
    public void onLeadershipGained() {
      assertThat(leading).isFalse();
      leading = true;
    }

    @Override
    public void onLeadershipLost() {
      assertThat(leading).isTrue();
      leading = false;
      proposals.clear();
    }
  }
}
