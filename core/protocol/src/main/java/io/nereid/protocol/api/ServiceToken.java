package io.nereid.protocol.api;

import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.Signature;
import io.nereid.protocol.core.SigningKey;
import org.jspecify.annotations.Nullable;

/** A short-lived proof that a request comes from a key in the network's {@link Permissions}. */
public record ServiceToken(Terms terms, Signature signature) {
  private static final String SCHEME = "Nereid-Service ";

  /** What {@code key} signs. */
  public record Terms(Hash networkId, PublicKey key, long expiresAt) {}

  /** Returns a token whose expiry tolerates an error of 5 minutes in {@code now}. */
  public static ServiceToken sign(Hash networkId, SigningKey key, long now) {
    Terms terms =
        new Terms(networkId, key.getPublicKey(), now + ReadAuthorization.MAX_LIFETIME_MILLIS / 2);
    return new ServiceToken(terms, key.sign(Domain.SERVICE_TOKEN, terms));
  }

  /** Parses the value of an {@code Authorization} header, which is null if it is absent. */
  public static ServiceToken fromHeader(@Nullable String header) {
    if (header == null || !header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw new ApiException(
          ErrorCode.UNAUTHORIZED,
          "the request needs the header 'Authorization: Nereid-Service TOKEN'");
    }
    return getCodec().decode(Bytes.parse(header.substring(SCHEME.length()).strip()).array());
  }

  public String toHeader() {
    return SCHEME + new Bytes(getCodec().encode(this));
  }

  /** Throws {@code unauthorized} unless the token proves {@code role} at the time {@code now}. */
  public void requireRole(
      Permissions permissions, Permissions.Role role, Hash networkId, long now) {
    permissions.requireRole(terms.key, role);
    long maxExpiry = now + ReadAuthorization.MAX_LIFETIME_MILLIS;
    if (terms.expiresAt < now || terms.expiresAt > maxExpiry) {
      String message =
          "the token's expires_at is " + terms.expiresAt + ", expected " + now + " to " + maxExpiry;
      throw new ApiException(new ApiError(ErrorCode.UNAUTHORIZED, message, true, 0, null, now));
    }
    if (!terms.networkId.equals(networkId)
        || !terms.key.verify(Domain.SERVICE_TOKEN, terms, signature)) {
      throw new ApiException(
          ErrorCode.UNAUTHORIZED,
          "key " + terms.key + " has not signed the token for network " + networkId);
    }
  }

  private static Codec<ServiceToken> getCodec() {
    return Codec.of(ServiceToken.class).withVersion(1);
  }
}
