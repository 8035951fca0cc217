package io.nereid.watchtower.acceptor;

import io.nereid.protocol.ledger.LedgerHead;
import io.nereid.protocol.ledger.ZoneAccount;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.net.NodeId;
import io.nereid.watchtower.acceptor.PeerTopics.LeaseOffer;
import io.nereid.watchtower.limits.WatchtowerLimits;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lets a watchtower that starts without the ledger borrow the fence and the lease of both peers of
 * a zone. Owned by the acceptor's loop. See journal/bugs/bug-restarted-watchtower-needs-ledger.md.
 *
 * <p>An earlier process may have closed its fence, and forgotten that. A cut needs two reports that
 * name each other's process, so a peer that has made one with it offers a closed fence, and a peer
 * that reports later names this process. Attestations are not paired, so a lease is borrowed only
 * if no seal can come before its end.
 */
final class LeaseLoans {
  /** What a zone may use in place of the ledger's answer. */
  record Loan(LedgerHead head, Lease lease) {}

  private record Offer(LedgerHead head, long endNanos) {}

  private final EventLoop loop;
  private final Map<NodeId, Offer> offers = new HashMap<>();

  /** By zone, what {@link #takeLoan} has returned last. */
  private final Map<Integer, Lease> borrowedLeases = new HashMap<>();

  /** By peer, the height of the head that it has from this watchtower, while it needs a lease. */
  private final Map<NodeId, Long> borrowerHeights = new HashMap<>();

  private @Nullable LedgerHead head;
  private Lease ownLease = Lease.NONE;

  /** No peer could name this process's number earlier, so each offer was made after it. */
  private long startNanos;

  LeaseLoans(EventLoop loop) {
    this.loop = loop;
    this.startNanos = loop.nanoTime();
  }

  Lease getOwnLease() {
    return ownLease;
  }

  /** Takes the ledger's own answer, which ends all loans. */
  void setOwnLease(LedgerHead newHead, Lease lease) {
    recordHead(newHead);
    ownLease = lease;
    offers.clear();
  }

  /** Forgets every lease, and what the peers have offered to an earlier number of this process. */
  void discardLeases() {
    ownLease = Lease.NONE;
    offers.clear();
    borrowedLeases.clear();
    startNanos = loop.nanoTime();
  }

  void forgetPeer(NodeId peer) {
    offers.remove(peer);
    borrowerHeights.remove(peer);
  }

  /** Returns the height of the head that {@code peer} has offered, or null if none is needed. */
  @Nullable Long createRequest(NodeId peer) {
    if (ownLease.isGranted()
        || loop.nanoTime() - startNanos < WatchtowerLimits.LEASE_LOAN_DELAY.toNanos()) {
      return null;
    }
    Offer offer = offers.get(peer);
    return offer == null ? 0 : offer.head.getHeight();
  }

  /** Offers nothing while a forgotten fence of one of {@code sharedZones} may be newer. */
  @Nullable LeaseOffer createOffer(NodeId peer, List<Integer> sharedZones) {
    Long borrowerHeight = borrowerHeights.get(peer);
    if (borrowerHeight == null
        || head == null
        || borrowerHeight >= head.getHeight()
        || !(ownLease.isGranted() || borrowedLeases.keySet().containsAll(sharedZones))) {
      return null;
    }
    long nowNanos = loop.nanoTime();
    long remainingNanos =
        sharedZones.stream()
            .map(
                zone ->
                    ownLease.isGranted() ? ownLease : borrowedLeases.getOrDefault(zone, Lease.NONE))
            .filter(Lease::isGranted)
            .mapToLong(lease -> Math.max(0, lease.endNanos() - nowNanos))
            .min()
            .orElse(0);
    return new LeaseOffer(head, remainingNanos);
  }

  /** Takes both fields of a current heartbeat, and returns whether the offers have changed. */
  boolean receiveHeartbeat(NodeId peer, @Nullable Long request, @Nullable LeaseOffer offer) {
    borrowerHeights.compute(peer, (_, _) -> request);
    Offer prior = offers.get(peer);
    if (offer == null
        || ownLease.isGranted()
        || (prior != null && prior.head.getHeight() >= offer.head().getHeight())) {
      return false;
    }
    offers.put(peer, new Offer(offer.head(), startNanos + offer.remainingNanos()));
    return true;
  }

  /** Returns the newer head and the shorter lease of {@code peers}, once both have made offers. */
  @Nullable Loan takeLoan(int zone, List<NodeId> peers) {
    Offer first = offers.get(peers.getFirst());
    Offer second = offers.get(peers.getLast());
    if (first == null || second == null) {
      return null;
    }
    LedgerHead newer = first.head.getHeight() > second.head.getHeight() ? first.head : second.head;
    long endNanos = first.endNanos - second.endNanos < 0 ? first.endNanos : second.endNanos;
    boolean isSafe = excludesSeal(first.head, zone) && excludesSeal(second.head, zone);
    Lease lease = isSafe ? new Lease(true, endNanos) : Lease.NONE;
    recordHead(newer);
    borrowedLeases.put(zone, lease);
    return new Loan(newer, lease);
  }

  private void recordHead(LedgerHead newHead) {
    if (head == null || newHead.getHeight() > head.getHeight()) {
      head = newHead;
    }
  }

  /** A countdown that starts after {@code head} outlasts its lease. */
  private static boolean excludesSeal(LedgerHead head, int zone) {
    if (!head.hasZone(zone)) {
      return false;
    }
    ZoneAccount account = head.getZone(zone);
    return !account.isSealed() && account.unacknowledgedSince() == 0;
  }
}
