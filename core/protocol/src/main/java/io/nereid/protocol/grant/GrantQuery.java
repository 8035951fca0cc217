package io.nereid.protocol.grant;

import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Signature;
import io.nereid.protocol.core.SignatureBatch;
import io.nereid.protocol.core.SigningKey;

/** A payee's request for the {@link GrantStatus} of its mandate or hold. */
public record GrantQuery(GrantChain grants, Signature signature) {
  /** The message that the grantee signs. */
  public record Terms(Hash grantId) {}

  public GrantQuery {
    grants.requireRecipient();
  }

  public static GrantQuery sign(GrantChain grants, SigningKey key) {
    return new GrantQuery(
        grants, key.sign(Domain.GRANT_QUERY, new Terms(grants.terms().computeId())));
  }

  /** See {@link GrantChain#addTo}. */
  public void addTo(SignatureBatch batch) {
    grants.addTo(batch);
    Terms terms = new Terms(grants.terms().computeId());
    batch.add(grants.terms().grantee(), Domain.GRANT_QUERY.encode(terms), signature);
  }
}
