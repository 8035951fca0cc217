package io.nereid.replication;

import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Variant;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.membership.Membership;
import io.nereid.runtime.membership.ProcessNumbers;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the replicas of a zone send each other. */
sealed interface Message {
  /** Asks for a {@link ProbeReply}. */
  @Variant(1)
  record Probe() implements Message {}

  /**
   * The sender's durable state.
   *
   * @param heldRecord what an earlier process of the prober has left with the sender, if anything
   */
  @Variant(2)
  record ProbeReply(
      int term, LogPosition last, int supportedVersion, long timeMillis, @Nullable Bytes heldRecord)
      implements Message {}

  /** Sent to both peers five times a second. */
  @Variant(3)
  record Heartbeat(Membership.Heartbeat state, Continuity.Report continuity) implements Message {}

  /**
   * A heartbeat's state with its author's {@code numbers}, which reaches the third replica through
   * the receiver. It lets a readmission end while the route to the record's holder is broken.
   */
  @Variant(15)
  record RelayRequest(ProcessNumbers numbers, Membership.Heartbeat state, boolean needsReply)
      implements Message {}

  @Variant(17)
  record Relayed(RelayRequest request) implements Message {}

  /** Asks for a vote in {@code term}, for a log that ends at {@code last}. */
  @Variant(4)
  record RequestVote(VoteKind kind, int term, LogPosition last) implements Message {}

  @Variant(5)
  record Vote(boolean preVote, int term, boolean granted) implements Message {}

  /** Tells a follower whose log ends at {@code last} to start an election at once. */
  @Variant(6)
  record TimeoutNow(int term, LogPosition last) implements Message {}

  /** The entries that follow {@code previous}. Without entries, it is a heartbeat. */
  @Variant(7)
  record Append(int term, LogPosition previous, long commitIndex, List<Entry> entries)
      implements Message {}

  /** The sender's log is durable and equal to the leader's up to {@code index}. */
  @Variant(8)
  record Ack(int term, long index) implements Message {}

  /** The sender lacks the entry at {@code previousIndex}, and may match at {@code hintIndex}. */
  @Variant(9)
  record Reject(int term, long previousIndex, long hintIndex) implements Message {}

  /** Replaces the heartbeat for a follower that needs entries which the leader has deleted. */
  @Variant(10)
  record SnapshotOffer(int term, SnapshotFile file) implements Message {
    LogPosition last() {
      return file.last();
    }
  }

  @Variant(11)
  record ChunkRequest(SnapshotOffer offer, long offset) implements Message {}

  @Variant(12)
  record ChunkReply(ChunkRequest request, List<Bytes> chunks) implements Message {}

  /** See {@link ReplicatedLog#reportReadiness}. */
  @Variant(13)
  record ReadyToLead(int readiness) implements Message {}

  /**
   * Sent to both peers every second.
   *
   * @param timeMillis the sender's wall clock
   * @param samples its latest state digests, newest first
   * @param agreesWithOtherPeer whether its state equals that of the third replica
   * @param serviceNanos see {@link ServiceTimes}
   * @param slowNanos the service time for which it recently gave up the leadership, or 0
   * @param leaderCount the groups that the sender's server leads
   * @param hostNanos how late an idle thread is woken on its machine
   */
  @Variant(14)
  record Status(
      long timeMillis,
      long appliedIndex,
      List<Sample> samples,
      boolean agreesWithOtherPeer,
      long serviceNanos,
      long slowNanos,
      int leaderCount,
      long hostNanos)
      implements Message {}

  /** The sender is shutting down, so a leader must not hand over to it. */
  @Variant(16)
  record Withdrawal() implements Message {}

  /** The digest of the state after the entry at {@code index}. */
  record Sample(long index, Hash digest) {}

  /** A log entry. An empty {@code command} is the first entry of a leader's term. */
  record Entry(int term, Bytes command) {}

  /** A voter that still hears its leader grants only a {@code TRANSFER} request. */
  enum VoteKind {
    PRE_VOTE,
    ELECTION,
    TRANSFER
  }
}
