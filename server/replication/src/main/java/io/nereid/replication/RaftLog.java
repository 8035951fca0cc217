package io.nereid.replication;

import io.nereid.runtime.Cancellable;
import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.metrics.HealthCheck;
import io.nereid.runtime.metrics.Metrics;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link ReplicatedLog} of three replicas. It routes messages and ticks to its parts.
 *
 * <p>No message that promises durability leaves before the sync, and the event loop never waits for
 * one. The leader syncs an entry while its followers do.
 */
public final class RaftLog implements ReplicatedLog {
  static final Duration TICK = Duration.ofMillis(50);

  private static final Logger LOG = LoggerFactory.getLogger(RaftLog.class);
  private static final int TRANSFER_TIMEOUT_TICKS = 20;
  private static final int STATUS_INTERVAL_TICKS = 20;
  private static final long MAX_LAG_MILLIS = 10_000;

  private final EventLoop loop;
  private final NodeId localNode;
  private final List<NodeId> peers;
  private final int supportedVersion;
  private final Events events = new Events();
  private final LeaderTimeout leaderTimeout = new LeaderTimeout();
  private final LogStore store;
  private final StartupGuard guard;
  private final PeerSessions sessions;
  private final Snapshotter snapshotter;
  private final SnapshotDownload download;
  private final Applier applier;
  private final Scrubber scrubber;
  private final StateMachine machine;
  private final GroupClock clock;
  private final ServiceTimes serviceTimes;
  private final StateComparison comparison = new StateComparison();
  private final Cancellable ticker;
  private final List<Runnable> transferCallbacks = new ArrayList<>();

  /** Null until the start-up guard has a bound. */
  private @Nullable Election election;

  private @Nullable Leadership leadership;
  private @Nullable NodeId preferredLeader;
  private boolean handsOverIfSlow = true;
  private int readiness;
  private long leaderCommitIndex;
  private long tickCount;
  private long lastTickNanos;
  private long installCount;
  private long transferDeadlineTick;
  private boolean stopped;

  /**
   * Joins the log {@code logId} among this node's {@link NodeId#listQuorum}, with its data in
   * {@code env.disk()}. Blocks to verify that data. {@code machine} first gets a state in a later
   * task.
   *
   * @throws ForeignDataException if a file belongs to another network
   */
  public static ReplicatedLog start(
      Environment env,
      LogId logId,
      StateMachine machine,
      SnapshotPolicy policy,
      ServerLatency server) {

    return new RaftLog(env, logId, machine, policy, server);
  }

  private RaftLog(
      Environment env,
      LogId logId,
      StateMachine machine,
      SnapshotPolicy policy,
      ServerLatency server) {
    this.machine = machine;
    loop = env.loop();
    clock = new GroupClock(loop);
    serviceTimes = new ServiceTimes(loop, env.network().getLocalNode(), server);
    localNode = env.network().getLocalNode();
    peers = localNode.listQuorum().stream().filter(n -> !n.equals(localNode)).toList();
    LongConsumer syncTimer =
        env.metrics()
            .registerTimer("nereid_raft_sync_seconds", "Time from a log append to its sync.");
    store =
        new LogStore(
            loop,
            env.disk(),
            logId,
            policy.getSegmentBytes(),
            syncTimer.andThen(serviceTimes::recordSync),
            this::repairDamage,
            this::discard);
    supportedVersion = machine.getSupportedVersion();
    guard = new StartupGuard(store);
    sessions =
        new PeerSessions(
            env, localNode.listQuorum(), logId, supportedVersion, store, guard, events);
    snapshotter = new Snapshotter(loop.getRandom(), policy, store, machine, this::getReplicators);
    download = new SnapshotDownload(loop.getRandom(), store, sessions, this::installSnapshot);
    applier = new Applier(loop, store, machine, snapshotter, comparison, this::discard);
    scrubber = new Scrubber(store);
    lastTickNanos = loop.nanoTime();
    ticker = loop.scheduleRepeating(TICK, this::tick);
    registerMetrics(env.metrics());
    env.network().setDisconnectListener(this::onDisconnect);
    loop.execute(applier::applyCommitted);
  }

