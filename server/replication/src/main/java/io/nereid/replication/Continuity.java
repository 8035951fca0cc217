package io.nereid.replication;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.membership.Membership;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Passes {@linkplain ReplicatedLog#isContinuous continuity} on to a replica that has restarted and
 * caught up. It needs a peer's word that no commit has been lost:
 *
 * <ul>
 *   <li>Both peers are continuous, so only this replica's disk can have been lost.
 *   <li>Or one peer <i>covers</i> this replica: it holds its record, and while both were continuous
 *       its log reached that record. It had every commit then, and has been in every quorum since.
 *       A record alone proves nothing, since its author may have had an old disk.
 * </ul>
 */
final class Continuity {
  /** What a heartbeat says: where its sender is continuous, and where it covers the receiver. */
  record Report(List<Integer> continuousParts, List<Integer> coveredParts) {}

  private static final class Peer {
    /** As reported by its newest process, after this replica had caught up. */
    List<Integer> continuousParts = List.of();

    final Set<Integer> coveredParts = new TreeSet<>();
  }

  private final Membership membership;
  private final LogStore store;
  private final StartupGuard guard;
  private final Set<Integer> continuousParts = new TreeSet<>();
  private final List<Peer> peers =
      Stream.generate(Peer::new).limit(Membership.MEMBER_COUNT).toList();

  Continuity(Membership membership, LogStore store, StartupGuard guard) {
    this.membership = membership;
    this.store = store;
    this.guard = guard;
  }

  boolean isContinuous(int part) {
    return continuousParts.contains(part);
  }

  void markContinuous(int part) {
    continuousParts.add(part);
  }

  Report createReport(int receiver) {
    forgetDeletedRecord(receiver);
    return new Report(List.copyOf(continuousParts), List.copyOf(peers.get(receiver).coveredParts));
  }

  /** Must precede each heartbeat of {@code member}, which may bring a new record. */
  void forgetDeletedRecord(int member) {
    if (membership.getHeldRecord(member) == null) {
      peers.get(member).coveredParts.clear();
    }
  }

  void onPeerRestarted(int member) {
    peers.get(member).continuousParts = List.of();
  }

  void receiveReport(int sender, Report report) {
    if (!guard.isCaughtUp()) {
      return;
    }
    Peer peer = peers.get(sender);
    Peer third = peers.get(membership.getThirdMember(sender));
    peer.continuousParts = report.continuousParts();
    peer.continuousParts.stream()
        .filter(third.continuousParts::contains)
        .forEach(continuousParts::add);
    continuousParts.addAll(report.coveredParts());
    Bytes record = membership.getHeldRecord(sender);
    if (record != null
        && !store.getLastPosition().isBehind(StartupGuard.decodeRecord(record).last())) {
      peer.continuousParts.stream().filter(this::isContinuous).forEach(peer.coveredParts::add);
    }
  }
}
