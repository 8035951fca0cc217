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
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.config.ZoneMove;
import io.nereid.runtime.net.NodeId;
import io.nereid.zone.leader.GroupLeader;
import io.nereid.zone.leader.Leader;
import io.nereid.zone.leader.ZoneContext;
import io.nereid.zone.replica.MoveRecord.Handover;
import io.nereid.zone.replica.MoveRecord.Phase;
import io.nereid.zone.state.Batch;
import io.nereid.zone.state.ExecutionRules;
import io.nereid.zone.state.ZoneStateMachine;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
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
  private final LoggedZone logged;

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

  /** Non-null while the attempt copies the zone into the log. */
  private @Nullable MoveTarget moveTarget;

  /** Non-null while the attempt stores the zone's last blocks. */
  private @Nullable LastBlocks lastBlocks;

  /** A step that ends the state is in the log, so no batch may follow. */
  private boolean isEndProposed;

  /** The topology's move of this zone when its keys were last read. */
  private @Nullable ZoneMove knownMove;

  Replica(ZoneContext context, Keyring keyring, GroupReplica group, boolean hasInitialState) {
    this.context = context;
    this.keyring = keyring;
    this.group = group;
    this.continuity = new ContinuityCheck(context.env().network(), this::isContinuousAt);
    logged =
        new LoggedZone(context, group.getFirstZone(), group.getLogGeneration(), hasInitialState);
  }

  public int getGeneration() {
    return logged.getGeneration();
  }

  public ReplicatedLog getLog() {
    return group.getLog();
  }

  /** Returns null while there is no state, or only that of a replaced key. */
  public @Nullable ZoneStateMachine getMachine() {
    return logged.getGeneration() == getCurrentGeneration() ? logged.getMachine() : null;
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
    ApiError redirect = findMoveRedirect();
    if (redirect != null) {
      return redirect;
    }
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

  /** Returns the error that names the other group of a move, unless this one has the zone. */
  public @Nullable ApiError findMoveRedirect() {
    Topology topology = context.getNewestTopology();
    List<Integer> groups = topology.listServingGroups(context.getZone());
    int other = groups.getFirst() == group.getFirstZone() ? groups.getLast() : groups.getFirst();
    if (other == group.getFirstZone()
        || (getMachine() != null && !isEndProposed && !logged.hasPhase(Phase.HANDING_OVER))) {
      return null;
    }
    NodeId replica = context.peerLeaders().getOrDefault(other, NodeId.ofReplica(other, 0));
    return new ApiError(
        ErrorCode.NOT_LEADER,
        "zone " + context.getZone() + " is in the group of zone " + other,
        false,
        20,
        topology.getZoneUrl(replica, context.getZone()),
        null);
  }

  /** Returns the number of the log's last move of this zone, or 0. */
  public long getMoveNumber() {
    return logged.getMoveNumber();
  }

  /** Returns that move's phase in lower case, or null. */
  public @Nullable String describeMovePhase() {
    MoveRecord move = logged.getMove();
    return move == null ? null : move.phase().name().toLowerCase(Locale.ROOT);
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
    ZoneStateMachine machine = logged.getMachine();
    SignedLedgerHeader stored = machine == null ? null : machine.getEpochHeader();
    if (stored != null) {
      context.ledger().reportStoredHeader(stored);
    }
    return stored != null;
  }

  void endTerm() {
    groupLeader = null;
    isEndProposed = false;
    stopAttempt();
  }

  void onLedgerHead(LedgerHead head) {
    if (leader != null) {
      leader.onLedgerHead(head);
    }
  }

  void executeBatch(int batchGeneration, Batch batch) {
    ZoneStateMachine machine = logged.getMachine();
    if (machine == null
        || batchGeneration != logged.getGeneration()
        || logged.hasPhase(Phase.HANDING_OVER)) {
      throw new IllegalStateException(
          "a batch of zone %d has the generation %d, but no such state is loaded"
              .formatted(context.getZone(), batchGeneration));
    } else if (leader != null) {
      leader.applyProposal();
    } else {
      logged.requireOwnNetwork(batch.epochHeader());
      chainConflict = null;
      machine.execute(batch);
    }
    if (!getLog().isContinuous(context.getZone()) && getLog().isCaughtUp()) {
      getLog().markContinuous(context.getZone()); // See ContinuityCheck.
    }
  }

  LoggedZone getLoggedZone() {
    return logged;
  }

  /** Precedes a snapshot or a rebuild, which replaces the state. */
  void clearConflict() {
    chainConflict = null;
  }

  void applyMoveStep(long number, MoveStep step) {
    MoveRecord prior = logged.getMove();
    logged.applyMoveStep(number, step);
    isEndProposed &= !(step instanceof MoveStep.HandOver || step instanceof MoveStep.Discard);
    // The attempt that started a copy continues it.
    if (!Objects.equals(prior, logged.getMove()) && !logged.hasPhase(Phase.COPYING)) {
      chainConflict = null;
      stopAttempt();
      updateAttempt();
    }
  }

  List<Runnable> takeDeferredWork() {
    ZoneStateMachine machine = logged.getMachine();
    return machine == null ? List.of() : machine.takeDeferredWork();
  }

  /** {@code senderGroup} is the first zone of the group whose certificate sent {@code message}. */
  void onMoveMessage(int senderGroup, MoveMessage message) {
    MoveRecord move = logged.getMove();
    switch (message) {
      case MoveMessage.Response(_, long number, Handover handover) -> {
        if (moveTarget != null
            && moveTarget.getMove().number() == number
            && moveTarget.getMove().sourceGroup() == senderGroup) {
          moveTarget.onHandover(handover);
        }
      }
      case MoveMessage.Request(int zone, long number, boolean isReady) -> {
        if (move != null && move.number() == number && move.targetGroup() == senderGroup) {
          Handover handover = move.handover();
          if (handover != null && logged.hasPhase(Phase.HANDED_OVER)) {
            group.sendToGroup(senderGroup, new MoveMessage.Response(zone, number, handover));
          }
        } else if (isReady) {
          proposeHandOver(number, senderGroup);
        }
      }
    }
  }

  private void proposeHandOver(long number, int targetGroup) {
    ZoneStateMachine machine = logged.getMachine();
    ZoneMove planned = findStartedMove();
    if (leader != null
        && !leader.isSealed()
        && planned != null
        && planned.number() == number
        && context
            .getNewestTopology()
            .listServingGroups(context.getZone())
            .equals(List.of(group.getFirstZone(), targetGroup))
        && logged.acceptsHandOver(number, planned.generation())
        && Objects.requireNonNull(machine).getState().getRules().isAtLeast(ExecutionRules.V4)) {
      proposeEnd(number, new MoveStep.HandOver(logged.getGeneration(), targetGroup));
    }
  }

  private void proposeEnd(long number, MoveStep step) {
    isEndProposed = true;
    stopAttempt();
    proposeStep(number, step, () -> {});
  }

  private void proposeStep(long number, MoveStep step, Runnable onApplied) {
    group.proposeCommand(new Command.Move(context.getZone(), number, step), onApplied);
  }

  /** Returns null unless the topology moves the current key, and every replica knows the steps. */
  private @Nullable ZoneMove findStartedMove() {
    ZoneMove planned = context.getNewestTopology().findMove(context.getZone());
    return planned != null
            && planned.started()
            && planned.generation() == getCurrentGeneration()
            && group.getRulesVersion() >= ExecutionRules.V4.getVersion()
        ? planned
        : null;
  }

  /** {@code isServed} is false if the topology lists the zone only in other groups. */
  void followTopology(boolean isServed) {
    ZoneStateMachine machine = logged.getMachine();
    ZoneMove planned = context.getNewestTopology().findMove(context.getZone());
    if (!Objects.equals(planned, knownMove)) {
      knownMove = planned;
      keyring.forgetKeys(context.getZone());
    }
    // A rebuild in another group has ended the move, and left a state or a copy here.
    if (!isServed
        && groupLeader != null
        && !isEndProposed
        && (machine != null || logged.getCopy() != null)
        && logged.getGeneration() < getCurrentGeneration()
        && group.getRulesVersion() >= ExecutionRules.V4.getVersion()) {
      proposeEnd(getMoveNumber(), new MoveStep.Discard(getCurrentGeneration()));
    } else if (planned != null || moveTarget != null) {
      updateAttempt();
    }
  }

  private int getCurrentGeneration() {
    return Math.max(logged.getGeneration(), keyring.getRegisteredGeneration(context.getZone()));
  }

  private @Nullable ReplicaKey findCurrentKey() {
    ReplicaKey key = keyring.findKey(context.getZone(), getCurrentGeneration());
    return key == null || key.logGeneration() != group.getLogGeneration() ? null : key;
  }

  /** Stops signing with a replaced key, and starts toward leading with the current one. */
  void updateAttempt() {
    int current = getCurrentGeneration();
    ReplicaKey held = findCurrentKey();
    ZoneMove incoming = findIncomingMove();
    if (attemptedGeneration != current
        || held == null
        || (moveTarget != null && !moveTarget.getMove().equals(incoming))) {
      stopAttempt();
    }
    boolean needsRebuild = getMachine() == null;
    boolean isCutKnown =
        current > 0 && current == keyring.getRegisteredGeneration(context.getZone());
    if (groupLeader == null
        || attempt != null
        || !keyring.isRegistered(context.getZone())
        || held == null
        || isEndProposed
        || (needsRebuild && incoming == null && !(isCutKnown && startsFromCut(held)))) {
      return;
    }
    SigningKey key = held.signingKey();
    ScopedLoop scope = new ScopedLoop(context.env().loop());
    attempt = scope;
    attemptedGeneration = current;
    if (incoming != null) {
      moveTarget =
          new MoveTarget(
              context,
              scope,
              incoming,
              keyring.getCut(context.getZone(), current),
              () -> getMoveNumber() == incoming.number() ? logged.getCopy() : null,
              (step, onApplied) -> proposeStep(incoming.number(), step, onApplied));
      moveTarget.start(request -> group.sendToGroup(incoming.sourceGroup(), request));
    } else if (needsRebuild) {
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

  /** Returns the move that should copy the zone into this log, or null. */
  private @Nullable ZoneMove findIncomingMove() {
    ZoneMove planned = groupLeader == null ? null : findStartedMove();
    ReplicaKey key = planned == null ? null : findCurrentKey();
    return planned != null
            && key != null
            && key.isMoved()
            && context.getNewestTopology().getGroup(context.getZone()).getFirst()
                == group.getFirstZone()
            && logged.acceptsCopy(planned.number(), planned.generation())
        ? planned
        : null;
  }

  /** A generation starts from its cut in one group, once. */
  private boolean startsFromCut(ReplicaKey key) {
    MoveRecord move = logged.getMove();
    return !key.isMoved()
        && (move == null
            || logged.hasPhase(Phase.VOID)
            || logged.getGeneration() < getCurrentGeneration());
  }

  private void stopAttempt() {
    moveTarget = null;
    if (lastBlocks != null) {
      lastBlocks.stop();
      lastBlocks = null;
    }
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
    group.proposeCommand(
        new Command.LoadChunk(context.getZone(), attemptedGeneration, index, chunks.size(), chunk),
        () -> scope.execute(() -> proposeChunk(scope, chunks, index + 1, key)));
  }

  private void checkWatchtowers(ScopedLoop scope, SigningKey key) {
    ZoneStateMachine machine = logged.getMachine();
    ZoneStateMachine current = Objects.requireNonNull(machine);
    guard =
        new SigningGuard(
            context,
            scope,
            logged.getGeneration(),
            key,
            current,
            () -> {
              if (logged.hasPhase(Phase.HANDING_OVER)) {
                storeLastBlocks(scope, current, key);
              } else {
                startLeading(current, key);
              }
            },
            this::reportConflict);
    guard.start(continuity);
  }

  private boolean isContinuousAt(Hash digest) {
    ZoneStateMachine machine = logged.getMachine();
    return getLog().isContinuous(context.getZone())
        && getLog().isCaughtUp()
        && machine != null
        && machine.computeDigest().equals(digest);
  }

  private void reportConflict(String description) {
    chainConflict = description + "; unless another replica can lead, the zone needs a rebuild";
    LOG.error("This replica does not sign for zone {}: {}", context.getZone(), chainConflict);
  }

  private void storeLastBlocks(ScopedLoop scope, ZoneStateMachine current, SigningKey key) {
    chainConflict = null;
    guard = null;
    lastBlocks =
        new LastBlocks(
            context, scope, key, current, callback -> group.propose(List.of(), callback));
    lastBlocks.runWhenStored(() -> proposeStep(getMoveNumber(), new MoveStep.Finish(), () -> {}));
  }

  private void startLeading(ZoneStateMachine current, SigningKey key) {
    LOG.info(
        "Leading zone {} in generation {} from block {}",
        context.getZone(),
        logged.getGeneration(),
        current.getState().getHead().height());
    chainConflict = null;
    guard = null;
    leader =
        new Leader(
            context,
            logged.getGeneration(),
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
    MoveRecord move = logged.getMove();
    Handover handover = move == null ? null : move.handover();
    if (handover != null) {
      return handover.lastBlock().height() + 1;
    }
    if (logged.getGeneration() <= keyring.getRegisteredGeneration(context.getZone())) {
      return keyring.getCut(context.getZone(), logged.getGeneration()).height() + 1;
    }
    return Math.max(current.getState().getHead().height(), current.getReleasedHeight() + 1);
  }
}
