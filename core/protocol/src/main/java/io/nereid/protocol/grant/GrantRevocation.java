package io.nereid.protocol.grant;

import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.Signature;
import io.nereid.protocol.core.SignatureBatch;
import io.nereid.protocol.core.SigningKey;

/**
 * An order that ends a mandate or a hold. The owner's order for the next number uses that number
 * up, so that a grant in flight is never logged. A device ends by its key's revocation.
 */
public record GrantRevocation(Terms terms, Signature signature) {
  /** What {@code signer} signs: the owner, a device or the grantee, as the grant's kind allows. */
  public record Terms(
      Hash networkId, Address channel, long number, Hash grantId, PublicKey signer) {
    public Terms {
      Ranges.requirePositive("number", number);
    }
  }

  public static GrantRevocation sign(Grant.Terms grant, SigningKey key) {
    Terms terms =
        new Terms(
            grant.networkId(),
            grant.channel(),
            grant.number(),
            grant.computeId(),
            key.getPublicKey());
    return new GrantRevocation(terms, key.sign(Domain.GRANT_REVOCATION, terms));
  }

  public void addTo(SignatureBatch batch) {
    batch.add(terms.signer, Domain.GRANT_REVOCATION.encode(terms), signature);
  }
}