  private void registerMetrics(Metrics metrics) {
    metrics.registerGauge("nereid_raft_term", "Current term.", store::getTerm);
    metrics.registerGauge(
        "nereid_raft_leader", "1 if this replica leads.", () -> applier.isLeading() ? 1 : 0);
    metrics.registerGauge(
        "nereid_raft_caught_up",
        "1 once the start-up guard has passed.",
        () -> isCaughtUp() ? 1 : 0);
    metrics.registerGauge(
        "nereid_raft_excludes_peer",
        "1 while this replica forms no quorum with a peer that was silent.",
        () -> sessions.findExcludedPeer() == null ? 0 : 1);
    metrics.registerGauge(
        "nereid_raft_commit_index", "Last committed entry.", store::getCommitIndex);
    metrics.registerGauge(
        "nereid_raft_leader_timeout_milliseconds",
        "Silence after which this replica suspects the leader. It rises when replicas stall.",
        () -> leaderTimeout.getTicks() * TICK.toMillis());
    metrics.registerGauge(
        "nereid_raft_service_time_microseconds",
        "The sync or event loop delay of this server, which a leader compares with its followers'.",
        () -> serviceTimes.getReportedNanos() / 1_000);
    metrics.registerCounter(
        "nereid_raft_snapshots_total", "Snapshots taken.", snapshotter::getSnapshotCount);
    metrics.registerCounter(
        "nereid_raft_installed_snapshots_total",
        "Snapshots received from a leader.",
        () -> installCount);
    metrics.registerGauge(
        "nereid_raft_lag_milliseconds",
        "How long this replica has lacked an entry that a peer has applied.",
        this::getLagMillis);
    metrics.registerHealthCheck(
        HealthCheck.LAGGING,
        () ->
            getLagMillis() < MAX_LAG_MILLIS
                ? null
                : "the applied index "
                    + applier.getAppliedIndex()
                    + " has been behind a peer's for "
                    + getLagMillis()
                    + " ms");
    metrics.registerHealthCheck(HealthCheck.DATA_DAMAGED, snapshotter::getDamage);
  }

  @Override
  public void propose(byte[] command) {
    if (command.length == 0 || command.length > MAX_COMMAND_BYTES) {
      throw new IllegalArgumentException(
          "command has " + command.length + " bytes, expected 1 to " + MAX_COMMAND_BYTES);
    }
    if (leadership != null && applier.isLeading()) {
      leadership.propose(command);
    }
  }

  @Override
  public @Nullable NodeId getLeader() {
    return election == null || stopped ? null : election.getLeader();
  }

  @Override
  public int getCommonVersion() {
    return guard.hasBound() ? Math.min(supportedVersion, guard.getLowestVersion()) : 0;
  }

  @Override
  public long getTimeMillis() {
    return clock.getTimeMillis();
  }

  @Override
  public long getEarliestTimeMillis() {
    return clock.getEarliestTimeMillis();
  }

  @Override
  public long getLatestTimeMillis() {
    return clock.getLatestTimeMillis();
  }

  @Override
  public boolean hasPeerClock() {
    return clock.getReportCount() > 0;
  }

  @Override
  public boolean hasAllClocks() {
    return clock.getReportCount() == peers.size();
  }

  @Override
  public long getLagMillis() {
    return comparison.getLagMillis();
  }

  @Override
  public int countReportingPeers() {
    return comparison.countReportingPeers();
  }

  @Override
  public boolean isDivergent() {
    return comparison.isDivergent();
  }

  @Override
  public boolean isCaughtUp() {
    return (guard.isCaughtUp() || applier.isLeading())
        && !stopped
        && !store.isSyncStalled()
        && getLagMillis() < MAX_LAG_MILLIS;
  }

  @Override
  public boolean isContinuous(int part) {
    return sessions.getContinuity().isContinuous(part);
  }

  @Override
  public void markContinuous(int part) {
    sessions.getContinuity().markContinuous(part);
  }

  @Override
  public void setPreferredLeader(NodeId peer) {
    preferredLeader = peer;
  }

  @Override
  public void avoidElections(Duration timeout) {
    leaderTimeout.setMinTicks((int) timeout.dividedBy(TICK));
    handsOverIfSlow = false;
  }

