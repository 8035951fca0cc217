package io.nereid.replication;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.net.NodeId;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A replica's work as the leader of one term: proposals, commits and the handover. */
final class Leadership {
  static final int MAX_PENDING_PROPOSALS = 1024;

  /**
   * The followers can commit without this replica's disk, which must not fall ever further back.
   */
  private static final int MAX_UNSYNCED_BYTES = 16 << 20;

  /** 30 s, which keeps a replica that crashes or stalls repeatedly from taking over each time. */
  static final int MIN_STABLE_TICKS = 600;

  /** 2 s, in which a leader notices the end of an outage that it shared with its followers. */
  private static final int MIN_READY_TICKS = 40;

  /** 10 s, which suffice for a process that has not restarted to take load off this server. */
  private static final int MIN_RELIEF_TICKS = 200;

  /** A follower must have applied what was committed this many ticks ago, or twice as many. */
  private static final int APPLY_CHECK_TICKS = 10;

  private final int term;
  private final long firstIndex;
  private final LogStore store;
  private final Election election;
  private final Runnable onSynced;
  private final PeerSessions sessions;
  private final LeaderTimeout timeout;
  private final Map<NodeId, Replicator> replicators = new LinkedHashMap<>();
  private final Deque<byte[]> waitingProposals = new ArrayDeque<>();
  private final Deque<byte[]> unappliedProposals = new ArrayDeque<>();
  private final Map<NodeId, Long> lastSlowTicks = new LinkedHashMap<>();
  private long tickCount;
  private long commitIndexAtLastCheck;
  private long minAppliedIndex;
  private List<NodeId> successors = List.of();
  private boolean timeoutNowSent;

  /** Appends the term's first entry. {@code onSynced} runs after each sync of this leader's log. */
  Leadership(
      List<NodeId> peers,
      LogStore store,
      Election election,
      PeerSessions sessions,
      LeaderTimeout timeout,
      Runnable onSynced) {
    this.term = store.getTerm();
    this.firstIndex = store.getLastIndex() + 1;
    this.store = store;
    this.election = election;
    this.onSynced = onSynced;
    this.sessions = sessions;
    this.timeout = timeout;
    appendEntry(Bytes.EMPTY);
    peers.forEach(peer -> replicators.put(peer, new Replicator(peer, store, sessions)));
  }

  boolean isCurrent() {
    return election.isLeader() && store.getTerm() == term;
  }

  /** Returns the index of the empty entry that starts the term. Proposals follow it. */
  long getFirstIndex() {
    return firstIndex;
  }

  void propose(byte[] command) {
    if (unappliedProposals.size() >= MAX_PENDING_PROPOSALS) {
      throw new IllegalStateException(
          "more than " + MAX_PENDING_PROPOSALS + " proposals are not yet applied");
    }
    unappliedProposals.add(command);
    waitingProposals.add(command);
    advance();
  }

  /** Returns the oldest proposal that is not yet applied, as the array that was proposed. */
  byte[] takeProposal() {
    return unappliedProposals.remove();
  }

  /** Returns whether the followers commit without this replica, whose disk is slow or hung. */
  boolean isDiskLagging() {
    long durableIndex = Math.max(store.getDurableIndex(), store.getBaseIndex());
    return store.countBytes(durableIndex, store.getCommitIndex()) >= MAX_UNSYNCED_BYTES / 2
        || (store.isSyncStalled() && store.getCommitIndex() > durableIndex);
  }

  /** Commits, appends and sends whatever can go now. */
  void advance() {
    advanceCommitIndex();
    while (successors.isEmpty()
        && !waitingProposals.isEmpty()
        && store.getUnsyncedBytes() < MAX_UNSYNCED_BYTES) {
      appendEntry(new Bytes(waitingProposals.remove()));
    }
    for (Replicator replicator : replicators.values()) {
      replicator.sendEntries();
      if (successors.contains(replicator.getFollower())
          && !timeoutNowSent
          && replicator.isResponsive()
          && replicator.getMatchIndex() == store.getLastIndex()) {
        timeoutNowSent = true;
        sessions.send(
            replicator.getFollower(), new Message.TimeoutNow(term, store.getLastPosition()));
      }
    }
  }

