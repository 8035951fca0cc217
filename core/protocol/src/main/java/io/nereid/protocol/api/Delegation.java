package io.nereid.protocol.api;

import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.Signature;
import io.nereid.protocol.core.SigningKey;

/** An owner's permission for {@code delegate} to read one channel until {@code expiresAt}. */
public record Delegation(Terms terms, Signature signature) {
  /** What the owner signs. */
  public record Terms(Hash networkId, Address channel, PublicKey delegate, long expiresAt) {}

  public static Delegation sign(Terms terms, SigningKey ownerKey) {
    return new Delegation(terms, ownerKey.sign(Domain.DELEGATION, terms));
  }
}
