package io.nereid.protocol.ledger;

import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.Signature;
import io.nereid.protocol.core.SigningKey;

/** What a ledger account's key signs. {@code nonce} makes the id of equal orders differ. */
public record DepositOrder(
    Hash networkId, PublicKey account, Address recipient, long amount, Hash nonce) {
  public DepositOrder {
    Ranges.requirePositive("amount", amount);
  }

  public Hash computeId() {
    return Domain.DEPOSIT_ORDER.hash(this);
  }

  /** Returns the same order for the channel that the recipient's key has in {@code zone}. */
  public DepositOrder withZone(int zone) {
    return new DepositOrder(networkId, account, new Address(zone, recipient.key()), amount, nonce);
  }

  public Claim.Deposit sign(SigningKey key) {
    return new Claim.Deposit(this, key.sign(Domain.DEPOSIT_ORDER, this));
  }

  public Claim.Expiring signExpiring(SigningKey key, long signedAt) {
    Signature signature = new DatedOrder(computeId(), signedAt).sign(key);
    return new Claim.Expiring(signedAt, new Claim.Deposit(this, signature));
  }
}
