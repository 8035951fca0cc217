package io.nereid.protocol.api;

import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.Signature;
import io.nereid.protocol.core.SignatureBatch;
import io.nereid.protocol.core.SigningKey;

/**
 * An owner's order that voids every {@link Delegation} and device grant of one channel to one key,
 * for good.
 */
public record Revocation(Terms terms, Signature signature) {
  /** What the owner signs. */
  public record Terms(Hash networkId, Address channel, PublicKey delegate) {
    public ApiError toNetworkError(Hash expectedNetworkId) {
      return ApiError.of(
          ErrorCode.WRONG_NETWORK,
          "terms.network_id is %s, expected %s".formatted(networkId, expectedNetworkId));
    }

    /** Returns the answer to the delegate's reads. */
    public ApiError toReadError() {
      return ApiError.of(
          ErrorCode.UNAUTHORIZED,
          "the owner of channel " + channel + " has revoked the delegate " + delegate);
    }
  }

  public static Revocation sign(Terms terms, SigningKey ownerKey) {
    return new Revocation(terms, ownerKey.sign(Domain.REVOCATION, terms));
  }

  public ApiError toSignatureError() {
    return ApiError.of(
        ErrorCode.BAD_SIGNATURE,
        "signature is not a signature of " + terms.channel() + " on terms");
  }

  public void addTo(SignatureBatch batch) {
    batch.add(terms.channel.key(), Domain.REVOCATION.encode(terms), signature);
  }
}
