package io.nereid.protocol.ledger;

import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.SigningKey;
import java.util.List;

/**
 * What a recovered watchtower signs about a sealed zone: the chain ends at block {@code height},
 * and consecutive exits have these totals there. Two slots must agree.
 *
 * @param key the key that is registered for {@code slot}
 * @param headerHash the hash of block {@code height}, or zero for an empty chain
 * @param firstExitIndex the 0-based position of the first channel among the zone's exits
 */
public record Attestation(
    Hash networkId,
    int zone,
    int slot,
    PublicKey key,
    long height,
    Hash headerHash,
    int firstExitIndex,
    List<ExitTotals> exits) {
  public Attestation {
    Ranges.requireNonNegative("zone, height or first_exit_index", zone | height | firstExitIndex);
    Ranges.require("slot", slot, 0, WatchtowerSlot.SLOTS_PER_ZONE - 1);
    Ranges.require("exit count", exits.size(), 0, ExitTotals.MAX_PER_CLAIM);
  }

  public Claim.Attested sign(SigningKey signingKey) {
    return new Claim.Attested(this, signingKey.sign(Domain.ATTESTATION, this));
  }
}
