package io.nereid.protocol.ledger;

import io.nereid.protocol.core.Hash;
import java.util.Collections;
import java.util.List;

/**
 * Who may approve one zone's exits, and how far they have. A height is 0 until its event.
 *
 * @param slots in the order of the zone's watchtowers in the topology
 * @param booksHash the header hash of the zone's newest books claim, or zero
 * @param frozenAt the ledger block from which the sealed zone's books cannot rise
 * @param fallbackAt the ledger block from which exits are paid without approval
 * @param unattestedSince the start of the countdown to the fallback; 0 if it is not running
 * @param approvedExitCount the oldest exits, which have closing totals or two attestations
 */
public record ZoneDisputes(
    List<WatchtowerSlot> slots,
    Hash booksHash,
    long frozenAt,
    long fallbackAt,
    long unattestedSince,
    int exitCount,
    int approvedExitCount) {
  public static final ZoneDisputes INITIAL =
      new ZoneDisputes(
          Collections.nCopies(WatchtowerSlot.SLOTS_PER_ZONE, WatchtowerSlot.UNREGISTERED),
          Hash.ZERO,
          0,
          0,
          0,
          0,
          0);

  public boolean isFrozen() {
    return frozenAt > 0;
  }

  public boolean isInFallback() {
    return fallbackAt > 0;
  }
}
