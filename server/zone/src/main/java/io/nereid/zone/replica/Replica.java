package io.nereid.zone.replica;

import io.nereid.peer.watchtower.BlockId;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.SignedLedgerHeader;
import io.nereid.protocol.ledger.ZoneKey;
import io.nereid.replication.LogId;
import io.nereid.replication.RaftLog;
import io.nereid.replication.ReplicatedLog;
import io.nereid.runtime.Environment;
import io.nereid.runtime.ScopedLoop;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.ForeignDataException;
import io.nereid.runtime.net.NodeId;
import io.nereid.zone.leader.BatchLog;
import io.nereid.zone.leader.Leader;
import io.nereid.zone.leader.ZoneContext;
import io.nereid.zone.state.Batch;
import io.nereid.zone.state.BatchV1;
import io.nereid.zone.state.ExecutionRules;
import io.nereid.zone.state.ZoneSnapshot;
import io.nereid.zone.state.ZoneStateMachine;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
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
  private final Consumer<Replica> onDiscarded;
  private final ReplicatedLog log;
  private final List<byte[]> loadedChunks = new ArrayList<>();
  private final Deque<Command> chunksToPropose = new ArrayDeque<>();

  /** Null until a rebuilt zone's first state is loaded. */
  private @Nullable ZoneStateMachine machine;

  /** Non-null while the log makes this replica the leader, even if it cannot serve yet. */
  private @Nullable ScopedLoop term;

  private @Nullable Leader leader;

  /** Why this replica did not sign when it last led, until another leader makes progress. */
  private @Nullable String chainConflict;

  /** {@code onDiscarded} must replace this replica, which has stopped, with a new one. */
  public Replica(
      ZoneContext context, int generation, SigningKey key, Consumer<Replica> onDiscarded) {
    this.onDiscarded = onDiscarded;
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
            new LogId(
                context.genesis().computeNetworkId(),
                "zone-" + context.getZone() + "/generation-" + generation),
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

  /** Returns why this replica's state is not to be trusted, or null. */
  public @Nullable String findDivergence() {
    return chainConflict == null && log.isDivergent()
        ? "the state's digest differs from a peer's, and equals that of none"
        : chainConflict;
  }

  /** Returns whether the watchtowers' chain kept this replica from signing. */
  boolean hasChainConflict() {
    return chainConflict != null;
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
  public long getTimeMillis() {
    return log.getTimeMillis();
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
      case Command.Execute(Batch batch) -> executeBatch(batch);
      case Command.ExecuteV1(BatchV1 batch) -> executeBatch(batch.toBatch());
      case Command.LoadChunk chunk -> loadChunk(chunk);
    }
  }

  private void executeBatch(Batch batch) {
    requireOwnNetwork(batch.epochHeader());
    chainConflict = null;
    Objects.requireNonNull(machine).execute(batch);
  }

  /** The files of the first release name no network, but the ledger headers in them do. */
  private void requireOwnNetwork(@Nullable SignedLedgerHeader stored) {
    Hash expected = Objects.requireNonNull(machine).getState().getNetworkId();
    if (stored != null && !stored.header().networkId().equals(expected)) {
      throw new ForeignDataException(
          context.env().disk() + "/generation-" + generation,
          stored.header().networkId(),
          expected);
    }
  }

  @Override
  public Hash computeDigest() {
    return machine == null ? new Hash(0, 0, 0, loadedChunks.size()) : machine.computeDigest();
  }

  @Override
  public void onDiscarded() {
    onDiscarded.accept(this);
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
      requireOwnNetwork(loadState(ZoneSnapshot.fromChunks(chunks)).getEpochHeader());
    } else {
      chunks.forEachRemaining(loadedChunks::add);
    }
  }

  @Override
  public void onLeadershipGained() {
    ScopedLoop scope = new ScopedLoop(context.env().loop());
    term = scope;
    if (machine == null) {
      context.ledger().fetchFreshHead(scope.bind(head -> rebuildState(scope, head)));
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

  private void rebuildState(ScopedLoop scope, LedgerHead head) {
    ZoneKey cut = head.getZone(context.getZone()).keys().get(generation);
    new Rebuilder(
            context,
            scope,
            generation,
            new BlockId(cut.cutHeight(), cut.cutHash()),
            rebuilt -> proposeState(rebuilt.takeSnapshot()),
            this::reportConflict)
        .start();
  }

  private void checkWatchtowers(ScopedLoop scope, ZoneStateMachine current) {
    new SigningGuard(
            context, scope, generation, current, () -> startLeading(current), this::reportConflict)
        .start();
  }

  private void reportConflict(String description) {
    chainConflict = description + "; unless another replica can lead, the zone needs a rebuild";
    LOG.error("This replica does not sign: {}", chainConflict);
  }

  private void startLeading(ZoneStateMachine current) {
    LOG.info(
        "Leading generation {} from block {}", generation, current.getState().getHead().height());
    chainConflict = null;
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
