package io.nereid.protocol.grant;

import io.nereid.protocol.api.SignedSearch;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.EvidenceVerifier;

/**
 * A zone's answer to a {@link GrantQuery}.
 *
 * @param proof the zone's signature of the {@link Terms}, since a payee acts on a state for good
 */
public record SignedGrantStatus(GrantStatus status, SignedSearch.Proof proof) {
  /** The message that the zone signs. */
  public record Terms(Hash grantId, GrantStatus status, Hash nonce) {
    static Terms of(GrantQuery query, GrantStatus status) {
      return new Terms(query.grants().terms().computeId(), status, query.nonce());
    }
  }

  public static SignedGrantStatus sign(
      GrantQuery query, GrantStatus status, int generation, SigningKey key) {
    return new SignedGrantStatus(
        status,
        new SignedSearch.Proof(generation, key.sign(Domain.GRANT_STATUS, Terms.of(query, status))));
  }

  /** Checks that this is the zone's answer to {@code query}, or throws VerificationException. */
  public void verify(GrantQuery query, EvidenceVerifier verifier) {
    verifier.verifyAnswer(
        query.grants().terms().channel().zone(),
        Domain.GRANT_STATUS,
        Terms.of(query, status),
        proof.signature());
  }
}
