package io.nereid.zone.replica;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.SigningKey;
import io.nereid.replication.RaftLog;
import io.nereid.replication.ReplicatedLog;
import io.nereid.runtime.Environment;
import io.nereid.runtime.ScopedLoop;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.net.NodeId;
import io.nereid.zone.leader.BatchLog;
import io.nereid.zone.leader.Leader;
import io.nereid.zone.leader.ZoneContext;
import io.nereid.zone.state.Batch;
import io.nereid.zone.state.BatchV1;
import io.nereid.zone.state.ExecutionRules;
import io.nereid.zone.state.ZoneSnapshot;
import io.nereid.zone.state.ZoneStateMachine;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of one key generation: the state machine on the replicated log. Owned by the event
 * loop.
 */
public final class Replica implements ReplicatedLog.StateMachine, BatchLog {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
  private static final Codec<Command> COMMAND = Command.getCodec();

  /** The first chunk of a log snapshot says whether the rest is a state or a partly loaded one. */
  private static final Codec<Stage> STAGE = Codec.of(Stage.class).withVersion(1);

  private enum Stage {
    LOADING,
    RUNNING
  }

  private final ZoneContext context;
  private final int generation;
  private final SigningKey key;
  private final ReplicatedLog log;
  private final List<byte[]> loadedChunks = new ArrayList<>();
  private final Deque<Command> chunksToPropose = new ArrayDeque<>();

  /** Null until a rebuilt zone's first state is loaded. */
  private @Nullable ZoneStateMachine machine;

  /** Non-null while the log makes this replica the leader, even if it cannot serve yet. */
  private @Nullable ScopedLoop term;

  private @Nullable Leader leader;

  public Replica(ZoneContext context, int generation, SigningKey key) {
    this.context = context;
    this.generation = generation;
    this.key = key;
    if (generation == 0) {
      loadState(ZoneSnapshot.createInitial(context.genesis(), context.getZone()));
    }
    Environment env = context.env();
    Disk directory = env.disk().openDirectory("generation-" + generation);
    log =
        RaftLog.start(
            new Environment(env.loop(), env.network(), directory, env.router(), env.metrics()),
            context.getZone(),
            generation,
            this,
            context.options().snapshots());
    NodeId preferredLeader = context.topology().findPreferredLeader(env.network().getLocalNode());
    if (preferredLeader != null) {
      log.setPreferredLeader(preferredLeader);
    }
  }

  public int getGeneration() {
    return generation;
  }

  public ReplicatedLog getLog() {
    return log;
  }

  public @Nullable ZoneStateMachine getMachine() {
    return machine;
  }

  public @Nullable Leader getLeader() {
    return leader;
  }

  /**
   * Returns the error for a request that needs the leader, with a hint if another replica leads.
   */
  public ApiError createNotLeaderError() {
    NodeId hint = log.getLeader();
    NodeId local = context.env().network().getLocalNode();
    String url = hint == null || hint.equals(local) ? null : context.topology().getNode(hint).url();
    return new ApiError(
        ErrorCode.NOT_LEADER,
        local + " does not lead its zone",
        false,
        url == null ? 20 : 0,
        url,
        null);
  }

  public void stop() {
    log.stop();
    onLeadershipLost();
  }

  @Override
  public void propose(Batch batch) {
    log.propose(COMMAND.encode(new Command.Execute(batch)));
  }

  @Override
  public int getRulesVersion() {
    return log.getCommonVersion();
  }

  @Override
  public int getSupportedVersion() {
    return ExecutionRules.LATEST.getVersion();
  }

  @Override
  public void apply(byte[] command) {
    applyCommand(command);
    if (machine != null) {
      // Deferred, so that the command's messages are sent first.
      context.env().loop().execute(machine::prepareCheckpoint);
    }
  }

  private void applyCommand(byte[] command) {
    if (leader != null) {
      leader.applyProposal();
      return;
    }
    switch (COMMAND.decode(command)) {
      case Command.Execute(Batch batch) -> Objects.requireNonNull(machine).execute(batch);
      case Command.ExecuteV1(BatchV1 batch) ->
          Objects.requireNonNull(machine).execute(batch.toBatch());
      case Command.LoadChunk chunk -> loadChunk(chunk);
    }
  }

