package io.nereid.protocol.block;

import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.VerificationException;
import java.util.Collections;
import java.util.List;

/**
 * A zone's accounts after a block.
 *
 * @param ledger withdrawals sent; deposits and reclaims received
 * @param peers by zone; the zone's own element stays zero. It starts with the zones of the genesis,
 *     and grows with the first transfer to or from a later one.
 */
public record Books(
    Int128 titlesTotal, Int128 exitPayoutsSeen, LinkTotals ledger, List<LinkTotals> peers) {
  public Books {
    exitPayoutsSeen.requireTotal("exit_payouts_seen");
    Ranges.require("peer count", peers.size(), 1, Genesis.MAX_ZONES);
  }

  public static Books createEmpty(int zoneCount) {
    return new Books(
        Int128.ZERO, Int128.ZERO, LinkTotals.ZERO, Collections.nCopies(zoneCount, LinkTotals.ZERO));
  }

  public LinkTotals getPeer(int zone) {
    return zone < peers.size() ? peers.get(zone) : LinkTotals.ZERO;
  }

  public Hash computeHash() {
    return Domain.BOOKS.hash(this);
  }

  /** Returns what was sent to peer zones minus what was received from them. */
  public Int128 computeNetOutflow() {
    Int128 outflow = Int128.ZERO;
    for (LinkTotals peer : peers) {
      outflow = outflow.add(peer.sentAmount()).subtract(peer.receivedAmount());
    }
    return outflow;
  }

  /** Requires that these books balance, and that {@code zone} has no link to itself. */
  public void requireConsistent(int zone) {
    VerificationException.require(isBalanced(), "the books of zone %d do not balance", zone);
    VerificationException.require(
        getPeer(zone).equals(LinkTotals.ZERO), "the books of zone %d have a link to itself", zone);
  }

  /** Returns whether the titles equal all that came in minus all that went out. */
  public boolean isBalanced() {
    return isBalancedAt(computeNetOutflow());
  }

  /** Like {@link #isBalanced}, for a caller that keeps a running {@code netOutflow}. */
  public boolean isBalancedAt(Int128 netOutflow) {
    return titlesTotal.equals(
        ledger
            .receivedAmount()
            .subtract(ledger.sentAmount())
            .subtract(netOutflow)
            .subtract(exitPayoutsSeen));
  }
}
