package io.nereid.protocol.grant;

import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.Signature;
import io.nereid.protocol.core.SignatureBatch;
import io.nereid.protocol.core.SigningKey;
import org.jspecify.annotations.Nullable;

/** A compliance key's order, which replaces a channel's policy. It stops no credit and no exit. */
public record PolicyOrder(Terms terms, Signature signature) {
  /**
   * What {@code signer} signs.
   *
   * @param number the channel's next policy number, from 1
   * @param priorHash that of the terms that it replaces, or zero, so that no server can mislead the
   *     signer about them
   * @param nonce random, so that no proof of an earlier order fits this one
   * @param frozen whether the zone refuses every debit and every new hold
   * @param limits on all of the channel's debits together, in periods from the Unix epoch
   */
  public record Terms(
      Hash networkId,
      Address channel,
      long number,
      Hash priorHash,
      Hash nonce,
      PublicKey signer,
      boolean frozen,
      @Nullable Limits limits) {
    public Terms {
      Ranges.requirePositive("number", number);
    }

    public Hash computeHash() {
      return Domain.POLICY_ORDER.hash(this);
    }

    public PolicyOrder sign(SigningKey key) {
      return new PolicyOrder(this, key.sign(Domain.POLICY_ORDER, this));
    }
  }

  public void addTo(SignatureBatch batch) {
    batch.add(terms.signer, Domain.POLICY_ORDER.encode(terms), signature);
  }
}
