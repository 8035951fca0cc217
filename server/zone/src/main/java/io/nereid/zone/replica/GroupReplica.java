package io.nereid.zone.replica;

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
import io.nereid.zone.leader.ZoneContext;
import io.nereid.zone.state.BatchV1;
import io.nereid.zone.state.BatchV2;
import io.nereid.zone.state.ZoneBatch;
import io.nereid.zone.state.ZoneStateMachine;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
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
  private final Map<Integer, Replica> zones = new LinkedHashMap<>();

  private final ProposalQueue proposals;

  /** Non-null while the log makes this replica the leader, even if no zone can serve yet. */
  private @Nullable GroupLeader term;

  private final BackgroundHasher hasher;

  /** {@code onDiscarded} must replace this replica, which has stopped, with a new one. */
  public GroupReplica(GroupContext group, int logGeneration, Consumer<GroupReplica> onDiscarded) {
    Compressed.loadLibrary();
    this.group = group;
    this.logGeneration = logGeneration;
    this.onDiscarded = onDiscarded;
    clock = new BatchClock(group.env().loop(), group.ledger(), isLedgerOnReplicaHost(group));
    for (ZoneContext context : group.zones()) {
      zones.put(context.getZone(), new Replica(context, group.keyring(), this, logGeneration));
    }
    Environment env = group.env();
    String directoryName = "generation-" + logGeneration;
    Disk directory = env.disk().openDirectory(directoryName);
    String zoneNames =
        zones.keySet().stream().map(String::valueOf).collect(Collectors.joining(","));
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

  public Replica getZone(int zone) {
    return Objects.requireNonNull(zones.get(zone), () -> "the group has no zone " + zone);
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

  void proposeChunk(Command.LoadChunk chunk, Runnable onApplied) {
    proposals.proposeCommand(chunk, onApplied);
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
      case Command.LoadChunk chunk -> getZone(chunk.zone()).loadChunk(chunk);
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
          for (Replica zone : zones.values()) {
            zone.computeDigest(ZoneStateMachine::computeDigest)
                .writeTo(out.writeInt(zone.getGeneration()));
          }
        });
  }

  @Override
  public Hash computeFingerprint() {
    Encoder out = new Encoder();
    for (Replica zone : zones.values()) {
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
    List<GroupSnapshot.Part> parts = zones.values().stream().map(Replica::takeSnapshot).toList();
    return sink -> GroupSnapshot.write(parts, sink);
  }

  @Override
  public void restoreSnapshot(Iterator<byte[]> chunks) {
    zones.values().forEach(Replica::clearState);
    GroupSnapshot.read(
        chunks,
        group.getFirstZone(),
        logGeneration,
        (header, zoneChunks) -> getZone(header.zone()).restoreSnapshot(header, zoneChunks));
  }

  @Override
  public void onLeadershipGained() {
    GroupLeader leader = new GroupLeader(group.zones().getFirst(), this);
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
