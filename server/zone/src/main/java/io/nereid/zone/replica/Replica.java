package io.nereid.zone.replica;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.SignedLedgerHeader;
import io.nereid.replication.ReplicatedLog;
import io.nereid.runtime.ScopedLoop;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.ForeignDataException;
import io.nereid.runtime.net.NodeId;
import io.nereid.zone.leader.GroupLeader;
import io.nereid.zone.leader.Leader;
import io.nereid.zone.leader.ZoneContext;
import io.nereid.zone.state.Batch;
import io.nereid.zone.state.ZoneSnapshot;
import io.nereid.zone.state.ZoneStateMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One zone's part of a {@link GroupReplica}: its state, and its leader while the group replica
 * leads. A zone that cannot sign stops only itself. Owned by the event loop.
 */
public final class Replica {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

  private final ZoneContext context;
  private final Keyring keyring;
  private final GroupReplica group;
  private final ContinuityCheck continuity;
  private final List<byte[]> loadedChunks = new ArrayList<>();

  /** The key generation of {@link #machine}, or of {@link #loadedChunks}. */
  private int generation;

  /** Null until a rebuilt zone's first state is loaded. */
  private @Nullable ZoneStateMachine machine;

  /** Non-null while the group replica leads. */
  private @Nullable GroupLeader groupLeader;

  /** The work toward leading with the key of {@link #attemptedGeneration}, in this term. */
  private @Nullable ScopedLoop attempt;

  private int attemptedGeneration;

  /** Non-null while that work waits for the watchtowers' heads. */
  private @Nullable SigningGuard guard;

  private @Nullable Leader leader;

  /** Why this replica did not sign when it last led, until another leader makes progress. */
  private @Nullable String chainConflict;

  Replica(ZoneContext context, Keyring keyring, GroupReplica group, int logGeneration) {
    this.context = context;
    this.keyring = keyring;
    this.group = group;
    this.continuity = new ContinuityCheck(context.env().network(), this::isContinuousAt);
    if (logGeneration == 0) {
      loadState(ZoneSnapshot.createInitial(context.genesis(), context.getZone()));
    }
  }

  public int getGeneration() {
    return generation;
  }

  public ReplicatedLog getLog() {
    return group.getLog();
  }

  /** Returns null while there is no state, or only that of a replaced key. */
  public @Nullable ZoneStateMachine getMachine() {
    return generation == getCurrentGeneration() ? machine : null;
  }

  public @Nullable Leader getLeader() {
    return leader;
  }

  /** Returns the replica of this zone that leads the group's log, as far as this one knows. */
  public @Nullable NodeId findLogLeader() {
    NodeId logLeader = getLog().getLeader();
    return logLeader == null ? null : NodeId.ofReplica(context.getZone(), logLeader.index());
  }

  public boolean hasCurrentKey() {
    return findCurrentKey() != null;
  }

  /**
   * Returns the error for a request that needs the leader, with a hint if another replica leads.
   */
  public ApiError createNotLeaderError() {
    NodeId hint = findLogLeader();
    NodeId local = context.env().network().getLocalNode();
    String url =
        hint == null || hint.equals(local)
            ? null
            : context.env().network().getUrl(hint, context.topology());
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
    return chainConflict == null && getLog().isDivergent()
        ? "the state's digest differs from a peer's, and equals that of none"
        : chainConflict;
  }

  /** Describes a wait for the watchtowers that keeps payments from becoming final, or null. */
  public @Nullable String findStalledRelease() {
    return leader != null
        ? leader.findStalledRelease()
        : guard == null || chainConflict != null ? null : guard.findStall();
  }

  /** Returns whether the watchtowers' chain kept this replica from signing. */
  boolean hasChainConflict() {
    return chainConflict != null;
  }

  void startTerm(GroupLeader termLeader) {
    groupLeader = termLeader;
    // A ledger with an old log may lack this zone's key, and then no leader would ever report it.
    reportEpochHeader();
    updateAttempt();
  }

