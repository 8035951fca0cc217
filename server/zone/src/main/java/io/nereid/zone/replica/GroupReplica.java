package io.nereid.zone.replica;

import io.nereid.peer.watchtower.ReleaseJournal;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.replication.LogId;
import io.nereid.replication.RaftLog;
import io.nereid.replication.ReplicatedLog;
import io.nereid.runtime.Environment;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.net.NodeId;
import io.nereid.zone.leader.BatchLog;
import io.nereid.zone.leader.GroupLeader;
import io.nereid.zone.state.BatchV1;
import io.nereid.zone.state.BatchV2;
import io.nereid.zone.state.ZoneBatch;
import io.nereid.zone.state.ZoneStateMachine;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One replica of a group's log, which passes each entry to its zones. Owned by the event loop. */
public final class GroupReplica implements ReplicatedLog.StateMachine, BatchLog {
  private static final Codec<Command> COMMAND = Command.getCodec();
  private static final Codec<Command.Execute> EXECUTE = Codec.of(Command.Execute.class);

  private final GroupContext group;
  private final int logGeneration;
  private final Consumer<GroupReplica> onDiscarded;
  private final ReplicatedLog log;
  private final BatchClock clock;
  private final List<Integer> initialZones;
  private final Map<Integer, Replica> zones = new LinkedHashMap<>();

  private final ProposalQueue proposals;

  /** Non-null while the log makes this replica the leader, even if no zone can serve yet. */
  private @Nullable GroupLeader term;

  private final BackgroundHasher hasher;

  /** By zone, the move whose journal backfill has started. */
  private final Map<Integer, Long> backfilledMoves = new HashMap<>();

  /** {@code onDiscarded} must replace this replica, which has stopped, with a new one. */
  public GroupReplica(GroupContext group, int logGeneration, Consumer<GroupReplica> onDiscarded) {
    Compressed.loadLibrary();
    this.group = group;
    this.logGeneration = logGeneration;
    this.onDiscarded = onDiscarded;
    clock = new BatchClock(group.env().loop(), group.ledger(), isLedgerOnReplicaHost(group));
    initialZones = group.listInitialZones();
    initialZones.forEach(this::getZone);
    group.listServedZones().forEach(this::getZone);

    Environment env = group.env();
    String directoryName = "generation-" + logGeneration;
    Disk directory = env.disk().openDirectory(directoryName);
    String zoneNames =
        initialZones.isEmpty()
            ? group.getFirstZone() + "-moved"
            : initialZones.stream().map(String::valueOf).collect(Collectors.joining(","));
    log =
        RaftLog.start(
            new Environment(env.loop(), env.network(), directory, env.router(), env.metrics()),
            new LogId(
                group.genesis().computeNetworkId(), "zone-" + zoneNames + "/" + directoryName),
            this,
            group.options().snapshots(),
            group.server());
    hasher = new BackgroundHasher(env.loop(), zones.values());
    proposals = new ProposalQueue(env.loop(), log::propose);
    NodeId preferredLeader = group.topology().findPreferredLeader(env.network().getLocalNode());
    if (preferredLeader != null) {
      log.setPreferredLeader(preferredLeader);
    }
    env.network().subscribe(MoveMessage.TOPIC, this::onMoveMessage);
  }

  private static boolean isLedgerOnReplicaHost(GroupContext group) {
    Topology topology = group.topology();
    List<String> ledgerHosts =
        topology.listNames(NodeId.Role.LEDGER).stream()
            .map(it -> topology.getNode(it).host())
            .toList();
    return NodeId.listReplicas(group.getFirstZone()).stream()
        .anyMatch(replica -> ledgerHosts.contains(topology.getNode(replica).host()));
  }

  public int getLogGeneration() {
    return logGeneration;
  }

  public ReplicatedLog getLog() {
    return log;
  }

  public @Nullable GroupLeader getLeader() {
    return term;
  }

  public @Nullable Replica findZone(int zone) {
    return zones.get(zone);
  }

  /** Returns a replica without a state for a zone that the log has never held. */
  public Replica getZone(int zone) {
    Replica replica = zones.get(zone);
    if (replica == null) {
      boolean hasInitialState = logGeneration == 0 && initialZones.contains(zone);
      replica =
          new Replica(group.contexts().getContext(zone), group.keyring(), this, hasInitialState);
      zones.put(zone, replica);
      if (term != null) {
        replica.startTerm(term);
      }
    }
    return replica;
  }

  /** Returns the zones of the log's state, in an order that is the same on every replica. */
  private List<LoggedZone> listLoggedZones() {
    return Stream.concat(
            initialZones.stream(),
            zones.keySet().stream()
                .filter(
                    zone ->
                        !initialZones.contains(zone) && getZone(zone).getLoggedZone().hasContent())
                .sorted())
        .map(zone -> getZone(zone).getLoggedZone())
        .toList();
  }

  /** Follows the topology's groups and its move. Must run periodically. */
  public void followTopology() {
    List<Integer> servedZones = group.listServedZones();
    servedZones.forEach(this::getZone);
    Topology topology = group.getFirstContext().getNewestTopology();
    List<Integer> ownZones = topology.getGroup(getFirstZone());
    zones.forEach(
        (zone, replica) -> {
          replica.followTopology(servedZones.contains(zone));
          // After the move, the watchtowers ask only this group's journals for the zone's blocks.
          long number = replica.getMoveNumber();
          if (log.isCaughtUp()
              && replica.getMachine() != null
              && ownZones.contains(zone)
              && (number > 0 || !initialZones.contains(zone) || topology.findMove(zone) != null)
              && !Objects.equals(backfilledMoves.put(zone, number), number)) {
            group.startBackfill(getBackfillName(zone), List.of(zone));
          }
        });
  }