  /**
   * Unless {@code candidates} is empty, the log stops growing, and one that has it all takes over.
   */
  void setSuccessors(List<NodeId> candidates) {
    successors = candidates;
    // A failed handover stalls proposals, so the next one waits for a full period again.
    replicators.values().forEach(Replicator::resetStableTicks);
    advance();
  }

  boolean hasSuccessors() {
    return !successors.isEmpty();
  }

  /** Returns whether {@code follower} has kept up for long enough to be trusted with leading. */
  boolean isStable(NodeId follower, int minReadiness) {
    Replicator replicator = getReplicator(follower);
    return replicator.isReady(minReadiness)
        && replicator.getStableTickCount() >= MIN_STABLE_TICKS
        && tickCount - lastSlowTicks.getOrDefault(follower, 0L) >= MIN_STABLE_TICKS;
  }

  /** Like {@link #isStable}, for a shorter time, and whatever its earlier service times were. */
  boolean isBrieflyStable(NodeId follower, int minReadiness) {
    Replicator replicator = getReplicator(follower);
    return replicator.isReady(minReadiness) && replicator.getStableTickCount() >= MIN_RELIEF_TICKS;
  }

  void recordAppliedIndex(NodeId follower, long index) {
    getReplicator(follower).setApplyLagging(index < minAppliedIndex);
  }

  void markSlow(NodeId follower) {
    lastSlowTicks.put(follower, tickCount);
  }

  boolean isReady(NodeId follower, int minReadiness) {
    Replicator replicator = getReplicator(follower);
    return replicator.isReady(minReadiness) && replicator.isResponsive();
  }

  /** Returns the followers that could serve now, and for longer than a report can be delayed. */
  List<NodeId> listReadyFollowers(int minReadiness) {
    return replicators.values().stream()
        .filter(it -> it.isReady(minReadiness) && it.getStableTickCount() >= MIN_READY_TICKS)
        .map(Replicator::getFollower)
        .toList();
  }

  void tick() {
    if (++tickCount % APPLY_CHECK_TICKS == 0) {
      minAppliedIndex = commitIndexAtLastCheck;
      commitIndexAtLastCheck = store.getCommitIndex();
    }
    timeoutNowSent = false;
    replicators.values().forEach(Replicator::tick);
    if (replicators.values().stream()
        .allMatch(it -> it.getSilentTickCount() >= timeout.getTicks())) {
      election.stepDown();
    }
  }

  void receive(NodeId follower, Message message) {
    Replicator replicator = getReplicator(follower);
    switch (message) {
      case Message.Ack ack when ack.term() == term -> {
        timeout.onSilenceEnded(replicator.getSilentTickCount());

        replicator.onAck(ack.index());
      }
      case Message.Reject reject when reject.term() == term -> replicator.onReject(reject);
      case Message.ChunkRequest request -> replicator.onChunkRequest(request);
      case Message.ReadyToLead(int readiness) -> replicator.onReadyToLead(readiness);
      case Message.Withdrawal _ -> {
        replicator.markUnresponsive();
        successors = successors.stream().filter(it -> !it.equals(follower)).toList();
        timeoutNowSent = false;
      }
      default -> {} // A response from an earlier term.
    }
  }

  void discardAcknowledgements(NodeId follower) {

    getReplicator(follower).reset();
  }

  Collection<Replicator> getReplicators() {
    return replicators.values();
  }

  void stop() {
    replicators.values().forEach(Replicator::stop);
  }

  private void appendEntry(Bytes command) {
    store.putEntry(store.getLastIndex() + 1, term, command);
    store.flush(onSynced);
  }

  /** An entry of this term commits, with all before it, once any two replicas have synced it. */
  private void advanceCommitIndex() {
    long highestIndex = store.getDurableIndex();
    long quorumIndex = 0;
    for (Replicator replicator : replicators.values()) {
      quorumIndex = Math.max(quorumIndex, Math.min(highestIndex, replicator.getMatchIndex()));
      highestIndex = Math.max(highestIndex, replicator.getMatchIndex());
    }
    if (quorumIndex >= firstIndex && quorumIndex > store.getCommitIndex()) {
      store.setCommitIndex(quorumIndex);
    }
  }

  private Replicator getReplicator(NodeId follower) {
    return Objects.requireNonNull(replicators.get(follower));
  }
}
