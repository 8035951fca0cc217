package io.nereid.replication;

import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.task.FlushTask;
import io.microraft.impl.task.HeartbeatTask;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.impl.task.PreVoteTimeoutTask;
import io.microraft.impl.task.RaftNodeStatusAwareTask;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.transport.Transport;
import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.net.NodeId;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Method;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * MicroRaft as a synchronous component that decides elections, log matching and commits.
 *
 * <p><b>This is the only class that uses MicroRaft's {@code impl} packages.</b> It is written
 * against version 0.9; journal/raft-library.md lists what to check in another. MicroRaft's own
 * sender stays in its first back-off for ever, since {@link Replicator} sends the entries.
 */
final class MicroRaftCore {
  /** MicroRaft's clock advances only at a tick, so a pause of this process is no timeout. */
  static final Duration TICK = Duration.ofMillis(50);

  /** On MicroRaft's clock, which runs slower for a longer {@link LeaderTimeout}. */
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(LeaderTimeout.MIN_TICKS);

  private static final int MAX_ELECTION_BACKOFF_SHIFT = 5;
  private static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();
  private static final MicroRaftModel MODEL = new MicroRaftModel(FACTORY);
  private static final RaftConfig CONFIG =
      RaftConfig.newBuilder()
          .setLeaderHeartbeatPeriodSecs(1)
          .setLeaderHeartbeatTimeoutSecs(LEADER_TIMEOUT.toSeconds())
          .setCommitCountToTakeSnapshot(8192)
          .setMaxPendingLogEntryCount(4 * Leadership.MAX_PENDING_PROPOSALS)
          .build();

  /** A task's {@code run} logs and swallows what this method throws. */
  private static final MethodHandle DO_RUN = findDoRun();

  /** Receives the results of MicroRaft's work. */
  interface Listener {
    /** Must not deliver {@code message} before the store's current state is durable. */
    void sendElectionMessage(NodeId peer, Message message);

    /** A timer or a sync may have changed the role or the commit index. */
    void onStateChanged();
  }

  private record Output(NodeId peer, RaftMessage message) {}

  private final EventLoop loop;
  private final NodeId localNode;
  private final LogStore store;
  private final Listener listener;
  private final RaftNodeImpl node;
  private final Deque<Runnable> tasks = new ArrayDeque<>();
  private final List<Output> outputs = new ArrayList<>();
  private Runnable heartbeatTask = () -> {};
  private Cancellable electionTimer = () -> {};
  private int candidacyCount;
  private long clockMillis = LEADER_TIMEOUT.toMillis();
  private boolean stopped;

  /** In this tick a peer with a lower index may be the candidate, so that votes do not split. */
  private boolean isCandidacyDeferred;

  MicroRaftCore(EventLoop loop, NodeId localNode, LogStore store, Listener listener) {
    this.loop = loop;
    this.localNode = localNode;
    this.store = store;
    this.listener = listener;
    MicroRaftStorage storage = new MicroRaftStorage(store, this::countDurableEntries);
    Adapter adapter = new Adapter();
    InstantSource ticks = () -> Instant.ofEpochMilli(clockMillis);
    this.node =
        (RaftNodeImpl)
            RaftNode.newBuilder()
                .setGroupId(MicroRaftModel.GROUP_ID)
                .setConfig(CONFIG)
                .setRestoredState(MODEL.toRestoredState(localNode, store))
                .setStore(storage)
                .setStateMachine(storage)
                .setExecutor(adapter)
                .setTransport(adapter)
                .setClock(ticks.withZone(ZoneOffset.UTC))
                .setRandom(new Random(loop.getRandom().nextLong()))
                .build();
    node.leaderHeartbeatReceived(); // An existing leader gets one timeout to announce itself.
    runOperation(node.start());
  }

  boolean isLeader() {
    return node.state().leaderState() != null;
  }

  @Nullable NodeId getLeader() {
    return MicroRaftModel.toNode(node.state().leader());
  }

  void tick(int leaderTimeoutTicks) {
    clockMillis += Math.ceilDiv(LEADER_TIMEOUT.toMillis(), leaderTimeoutTicks);
    isCandidacyDeferred = false;
    tasks.add(heartbeatTask);
    runTasks();
  }

  /** Appends {@code command} to the log of this leader. */
  void propose(byte[] command) {
    runOperation(node.replicate(new MicroRaftModel.Operation(new Bytes(command))));
  }

  /** Handles an election message, or an {@code Ack} for this leader. */
  void receive(NodeId peer, Message message) {
    if (message instanceof Message.Vote vote && vote.preVote()) {
      if (vote.term() > store.getTerm() + 1) {
        observeTerm(vote.term()); // MicroRaft ignores this term, and can livelock without it.
      } else if (isCandidacyDeferred) {
        return;
      }
    }
    node.handle(MODEL.toRaftMessage(peer, message));
    runTasks();
  }

