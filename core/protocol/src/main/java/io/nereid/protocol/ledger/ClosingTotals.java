package io.nereid.protocol.ledger;

import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.SigningKey;
import java.util.List;

/**
 * What a live zone's key signs about consecutive exits, once it will never debit their channels
 * again.
 *
 * @param height the released block after which the channels had these totals
 * @param firstExitIndex the 0-based position of the first channel among the zone's exits
 */
public record ClosingTotals(
    Hash networkId,
    int zone,
    int generation,
    long height,
    int firstExitIndex,
    List<ExitTotals> exits) {
  public ClosingTotals {
    Ranges.requireNonNegative(
        "zone, generation, height or first_exit_index",
        zone | generation | height | firstExitIndex);
    Ranges.require("exit count", exits.size(), 1, ExitTotals.MAX_PER_CLAIM);
  }

  public Claim.Closing sign(SigningKey key) {
    return new Claim.Closing(this, key.sign(Domain.CLOSING_TOTALS, this));
  }
}