  @Override
  public void reportReadiness(int newReadiness) {
    readiness = newReadiness;
    NodeId leader = getLeader();
    if (leadership != null) {
      List<NodeId> candidates = leadership.listReadyFollowers(readiness + 1);
      if (!candidates.isEmpty() && transferCallbacks.isEmpty()) {
        LOG.warn("{} cannot serve, and hands over to one of {}", localNode, candidates);
        transferLeadership(candidates, () -> {});
      }
    } else if (readiness > 0 && leader != null && !leader.equals(localNode)) {
      sessions.send(leader, new Message.ReadyToLead(readiness));
    }
  }

  @Override
  public void transferLeadership(Runnable onDone) {
    transferLeadership(peers, onDone);
  }

  @Override
  public void prepareShutdown(Runnable onDone) {
    if (isLeaderOrCandidate()) {
      transferLeadership(() -> leaveGroup(onDone));
    } else {
      leaveGroup(onDone);
    }
  }

  /** The sync keeps this disk from being behind the bound that it announces. */
  private void leaveGroup(Runnable onDone) {
    if (stopped) {
      loop.execute(onDone);
      return;
    }
    peers.forEach(peer -> sessions.send(peer, new Message.Withdrawal()));
    ticker.cancel();
    sessions.announceShutdown(() -> finishShutdown(onDone));
  }

  private void finishShutdown(Runnable onDone) {
    if (stopped) {
      loop.execute(onDone);
    } else {
      store.flush(onDone);
    }
  }

  private boolean isLeaderOrCandidate() {
    return leadership != null || (election != null && election.isCandidate());
  }

  private void transferLeadership(List<NodeId> candidates, Runnable onDone) {
    if (!isLeaderOrCandidate()) {
      loop.execute(onDone);
      return;
    }
    if (transferCallbacks.isEmpty()) {
      transferDeadlineTick = tickCount + TRANSFER_TIMEOUT_TICKS;
    }
    transferCallbacks.add(onDone);
    if (leadership != null) {
      leadership.setSuccessors(candidates);
    }
  }

  @Override
  public void stop() {
    if (!stopped) {
      close(() -> {});
    }
  }

  private void repairDamage(String description) {
    if (snapshotter.getDamage() == null) {
      LOG.warn("{} replaces a damaged file with a new snapshot: {}", localNode, description);
    }
    snapshotter.reportDamage(description);
  }

  /** The replica comes back like one with an empty disk, which the start-up guard makes safe. */
  private void discard(String reason) {
    LOG.error("{} discards its state and copies that of its peers: {}", localNode, reason);
    store.markDiscarded(reason);
    endLeadership();
    close(machine::onDiscarded);
  }

  private void close(Runnable onClosed) {
    stopped = true;
    ticker.cancel();
    sessions.stop();
    applier.stop();
    endLeadership();
    finishTransfer();
    if (election != null) {
      election.endCampaign();
    }
    store.close(onClosed);
  }

  private void tick() {
    long now = loop.nanoTime();
    leaderTimeout.tick((now - lastTickNanos) / TICK.toNanos() - 1);
    serviceTimes.recordTick(Math.max(0, now - lastTickNanos - TICK.toNanos()));
    lastTickNanos = now;
    tickCount++;
    sessions.tick();
    if (election == null) {
      return;
    }
    election.tick(leaderTimeout.getTicks());
    checkState();
    download.tick();
    if (leadership != null && leadership.isCurrent()) {
      leadership.tick();
      handOverIfDue(leadership);
    }
    advance();
  }

  private void onDisconnect(NodeId peer) {
    if (election != null && !sessions.isStopped()) {
      election.onDisconnect(peer);
    }
  }

  private void handOverIfDue(Leadership current) {
    if (!transferCallbacks.isEmpty()) {
      return;
    }
    List<NodeId> fasterFollowers =
        serviceTimes.takeSuccessors(
            peers.stream().filter(peer -> current.isReady(peer, readiness)).toList(),
            preferredLeader == null);
    if (current.isDiskLagging()) {
      transferLeadership(() -> {});
    } else if (handsOverIfSlow && !fasterFollowers.isEmpty()) {
      LOG.warn(
          "{} stays slow, with a service time of {} ms, and hands over to one of {}",
          localNode,
          Duration.ofNanos(serviceTimes.getReportedNanos()).toMillis(),
          fasterFollowers);

      transferLeadership(fasterFollowers, () -> {});
    } else if (preferredLeader != null && isHandbackDue(current, preferredLeader)) {
      transferLeadership(List.of(preferredLeader), () -> {});
    }
  }

