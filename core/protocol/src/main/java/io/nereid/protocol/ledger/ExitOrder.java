package io.nereid.protocol.ledger;

import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Signature;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.CreditEvidence;
import io.nereid.protocol.evidence.StateEvidence;
import org.jspecify.annotations.Nullable;

/** What a channel's key signs to exit. The payout goes to the ledger account of the same key. */
public record ExitOrder(Hash networkId, Address channel) {
  public Claim.Exit sign(
      SigningKey key, @Nullable StateEvidence state, @Nullable CreditEvidence credit) {
    return new Claim.Exit(this, key.sign(Domain.EXIT_ORDER, this), state, credit);
  }

  public Claim.Expiring signExpiring(
      SigningKey key,
      long signedAt,
      @Nullable StateEvidence state,
      @Nullable CreditEvidence credit) {
    Signature signature = new DatedOrder(Domain.EXIT_ORDER.hash(this), signedAt).sign(key);
    return new Claim.Expiring(signedAt, new Claim.Exit(this, signature, state, credit));
  }
}
