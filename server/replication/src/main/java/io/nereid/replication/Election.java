package io.nereid.replication;

import io.nereid.replication.Message.VoteKind;
import io.nereid.runtime.Cancellable;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Raft's terms, votes and pre-votes, for three replicas: a candidate needs the vote of one peer.
 * The leader's silence is counted in ticks, so a pause of this process is no timeout.
 */
final class Election {
  private static final int MAX_BACKOFF_SHIFT = 5;
  private static final int NO_TERM = -1;

  private final EventLoop loop;
  private final NodeId localNode;
  private final List<NodeId> peers;
  private final LogStore store;
  private final BiConsumer<NodeId, Message> sender;

  private @Nullable NodeId leader;
  private long silentTickCount;
  private int timeoutTicks = LeaderTimeout.MIN_TICKS;

  /** The term for which this replica awaits a pre-vote. */
  private int preVoteTerm = NO_TERM;

  /** The term for which it awaits a vote. A late vote counts during the next pre-vote too. */
  private int candidacyTerm = NO_TERM;

  private int candidacyCount;
  private Cancellable retryTimer = () -> {};

  /** Until then a peer with a lower index may be the candidate, so that votes do not split. */
  private long deferralEndNanos;

  /** {@code sender} must not deliver a message before the store's current state is durable. */
  Election(
      EventLoop loop,
      NodeId localNode,
      List<NodeId> peers,
      LogStore store,
      BiConsumer<NodeId, Message> sender) {
    this.loop = loop;
    this.localNode = localNode;
    this.peers = peers;
    this.store = store;
    this.sender = sender;
    this.deferralEndNanos = loop.nanoTime();
  }

  boolean isLeader() {
    return localNode.equals(leader);
  }

  @Nullable NodeId getLeader() {
    return leader;
  }

  void tick(int leaderTimeoutTicks) {
    timeoutTicks = leaderTimeoutTicks;
    if (!isLeader() && ++silentTickCount >= timeoutTicks && !isCampaigning()) {
      startPreVote();
    }
  }

  /**
   * Skips the timeout if the leader's process seems to have ended. The other follower grants a
   * pre-vote only once it has lost the leader too, so one broken connection deposes nobody.
   */
  void onDisconnect(NodeId peer) {
    if (peer.equals(leader)) {
      startPreVote();
    }
  }

  /** Follows {@code peer} as the leader of {@code term}, or returns false if that term is over. */
  boolean acceptLeader(NodeId peer, int term) {
    observeTerm(term);
    if (term < store.getTerm()) {
      return false;
    }
    setLeader(peer);
    return true;
  }

  void observeTerm(int term) {
    if (term > store.getTerm()) {
      store.setTerm(term, null);
      leader = null;
      endCampaign();
    }
  }

  boolean isCandidate() {
    return candidacyTerm != NO_TERM;
  }

  void stepDown() {
    leader = null;
  }

  void onVoteRequest(NodeId peer, Message.RequestVote request) {
    // The candidate's ticks can be up to one ahead of this replica's.
    boolean hasOtherLeader =
        leader != null && !leader.equals(peer) && silentTickCount < timeoutTicks - 1;
    boolean isAllowed = !hasOtherLeader || request.kind() == VoteKind.TRANSFER;
    boolean isLogCurrent = !request.last().isBehind(store.getLastPosition());
    if (request.kind() == VoteKind.PRE_VOTE) {
      boolean isGranted = isAllowed && isLogCurrent && request.term() > store.getTerm();
      if (isGranted && peer.index() < localNode.index()) {
        deferralEndNanos = loop.nanoTime() + RaftLog.TICK.toNanos();
      }
      sender.accept(
          peer, new Message.Vote(true, isGranted ? request.term() : store.getTerm(), isGranted));
      if (!isLogCurrent && preVoteTerm != NO_TERM && !isCandidate()) {
        // That peer may have refused this replica a moment ago, while it still had a leader.
        sender.accept(
            peer, new Message.RequestVote(VoteKind.PRE_VOTE, preVoteTerm, store.getLastPosition()));
      }
      return;
    }
    if (isAllowed) {
      observeTerm(request.term());
    }
    NodeId votedFor = store.getVotedFor();
    boolean isGranted =
        isAllowed
            && isLogCurrent
            && request.term() == store.getTerm()
            && (votedFor == null || votedFor.equals(peer));
    if (isGranted) {
      store.setTerm(request.term(), peer);
      silentTickCount = 0;
      endCampaign();
    }
    sender.accept(peer, new Message.Vote(false, store.getTerm(), isGranted));
  }

  void onVote(Message.Vote vote) {
    if (!vote.granted()) {
      observeTerm(vote.term());
    } else if (vote.preVote()
        && vote.term() == preVoteTerm
        && loop.nanoTime() - deferralEndNanos >= 0) {
      startCandidacy(VoteKind.ELECTION);
    } else if (!vote.preVote() && vote.term() == candidacyTerm) {
      setLeader(localNode);
    }
  }

  void onTimeoutNow(Message.TimeoutNow request) {
    if (request.term() == store.getTerm() && request.last().equals(store.getLastPosition())) {
      startCandidacy(VoteKind.TRANSFER);
    }
  }

  private void startPreVote() {
    leader = null;
    preVoteTerm = store.getTerm() + 1;
    requestVotes(VoteKind.PRE_VOTE, preVoteTerm, 0);
  }

  private void startCandidacy(VoteKind kind) {
    leader = null;
    preVoteTerm = NO_TERM;
    candidacyTerm = store.getTerm() + 1;
    store.setTerm(candidacyTerm, localNode);
    requestVotes(kind, candidacyTerm, Math.min(++candidacyCount, MAX_BACKOFF_SHIFT));
  }

  /** The retry follows the sync and backs off, so that slow disks and links can finish a vote. */
  private void requestVotes(VoteKind kind, int term, int backoffShift) {
    Message request = new Message.RequestVote(kind, term, store.getLastPosition());
    peers.forEach(peer -> sender.accept(peer, request));
    long minimumNanos = RaftLog.TICK.toNanos() << backoffShift;
    Duration delay = Duration.ofNanos(loop.getRandom().nextLong(minimumNanos, 3 * minimumNanos));
    retryTimer.cancel();
    store.flush(
        () -> {
          retryTimer.cancel();
          if (isCampaigning()) {
            retryTimer = loop.schedule(delay, this::startPreVote);
          }
        });
  }

  private void setLeader(NodeId node) {
    leader = node;
    silentTickCount = 0;
    candidacyCount = 0;
    endCampaign();
  }

  private boolean isCampaigning() {
    return preVoteTerm != NO_TERM || candidacyTerm != NO_TERM;
  }

  void endCampaign() {
    preVoteTerm = NO_TERM;
    candidacyTerm = NO_TERM;
    retryTimer.cancel();
  }
}
