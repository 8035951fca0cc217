package io.nereid.protocol.grant;

import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Signature;
import io.nereid.protocol.core.SignatureBatch;
import io.nereid.protocol.core.SigningKey;

/**
 * A payee's request for the {@link SignedGrantStatus} of its mandate or hold.
 *
 * @param nonce new for each request, so that no earlier answer fits it
 */
public record GrantQuery(GrantChain grants, Hash nonce, Signature signature) {
  /** The message that the grantee signs. */
  public record Terms(Hash grantId, Hash nonce) {}

  public GrantQuery {
    grants.requireRecipient();
  }

  public static GrantQuery sign(GrantChain grants, Hash nonce, SigningKey key) {
    return new GrantQuery(
        grants, nonce, key.sign(Domain.GRANT_QUERY, new Terms(grants.terms().computeId(), nonce)));
  }

  /** See {@link GrantChain#addTo}. */
  public void addTo(SignatureBatch batch) {
    grants.addTo(batch);
    Terms terms = new Terms(grants.terms().computeId(), nonce);
    batch.add(grants.terms().grantee(), Domain.GRANT_QUERY.encode(terms), signature);
  }
}