  /** Returns whether the journal has the recent blocks of {@code zone}, which has moved in. */
  public boolean isBackfilled(int zone) {
    return backfilledMoves.containsKey(zone)
        && !group.journal().needsBackfill(getBackfillName(zone));
  }

  private String getBackfillName(int zone) {
    return ReleaseJournal.INITIAL_BACKFILL + "-" + zone + "-" + getZone(zone).getMoveNumber();
  }

  void sendToGroup(int firstZone, MoveMessage message) {
    NodeId.listReplicas(firstZone)
        .forEach(replica -> group.env().network().send(replica, MoveMessage.TOPIC, message));
  }

  int getFirstZone() {
    return group.getFirstZone();
  }

  private void onMoveMessage(NodeId sender, MoveMessage message) {
    Replica zone = zones.get(message.zone());
    if (zone != null && sender.role() == NodeId.Role.ZONE) {
      zone.onMoveMessage(sender.zone(), message);
    }
  }

  public void onLedgerHead(LedgerHead head) {
    clock.checkContinuity(log);
    zones.values().forEach(zone -> zone.onLedgerHead(head));
  }

  /** Shows the ledger the zones' epochs, and returns false if no zone has one. */
  public boolean reportEpochHeaders() {
    boolean isReported = false;
    for (Replica zone : zones.values()) {
      isReported |= zone.reportEpochHeader();
    }
    return isReported;
  }

  public void onKeysRefreshed() {
    zones.values().forEach(Replica::updateAttempt);
  }

  public void stop() {
    log.stop();
    onLeadershipLost();
  }

  @Override
  public void propose(List<ZoneBatch> batches, Runnable onApplied) {
    proposals.proposeBatches(batches, onApplied);
  }

  void proposeCommand(Command command, Runnable onApplied) {
    proposals.proposeCommand(command, onApplied);
  }

  @Override
  public long getTimeMillis() {
    return clock.getTimeMillis(log);
  }

  @Override
  public int getRulesVersion() {
    return log.getCommonVersion();
  }

  @Override
  public int getSupportedVersion() {
    return group.options().maxRules().getVersion();
  }

  @Override
  public void apply(byte[] command) {
    if (term == null) {
      applyCommand(COMMAND.decode(command));
    } else {
      ProposalQueue.Proposal proposal = proposals.takeCommitted();
      applyCommand(proposal.command());
      proposal.onApplied().run();
    }
    hasher.wake();
  }

  private void applyCommand(Command command) {
    int firstZone = group.getFirstZone();
    switch (command) {
      case Command.Execute(List<ZoneBatch> batches) -> {
        for (ZoneBatch it : batches) {
          clock.recordBatch(it.batch().time());
          getZone(it.zone()).executeBatch(it.generation(), it.batch());
        }
      }
      case Command.CompressedExecute(Compressed execute) ->
          applyCommand(EXECUTE.decode(execute.decompress()));
      case Command.LoadChunk chunk -> {
        getZone(chunk.zone()).clearConflict();
        getZone(chunk.zone()).getLoggedZone().loadChunk(chunk);
      }
      case Command.Move move -> getZone(move.zone()).applyMoveStep(move.number(), move.step());
      case Command.ExecuteV2(List<BatchV2> batches) ->
          applyCommand(new Command.Execute(batches.stream().map(BatchV2::toZoneBatch).toList()));
      case Command.ExecuteV1(BatchV1 batch) ->
          getZone(firstZone).executeBatch(logGeneration, batch.toBatch());
      case Command.LoadChunkV1(int index, int count, Bytes chunk) ->
          applyCommand(new Command.LoadChunk(firstZone, logGeneration, index, count, chunk));
    }
  }

  /**
   * Stored snapshots fix this value. Each zone's hash resets {@code out}, so it covers only the
   * last zone, and {@link GroupSnapshot} has a digest for each.
   */
  @Override
  public Hash computeDigest() {
    return Domain.hashUntagged(
        out -> {
          for (LoggedZone zone : listLoggedZones()) {
            zone.computeDigest(ZoneStateMachine::computeDigest)
                .writeTo(out.writeInt(zone.getGeneration()));
          }
        });
  }

  @Override
  public Hash computeFingerprint() {
    Encoder out = new Encoder();
    for (LoggedZone zone : listLoggedZones()) {
      zone.computeDigest(ZoneStateMachine::computeFingerprint)
          .writeTo(out.writeInt(zone.getGeneration()));
    }
    return Domain.hashEncoded(out.toByteArray());
  }

  @Override
  public void onDiscarded() {
    onDiscarded.accept(this);
  }

  @Override
  public ReplicatedLog.Snapshot takeSnapshot() {
    List<GroupSnapshot.Part> parts =
        listLoggedZones().stream().map(LoggedZone::takeSnapshot).toList();
    return sink -> GroupSnapshot.write(parts, sink);
  }

  @Override
  public void restoreSnapshot(Iterator<byte[]> chunks) {
    for (Replica zone : zones.values()) {
      zone.clearConflict();
      zone.getLoggedZone().clear();
    }
    GroupSnapshot.read(
        chunks,
        group.getFirstZone(),
        logGeneration,
        (header, zoneChunks) ->
            getZone(header.zone()).getLoggedZone().restoreSnapshot(header, zoneChunks));
  }

  @Override
  public void onLeadershipGained() {
    GroupLeader leader = new GroupLeader(group.getFirstContext(), this);
    term = leader;
    zones.values().forEach(zone -> zone.startTerm(leader));
  }

  @Override
  public void onLeadershipLost() {
    if (term != null) {
      term.stop();
      term = null;
    }
    proposals.clear();
    zones.values().forEach(Replica::endTerm);
  }
}