  private boolean isHandbackDue(Leadership current, NodeId preferred) {
    return current.isStable(preferred, readiness)
        || (serviceTimes.hasSurplusAtStart()
            && current.listReadyFollowers(readiness).contains(preferred))
        || (current.isBrieflyStable(preferred, readiness)
            && serviceTimes.tryStartRelief(preferred));
  }

  private void checkState() {
    long appliedIndex = applier.getAppliedIndex();
    comparison.tick(appliedIndex);
    scrubber.tick(appliedIndex);
    if (snapshotter.getDamage() != null) {
      snapshotter.takeSnapshotIfDue(appliedIndex);
    }
    if (tickCount % STATUS_INTERVAL_TICKS == 0) {
      List<Message.Sample> samples = comparison.listRecentSamples();
      for (NodeId peer : peers) {
        sessions.send(
            peer,
            new Message.Status(
                loop.currentTimeMillis(),
                appliedIndex,
                samples,
                comparison.agreesWithOtherPeer(peer),
                serviceTimes.getServerNanos(),
                serviceTimes.getSlowNanos(),
                serviceTimes.countServerLeaders(),
                serviceTimes.getHostNanos()));
      }
    }
  }

  private void receiveStatus(NodeId peer, Message.Status status) {
    clock.recordReport(peer, status.timeMillis());
    comparison.recordReport(peer, status);
    serviceTimes.recordReport(peer, status);
    if (leadership != null) {
      leadership.recordAppliedIndex(peer, status.appliedIndex());
      if (serviceTimes.isPeerSlow(peer)) {
        leadership.markSlow(peer);
      }
    }
    if (comparison.isOutvoted()) {
      discard(comparison.describeDivergence());
    }
  }

  private void receive(Election raft, NodeId peer, Message message) {
    switch (message) {
      case Message.Append append -> appendEntries(raft, peer, append);
      case Message.SnapshotOffer offer -> {
        var heartbeat =
            new Message.Append(offer.term(), offer.last(), offer.last().index(), List.of());
        if (!appendEntries(raft, peer, heartbeat)
            && offer.term() == store.getTerm()
            && machine.prepareRestore(peer, offer.last().index())) {
          download.start(peer, offer);
        }
      }
      case Message.ChunkReply reply -> download.onChunks(reply);
      case Message.RequestVote request when !guard.isElectable(request.last()) -> {}
      case Message.RequestVote request -> raft.onVoteRequest(peer, request);
      case Message.Vote vote -> raft.onVote(vote);
      case Message.TimeoutNow request -> raft.onTimeoutNow(request);
      case Message.Reject reject when reject.term() > store.getTerm() ->
          raft.observeTerm(reject.term());
      default -> {
        if (leadership != null) {
          leadership.receive(peer, message);
        }
      }
    }
  }

  /** Answers the leader, and returns whether the log matched. */
  private boolean appendEntries(Election raft, NodeId leader, Message.Append append) {
    leaderTimeout.onLeaderMessage(append.term());
    leaderCommitIndex = Math.max(leaderCommitIndex, append.commitIndex());
    long matchIndex = raft.acceptLeader(leader, append.term()) ? store.mergeEntries(append) : -1;
    if (matchIndex < 0) {
      long previousIndex = append.previous().index();
      long hintIndex =
          previousIndex > store.getLastIndex() ? store.getLastIndex() : store.getCommitIndex();
      sessions.send(leader, new Message.Reject(store.getTerm(), previousIndex, hintIndex));
      return false;
    }
    if (append.entries().isEmpty() || matchIndex <= store.getDurableIndex()) {
      // A heartbeat does not wait for the disk, so that a slow sync does not depose the leader.
      long durableIndex = Math.min(matchIndex, store.getDurableIndex());
      sessions.send(leader, new Message.Ack(append.term(), durableIndex));
    } else {
      Message ack = new Message.Ack(append.term(), matchIndex);
      store.flush(
          () -> {
            sessions.send(leader, ack);
            checkCaughtUp();
          });
    }
    return true;
  }

