package io.nereid.runtime.membership;

import io.nereid.protocol.codec.Bytes;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a started member of a triple knows a bound of everything that its earlier processes
 * have promised, although its disk may be old or empty and one peer may be down. It does no I/O and
 * has no clock. Its caller passes it only messages that are {@link ProcessRegistry#isCurrent}. See
 * journal/startup-guard.md.
 *
 * <p><b>Rules</b>, for the members A, B and C:
 *
 * <ol>
 *   <li>Exclusion. If A is silent and C is not, B stops forming quorums with A, and sends C a
 *       <i>record</i>: a bound of its promises so far. C keeps it in memory, unless it has not
 *       joined or excludes B. B makes a new record for each new process of C.
 *   <li>Start. A process joins after the replies of both peers, or after one reply that carries its
 *       member's record. It then inherits the exclusion.
 *   <li>Readmission. When B hears A, it withdraws the record. The exclusion ends only once C has
 *       confirmed that, and refuses the delayed copies of the record.
 * </ol>
 *
 * <p><b>Safety.</b> A promise matters only in a quorum of two, so one peer shares it. A peer that
 * has replied refuses the earlier processes from then on, so two replies bound every promise. While
 * C holds B's record, each process of B that C accepts excludes A: the one that made the record
 * needs C's consent to stop, and each later one needs C's reply, which carries the record. So every
 * promise since the record is shared with this very process of C, which has forgotten nothing, and
 * the record and C's reply bound them all. C drops the record when it excludes B, because C's own
 * record then lets C's next process join beside A, and consent in its place.
 *
 * <p>This holds while one member at a time is faulty: from a start with an old, empty or copied
 * disk until it has caught up and its earlier processes have ended. Only liveness depends on ticks.
 */
public final class Membership {
  public static final int MEMBER_COUNT = 3;

  public static final int NOBODY = -1;

  /** Exceeds the sequences that a peer can have used without an answer. */
  private static final long SEQUENCE_GAP = 1L << 32;

  /**
   * The sender's state toward the receiver. It may be lost, repeated or reordered.
   *
   * @param sequence rises with each record and withdrawal of the sender's process; 0 before any
   * @param record what the receiver must hold for the sender as of {@code sequence}, or null
   * @param appliedSequence the receiver's last sequence that the sender has applied
   * @param isAvailable false if the sender cannot sync or does not hear the receiver, and so must
   *     count as silent: it could not answer the receiver's next process
   */
  public record Heartbeat(
      long sequence, @Nullable Bytes record, long appliedSequence, boolean isAvailable) {}

  private static final class Peer {
    /** It outlives the peer's process, unlike the other fields. */
    @Nullable Bytes heldRecord;

    long appliedSequence;
    long confirmedSequence;
    boolean hasReplied;
    boolean isAvailable = true;

    /** Since its last message, and since its last one while it was available. */
    int unheardTicks;

    int silentTicks;
  }

  private final int localMember;
  private final int timeoutTicks;
  private final Supplier<Bytes> recordFactory;
  private final Peer[] peers = {new Peer(), new Peer(), new Peer()};
  private boolean isJoined;
  private int excludedMember = NOBODY;
  private long sequence;

  /** Null unless a member is excluded, and while the record is being withdrawn. */
  private @Nullable Bytes record;

  /**
   * @param timeoutTicks the silence after which a peer is excluded
   * @param recordFactory returns a bound of all promises of this process and the earlier ones
   */
  public Membership(int localMember, int timeoutTicks, Supplier<Bytes> recordFactory) {
    this.localMember = localMember;
    this.timeoutTicks = timeoutTicks;
    this.recordFactory = recordFactory;
  }

  /** Until this is true, the process must promise nothing. */
  public boolean isJoined() {
    return isJoined;
  }

  /** Returns whether this process must neither make promises to {@code member} nor count its. */
  public boolean isExcluded(int member) {
    return member == excludedMember;
  }

  /** Returns the excluded member, or {@link #NOBODY}. */
  public int getExcludedMember() {
    return excludedMember;
  }

  /** Returns whether the newest known process of {@code member} has replied. */
  public boolean hasReplied(int member) {
    return peers[member].hasReplied;
  }

  /** Returns what a reply to {@code member} must carry. */
  public @Nullable Bytes getHeldRecord(int member) {
    return peers[member].heldRecord;
  }

  /** Returns whether {@code member} has yet to apply this process's record or its withdrawal. */
  public boolean awaitsConfirmation(int member) {
    return isHolder(member) && peers[member].confirmedSequence < sequence;
  }

  /** Returns whether a withdrawal must reach the holder through the member that it readmits. */
  public boolean needsRelay(int holder) {
    return awaitsConfirmation(holder) && record == null && !isHeard(holder);
  }

  public Heartbeat createHeartbeat(int receiver, boolean canSync) {
    return new Heartbeat(
        sequence,
        isHolder(receiver) ? record : null,
        peers[receiver].appliedSequence,
        canSync && isHeard(receiver));
  }

  /** Returns whether it changed what {@link #createHeartbeat} confirms to {@code sender}. */
  public boolean receiveHeartbeat(int sender, Heartbeat heartbeat) {
    Peer peer = peers[sender];
    peer.isAvailable = heartbeat.isAvailable();
    peer.confirmedSequence = Math.max(peer.confirmedSequence, heartbeat.appliedSequence());
    if (isJoined && peer.confirmedSequence > sequence) {
      sequence = peer.confirmedSequence + 1; // See dropRecords.
    }
    if (isHolder(sender) && record == null && peer.confirmedSequence == sequence) {
      excludedMember = NOBODY;
    }
    long priorSequence = peer.appliedSequence;
    boolean isAcceptable = heartbeat.record() == null || (isJoined && !isExcluded(sender));
    if (isAcceptable && heartbeat.sequence() >= Math.max(1, priorSequence)) {
      peer.appliedSequence = heartbeat.sequence();
      peer.heldRecord = heartbeat.record();
    }
    return peer.appliedSequence != priorSequence;
  }

  /** Takes a reply that carries {@code heldRecord}, and returns whether the process joins by it. */
  public boolean receiveReply(int sender, @Nullable Bytes heldRecord) {
    peers[sender].hasReplied = true;
    int third = getThirdMember(sender);
    if (isJoined || (heldRecord == null && !hasReplied(third))) {
      return false;
    }
    isJoined = true;
    if (heldRecord != null) {
      excludedMember = third;
      setRecord(heldRecord);
    }
    return true;
  }

  /**
   * Notes any message of {@code sender}. That starts its readmission, or the exclusion of a silent
   * third member. Returns whether the heartbeats have changed.
   */
  public boolean markResponsive(int sender) {
    long priorSequence = sequence;
    boolean wasHeard = isHeard(sender);
    Peer peer = peers[sender];
    peer.unheardTicks = 0;
    if (peer.isAvailable) {
      peer.silentTicks = 0;
      if (isExcluded(sender) && record != null) {
        setRecord(null);
      } else if (peers[getThirdMember(sender)].silentTicks == timeoutTicks) {
        leaveRecord(sender);
      }
    }
    return sequence != priorSequence || !wasHeard;
  }

  /**
   * Forgets the earlier process of {@code member}, which may have taken this one's record along.
   */
  public void onPeerRestarted(int member) {
    Peer peer = peers[member];
    peer.appliedSequence = 0;
    peer.confirmedSequence = 0;
    peer.hasReplied = false;
    peer.isAvailable = true;
    if (isHolder(member) && record != null) {
      setRecord(recordFactory.get());
    }
  }

  /** Forgets the replies, which do not refuse the process that has superseded this one's number. */
  public void discardReplies() {
    for (Peer peer : peers) {
      peer.hasReplied = false;
    }
  }

  /**
   * Deletes the held records, and refuses their delayed copies. An author that still runs sees the
   * higher sequence, and sends its record again.
   */
  public void dropRecords() {
    for (Peer peer : peers) {
      peer.heldRecord = null;
      peer.appliedSequence += SEQUENCE_GAP;
    }
  }

  public void tick() {
    for (Peer peer : peers) {
      peer.silentTicks = Math.min(peer.silentTicks + 1, timeoutTicks);
      peer.unheardTicks = Math.min(peer.unheardTicks + 1, timeoutTicks);
    }
  }

  /** Excludes the third member, unless the process has not joined or excludes {@code holder}. */
  public void leaveRecord(int holder) {
    if (isJoined && !isExcluded(holder) && record == null) {
      excludedMember = getThirdMember(holder);
      peers[excludedMember].heldRecord = null;
      setRecord(recordFactory.get());
    }
  }

  private void setRecord(@Nullable Bytes newRecord) {
    record = newRecord;
    sequence++;
  }

  private boolean isHeard(int member) {
    return peers[member].unheardTicks < timeoutTicks / 2;
  }

  private boolean isHolder(int member) {
    return excludedMember != NOBODY && member == getThirdMember(excludedMember);
  }

  /** Returns the member that is neither this one nor {@code peer}. */
  public int getThirdMember(int peer) {
    return MEMBER_COUNT - localMember - peer;
  }
}