  /** Returns the index up to which the log now matches, durable or not; or -1 for a rejection. */
  long append(NodeId leader, Message.Append append) {
    node.handle(MODEL.toRaftMessage(leader, append));
    return runTasks() instanceof AppendEntriesSuccessResponse success
        ? success.getLastLogIndex()
        : -1;
  }

  void observeTerm(int term) {
    if (term > store.getTerm()) {
      node.toFollower(term);
    }
  }

  /** Counts {@code follower} as reachable in this leader's quorum check. */
  void recordResponse(NodeId follower) {
    getFollowerState(follower).responseReceived(0, node.getClock().millis());
  }

  void discardAcknowledgements(NodeId follower) {
    getFollowerState(follower).matchIndex(0);
  }

  void stop() {
    stopped = true;
    electionTimer.cancel();
  }

  private FollowerState getFollowerState(NodeId follower) {
    return node.state().leaderState().getFollowerState(new MicroRaftModel.Endpoint(follower));
  }

  /** Replaces {@link FlushTask}, which would count entries whose sync has only started. */
  private void countDurableEntries() {
    if (stopped) {
      return;
    }
    LeaderState leaderState = node.state().leaderState();
    if (leaderState != null && store.getDurableIndex() > leaderState.flushedLogIndex()) {
      leaderState.flushedLogIndex(store.getDurableIndex());
      node.tryAdvanceCommitIndex();
      runTasks();
    }
    listener.onStateChanged();
  }

  private void runOperation(CompletableFuture<?> result) {
    runTasks();
    if (result.isCompletedExceptionally()) {
      throw new IllegalStateException("MicroRaft refused an operation", result.exceptionNow());
    }
  }

  /** Runs MicroRaft until it is idle, and returns its last output if that is not for elections. */
  private @Nullable RaftMessage runTasks() {
    for (Runnable task; (task = tasks.poll()) != null; ) {
      runTask(task);
    }
    if (node.state().leader() != null) {
      candidacyCount = 0;
    }
    RaftMessage response = null;
    for (Output output : outputs) {
      Message message = MicroRaftModel.toElectionMessage(output.message());
      if (message == null) {
        response = output.message();
      } else {
        sendElectionMessage(output.peer(), message);
      }
    }
    outputs.clear();
    return response;
  }

  private void sendElectionMessage(NodeId peer, Message message) {
    if (message instanceof Message.Vote vote && vote.granted()) {
      if (!vote.preVote()) {
        node.leaderHeartbeatReceived(); // Raft restarts the timeout here; MicroRaft does not.
      } else if (peer.index() < localNode.index()) {
        isCandidacyDeferred = true;
      }
    } else if (message instanceof Message.RequestVote request
        && request.kind() == Message.VoteKind.PRE_VOTE
        && !node.isLeaderHeartbeatTimeoutElapsed()) {
      return;
    }
    listener.sendElectionMessage(peer, message);
  }

  /** Starts after the sync and backs off, so that slow disks and links can finish an election. */
  private void startElectionTimer(Runnable task, int backoffShift) {
    long minimumNanos = TICK.toNanos() << Math.min(backoffShift, MAX_ELECTION_BACKOFF_SHIFT);
    Duration delay = Duration.ofNanos(loop.getRandom().nextLong(minimumNanos, 3 * minimumNanos));
    Runnable onTimeout =
        () -> {
          tasks.add(task);
          runTasks();
          listener.onStateChanged();
        };
    electionTimer.cancel();
    store.flush(
        () -> {
          electionTimer.cancel();
          if (!stopped) {
            electionTimer = loop.schedule(delay, onTimeout);
          }
        });
  }

  private static void runTask(Runnable task) {
    if (!(task instanceof RaftNodeStatusAwareTask raftTask)) {
      task.run();
      return;
    }
    try {
      DO_RUN.invokeExact(raftTask);
    } catch (Throwable e) {
      throw new IllegalStateException("MicroRaft failed in " + task.getClass().getSimpleName(), e);
    }
  }

  private static MethodHandle findDoRun() {
    try {
      Method method = RaftNodeStatusAwareTask.class.getDeclaredMethod("doRun");
      method.setAccessible(true);
      return MethodHandles.lookup().unreflect(method);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("MicroRaft has no RaftNodeStatusAwareTask.doRun", e);
    }
  }

  /** Queues MicroRaft's tasks and messages, so that it never calls code that can fail. */
  private final class Adapter implements RaftNodeExecutor, Transport {
    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public void submit(Runnable task) {
      if (!(task instanceof FlushTask)) {
        tasks.add(task);
      }
    }

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
      switch (task) {
        case HeartbeatTask _ -> heartbeatTask = task;
        case PreVoteTimeoutTask _ -> startElectionTimer(task, 0);
        case LeaderElectionTimeoutTask _ -> startElectionTimer(task, ++candidacyCount);
        default -> {} // The end of the sender's back-off, and periodic reports.
      }
    }

    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
      outputs.add(new Output(((MicroRaftModel.Endpoint) target).node(), message));
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
      return true;
    }
  }
}