  private void installSnapshot(SnapshotFile file) {
    LogPosition last = file.last();
    if (leadership != null
        || last.index() <= store.getCommitIndex()
        || (last.index() <= store.getLastIndex() && store.getPosition(last.index()).equals(last))) {
      store.deleteSnapshot(file);
      return;
    }
    LOG.info("{} installs a snapshot at index {}", localNode, last.index());
    store.installSnapshot(file);
    installCount++;
    Objects.requireNonNull(election).endCampaign();
    advance();
  }

  private void sendElectionMessage(NodeId peer, Message message) {
    if (!(message instanceof Message.RequestVote request) || guard.isElectable(request.last())) {
      store.flush(() -> sessions.send(peer, message));
    }
  }

  /** Acts on what the last event changed. Any call to the state machine may stop this log. */
  private void advance() {
    Election raft = Objects.requireNonNull(election);
    if (leadership != null && !leadership.isCurrent()) {
      LOG.info("{} no longer leads, in term {}", localNode, store.getTerm());
      endLeadership();
    }
    if (leadership == null && raft.isLeader() && !stopped) {
      LOG.info("{} leads in term {}", localNode, store.getTerm());
      leadership = new Leadership(peers, store, raft, sessions, leaderTimeout, this::advance);
      applier.setLeadership(leadership);
      serviceTimes.setLeading(true);
      if (!transferCallbacks.isEmpty()) {
        leadership.setSuccessors(peers);
      }
    }
    if (!transferCallbacks.isEmpty()
        && (tickCount >= transferDeadlineTick
            || (leadership == null ? getLeader() != null : !leadership.hasSuccessors()))) {
      finishTransfer();
    }
    if (leadership != null) {
      leadership.advance();
    }
    applier.applyCommitted();
    checkCaughtUp();
  }

  /** An entry of the current term proves that all earlier commits are known. */
  private void checkCaughtUp() {
    long index = applier.getAppliedIndex();
    long durableIndex = store.getDurableIndex();
    if (!guard.isCaughtUp()
        && getLeader() != null
        && index >= leaderCommitIndex
        && Math.min(index, durableIndex) >= store.getBaseIndex()
        && store.getPosition(index).term() == store.getTerm()) {
      guard.tryFinish(store.getPosition(durableIndex));
    }
  }

  private void endLeadership() {
    if (leadership != null) {
      leadership.stop();
      leadership = null;
      serviceTimes.setLeading(false);
      applier.setLeadership(null);
    }
  }

  private void finishTransfer() {
    transferCallbacks.forEach(loop::execute);
    transferCallbacks.clear();
    if (leadership != null) {
      leadership.setSuccessors(List.of());
    }
  }

  private Collection<Replicator> getReplicators() {
    return leadership == null ? List.of() : leadership.getReplicators();
  }

  private final class Events implements PeerSessions.Listener {
    @Override
    public void onPeerRestarted(NodeId peer) {
      comparison.forgetPeer(peer);
      serviceTimes.recordRestart(peer);
      if (leadership != null) {
        leadership.discardAcknowledgements(peer);
      }
    }

    @Override
    public void onJoined() {
      // A vote for itself excludes any other vote in this term.
      store.setTerm(Math.max(store.getTerm(), guard.getHighestTerm()), localNode);
      election = new Election(loop, localNode, peers, store, RaftLog.this::sendElectionMessage);
    }

    @Override
    public void onSuperseded() {
      LOG.warn("{} rejoins its group, since a peer has seen a later process of it", localNode);
      endLeadership();
      close(machine::onDiscarded);
    }

    @Override
    public void onMessage(NodeId peer, Message message) {
      if (message instanceof Message.Status status) {
        receiveStatus(peer, status);
      } else if (message instanceof Message.ProbeReply reply) {
        clock.recordReport(peer, reply.timeMillis());
      } else if (election != null) {
        receive(election, peer, message);
        advance();
      }
    }
  }
}