  /** Shows the ledger the header of the state's epoch, and returns false if there is none. */
  boolean reportEpochHeader() {
    SignedLedgerHeader stored = machine == null ? null : machine.getEpochHeader();
    if (stored != null) {
      context.ledger().reportStoredHeader(stored);
    }
    return stored != null;
  }

  void endTerm() {
    groupLeader = null;
    stopAttempt();
  }

  void onLedgerHead(LedgerHead head) {
    if (leader != null) {
      leader.onLedgerHead(head);
    }
  }

  void executeBatch(int batchGeneration, Batch batch) {
    if (machine == null || batchGeneration != generation) {
      throw new IllegalStateException(
          "a batch of zone %d has the generation %d, but no such state is loaded"
              .formatted(context.getZone(), batchGeneration));
    } else if (leader != null) {
      leader.applyProposal();
    } else {
      requireOwnNetwork(batch.epochHeader());
      chainConflict = null;
      machine.execute(batch);
    }
    if (!getLog().isContinuous(context.getZone()) && getLog().isCaughtUp()) {
      getLog().markContinuous(context.getZone()); // See ContinuityCheck.
    }
  }

  List<Runnable> takeDeferredWork() {
    return machine == null ? List.of() : machine.takeDeferredWork();
  }

  void loadChunk(Command.LoadChunk chunk) {
    if (chunk.index() == 0) {
      clearState();
      generation = chunk.generation();
    }
    loadedChunks.add(chunk.chunk().array());
    if (loadedChunks.size() == chunk.count()) {
      // A snapshot of the partly loaded state may still be reading the original arrays.
      loadState(ZoneSnapshot.fromChunks(loadedChunks.stream().map(byte[]::clone).iterator()));
      loadedChunks.clear();
    }
  }

  Hash computeDigest(Function<ZoneStateMachine, Hash> digestOf) {
    return machine == null ? new Hash(0, 0, 0, loadedChunks.size()) : digestOf.apply(machine);
  }

  GroupSnapshot.Part takeSnapshot() {
    int zone = context.getZone();
    Hash digest = computeDigest(ZoneStateMachine::computeDigest);
    if (machine == null) {
      return new GroupSnapshot.Part(
          zone,
          generation,
          GroupSnapshot.Stage.LOADING,
          digest,
          List.copyOf(loadedChunks),
          () -> {});
    }
    ZoneSnapshot snapshot = machine.takeSnapshot();
    return new GroupSnapshot.Part(
        zone,
        generation,
        GroupSnapshot.Stage.RUNNING,
        digest,
        snapshot.toChunks(),
        snapshot::close);
  }

  void clearState() {
    machine = null;
    chainConflict = null;
    loadedChunks.clear();
  }

  void restoreSnapshot(GroupSnapshot.PartHeader header, List<byte[]> chunks) {
    generation = header.generation();
    if (header.stage() == GroupSnapshot.Stage.RUNNING) {
      requireOwnNetwork(loadState(ZoneSnapshot.fromChunks(chunks.iterator())).getEpochHeader());
    } else {
      loadedChunks.addAll(chunks);
    }
    Hash digest = computeDigest(ZoneStateMachine::computeDigest);
    if (header.digest() != null && !header.digest().equals(digest)) {
      throw new CorruptDataException(
          "the snapshot of zone %d has the digest %s, expected %s"
              .formatted(header.zone(), digest, header.digest()));
    }
  }

  private int getCurrentGeneration() {
    return Math.max(generation, keyring.getRegisteredGeneration(context.getZone()));
  }

  private @Nullable SigningKey findCurrentKey() {
    ReplicaKey key = keyring.findKey(context.getZone(), getCurrentGeneration());
    return key == null || key.logGeneration() != group.getLogGeneration() ? null : key.signingKey();
  }