  @Override
  public ReplicatedLog.Snapshot takeSnapshot() {
    ZoneSnapshot snapshot = machine == null ? null : machine.takeSnapshot();
    List<byte[]> partial = List.copyOf(loadedChunks);
    return sink -> {
      try (snapshot) {
        sink.accept(STAGE.encode(snapshot == null ? Stage.LOADING : Stage.RUNNING));
        (snapshot == null ? partial : snapshot.toChunks()).forEach(sink);
      }
    };
  }

  @Override
  public void restoreSnapshot(Iterator<byte[]> chunks) {
    machine = null;
    loadedChunks.clear();
    if (STAGE.decode(chunks.next()) == Stage.RUNNING) {
      loadState(ZoneSnapshot.fromChunks(chunks));
    } else {
      chunks.forEachRemaining(loadedChunks::add);
    }
  }

  @Override
  public void onLeadershipGained() {
    ScopedLoop scope = new ScopedLoop(context.env().loop());
    term = scope;
    if (machine == null) {
      context
          .ledger()
          .fetchFreshHead(
              scope.bind(
                  head ->
                      new Rebuilder(context, scope, generation, head, this::proposeState).start()));
    } else {
      checkWatchtowers(scope, machine);
    }
  }

  @Override
  public void onLeadershipLost() {
    if (term != null) {
      term.cancel();
      term = null;
    }
    chunksToPropose.clear();
    Leader stopped = leader;
    leader = null;
    if (stopped != null) {
      stopped.stop(createNotLeaderError());
    }
  }

  /**
   * If all three disks were lost or rolled back, Raft elects a leader that would sign heights a
   * second time. The watchtowers reveal that, and the zone then waits for a rebuild. Every term
   * checks, because a follower of such a leader, or one that has loaded a cut, knows no more.
   */
  private void checkWatchtowers(ScopedLoop scope, ZoneStateMachine current) {
    long height = current.getState().getHead().height();
    context
        .watchtowers()
        .queryRecoveredHeads(
            context.getZone(),
            generation,
            scope.bind(
                heads -> {
                  if (heads == null) {
                    scope.schedule(Duration.ofMillis(50), () -> checkWatchtowers(scope, current));
                  } else if (heads.stream().allMatch(head -> head.height() <= height)) {
                    startLeading(current);
                  } else {
                    LOG.error(
                        "The log ends at block {}, but the watchtowers hold {}; the zone needs a rebuild",
                        height,
                        heads);
                  }
                }));
  }

  private void startLeading(ZoneStateMachine current) {
    LOG.info(
        "Leading generation {} from block {}", generation, current.getState().getHead().height());
    leader = new Leader(context, generation, key, current, this);
  }

  private void proposeState(ZoneSnapshot snapshot) {
    List<byte[]> chunks = snapshot.toChunks();
    for (int index = 0; index < chunks.size(); index++) {
      chunksToPropose.add(
          new Command.LoadChunk(index, chunks.size(), new Bytes(chunks.get(index))));
    }
    log.propose(COMMAND.encode(chunksToPropose.remove()));
  }

  private void loadChunk(Command.LoadChunk chunk) {
    if (chunk.index() == 0) {
      loadedChunks.clear();
    }
    loadedChunks.add(chunk.chunk().array());
    if (loadedChunks.size() == chunk.count()) {
      // A snapshot of the partly loaded state may still be reading the original arrays.
      Iterator<byte[]> copies = loadedChunks.stream().map(byte[]::clone).iterator();
      ZoneStateMachine loaded = loadState(ZoneSnapshot.fromChunks(copies));
      loadedChunks.clear();
      if (term != null) {
        checkWatchtowers(term, loaded);
      }
    } else if (!chunksToPropose.isEmpty()) {
      log.propose(COMMAND.encode(chunksToPropose.remove()));
    }
  }

  private ZoneStateMachine loadState(ZoneSnapshot snapshot) {
    machine =
        new ZoneStateMachine(
            context.genesis(),
            context.getZone(),
            generation,
            snapshot,
            context.env().loop().getRandom().nextLong());
    return machine;
  }
}
