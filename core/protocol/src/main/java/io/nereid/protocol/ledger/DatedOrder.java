package io.nereid.protocol.ledger;

import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Signature;
import io.nereid.protocol.core.SigningKey;

/**
 * What a key signs for a {@link Claim.Expiring}, in place of the order.
 *
 * @param orderId the order's hash in its own domain, which covers the network
 */
public record DatedOrder(Hash orderId, long signedAt) {
  Signature sign(SigningKey key) {
    return key.sign(Domain.DATED_ORDER, this);
  }
}