  /** Stops signing with a replaced key, and starts toward leading with the current one. */
  void updateAttempt() {
    int current = getCurrentGeneration();
    SigningKey key = findCurrentKey();
    if (attemptedGeneration != current || key == null) {
      stopAttempt();
    }
    boolean needsRebuild = getMachine() == null;
    boolean isCutKnown =
        current > 0 && current == keyring.getRegisteredGeneration(context.getZone());
    if (groupLeader == null
        || attempt != null
        || !keyring.isRegistered(context.getZone())
        || key == null
        || (needsRebuild && !isCutKnown)) {
      return;
    }
    ScopedLoop scope = new ScopedLoop(context.env().loop());
    attempt = scope;
    attemptedGeneration = current;
    if (needsRebuild) {
      new Rebuilder(
              context,
              scope,
              current,
              keyring.getCut(context.getZone(), current),
              rebuilt -> proposeChunk(scope, rebuilt.takeSnapshot().toChunks(), 0, key),
              this::reportConflict)
          .start();
    } else {
      checkWatchtowers(scope, key);
    }
  }

  private void stopAttempt() {
    if (attempt != null) {
      attempt.cancel();
      attempt = null;
    }
    guard = null;
    Leader stopped = leader;
    leader = null;
    if (stopped != null) {
      stopped.stop(createNotLeaderError());
    }
  }

  /** One chunk is in flight at a time, so that the other zones' batches pass between them. */
  private void proposeChunk(ScopedLoop scope, List<byte[]> chunks, int index, SigningKey key) {
    if (index == chunks.size()) {
      checkWatchtowers(scope, key);
      return;
    }
    Bytes chunk = new Bytes(chunks.get(index));
    group.proposeChunk(
        new Command.LoadChunk(context.getZone(), attemptedGeneration, index, chunks.size(), chunk),
        () -> scope.execute(() -> proposeChunk(scope, chunks, index + 1, key)));
  }

  private void checkWatchtowers(ScopedLoop scope, SigningKey key) {
    ZoneStateMachine current = Objects.requireNonNull(machine);
    guard =
        new SigningGuard(
            context,
            scope,
            generation,
            key,
            current,
            () -> startLeading(current, key),
            this::reportConflict);
    guard.start(continuity);
  }

  private boolean isContinuousAt(Hash digest) {
    return getLog().isContinuous(context.getZone())
        && getLog().isCaughtUp()
        && computeDigest(ZoneStateMachine::computeDigest).equals(digest);
  }

  private void reportConflict(String description) {
    chainConflict = description + "; unless another replica can lead, the zone needs a rebuild";
    LOG.error("This replica does not sign for zone {}: {}", context.getZone(), chainConflict);
  }

  private void startLeading(ZoneStateMachine current, SigningKey key) {
    LOG.info(
        "Leading zone {} in generation {} from block {}",
        context.getZone(),
        generation,
        current.getState().getHead().height());
    chainConflict = null;
    guard = null;
    leader =
        new Leader(
            context,
            generation,
            computeFirstHeight(current),
            key,
            current,
            Objects.requireNonNull(groupLeader));
  }

  /**
   * Returns the height of this generation's first block, or an upper bound if the cut is unknown.
   * An unreleased block may be the first, so the bound then requests no further one.
   */
  private long computeFirstHeight(ZoneStateMachine current) {
    if (generation <= keyring.getRegisteredGeneration(context.getZone())) {
      return keyring.getCut(context.getZone(), generation).height() + 1;
    }
    return Math.max(current.getState().getHead().height(), current.getReleasedHeight() + 1);
  }

  /** The files of the first release name no network, but the ledger headers in them do. */
  private void requireOwnNetwork(@Nullable SignedLedgerHeader stored) {
    Hash expected = Objects.requireNonNull(machine).getState().getNetworkId();
    if (stored != null && !stored.header().networkId().equals(expected)) {
      throw new ForeignDataException(
          context.env().disk() + "/generation-" + group.getLogGeneration(),
          stored.header().networkId(),
          expected);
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
