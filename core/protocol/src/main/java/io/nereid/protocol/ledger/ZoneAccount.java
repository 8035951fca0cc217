package io.nereid.protocol.ledger;

import io.nereid.protocol.core.Backports;
import io.nereid.protocol.core.Int128;
import java.util.List;

/**
 * What the contract records about one zone.
 *
 * @param keys by generation
 * @param slice never below {@code -bond}; a negative slice is the part of the bond in use
 * @param bond what the operator has posted; the zone's net debit cap
 * @param booksHeight the zone block of the newest books claim
 * @param booksLedgerHeight the ledger height that this zone block had consumed. An added zone
 *     starts with the block before its registration.
 * @param booksIncludedAt the ledger block that included that claim, or that registration
 * @param unacknowledgedSince the ledger block of the oldest exit, close request or key retirement
 *     that the zone has not answered; 0 if there is none
 * @param sealedAt the ledger block that sealed the zone; 0 if it is not sealed
 * @param depositsTotal deposits and cross-zone deliveries to the zone's channels
 * @param payoutsWaiting withdrawals and exit payouts that are due but not paid yet
 * @param openExitCount the exits that wait for their window, their approval or their payout
 * @param reclaimed by recipient zone, this zone's transfers that the ledger delivered, or returned
 *     under version 1 of its rules
 */
public record ZoneAccount(
    List<ZoneKey> keys,
    Int128 slice,
    Int128 bond,
    long booksHeight,
    long booksLedgerHeight,
    long booksIncludedAt,
    long unacknowledgedSince,
    long sealedAt,
    Int128 depositsTotal,
    Int128 withdrawalsPaid,
    Int128 exitPayoutsPaid,
    Int128 payoutsWaiting,
    long openExitCount,
    List<Reclaimed> reclaimed) {
  /** The transfers that the ledger took off one link and added to a {@code depositsTotal}. */
  public record Reclaimed(int recipientZone, long count, Int128 amount) {}

  public boolean isSealed() {
    return sealedAt > 0;
  }

  /** Returns whether the newest key is retired, so that the zone can sign no new block. */
  public boolean isKeyRetired() {
    return Backports.getLast(keys).retired();
  }

  public int getGeneration() {
    return keys.size() - 1;
  }
}
