package io.nereid.protocol.api;

import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.Signature;
import io.nereid.protocol.core.SignatureBatch;
import io.nereid.protocol.core.SigningKey;
import org.jspecify.annotations.Nullable;

/** A short-lived permission to read one channel, signed by its owner or by a delegate. */
public record ReadAuthorization(
    Request request, Signature signature, @Nullable Delegation delegation) {
  public static final long MAX_LIFETIME_MILLIS = 600_000;

  private static final String SCHEME = "Nereid ";

  /** What the reader signs. */
  public record Request(Hash networkId, Address channel, long expiresAt) {}

  public static ReadAuthorization sign(
      Request request, SigningKey key, @Nullable Delegation delegation) {
    return new ReadAuthorization(request, key.sign(Domain.READ_REQUEST, request), delegation);
  }

  /** Parses the value of an {@code Authorization} header, which is null if it is absent. */
  public static ReadAuthorization fromHeader(@Nullable String header) {
    if (header == null || !header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw new ApiException(
          ErrorCode.UNAUTHORIZED, "the request needs the header 'Authorization: Nereid TOKEN'");
    }
    return getCodec().decode(Bytes.parse(header.substring(SCHEME.length()).strip()).array());
  }

  public String toHeader() {
    return SCHEME + new Bytes(getCodec().encode(this));
  }

  /** Returns the last Unix millisecond at which this token and its delegation are valid. */
  public long computeExpiry() {
    return Math.min(
        request.expiresAt, delegation == null ? Long.MAX_VALUE : delegation.terms().expiresAt());
  }

  /** Returns the terms of the revocation that would void this token, or null for an owner's. */
  public Revocation.@Nullable Terms toRevocationTerms() {
    return delegation == null
        ? null
        : new Revocation.Terms(request.networkId, request.channel, delegation.terms().delegate());
  }

  public void requireChannel(Hash networkId, Address channel) {
    if (!request.networkId.equals(networkId) || !request.channel.equals(channel)) {
      throw new ApiException(
          ErrorCode.UNAUTHORIZED,
          "the token is for channel " + request.channel + " of network " + request.networkId);
    }
  }

  /** Checks everything but the signatures, at the server's time {@code now}. */
  public void requireScope(Hash networkId, Address channel, long now) {
    requireChannel(networkId, channel);
    if (request.expiresAt < now || request.expiresAt - now > MAX_LIFETIME_MILLIS) {
      String message =
          "the token's expires_at is "
              + request.expiresAt
              + ", expected "
              + now
              + " to "
              + (now + MAX_LIFETIME_MILLIS);
      throw new ApiException(new ApiError(ErrorCode.UNAUTHORIZED, message, true, 0, null, now));
    }
    if (delegation != null) {
      Delegation.Terms terms = delegation.terms();
      if (!terms.networkId().equals(networkId)
          || !terms.channel().equals(channel)
          || terms.expiresAt() < now) {
        throw new ApiException(
            ErrorCode.UNAUTHORIZED,
            "the delegation is for channel " + terms.channel() + " until " + terms.expiresAt());
      }
    }
  }

  /** Adds the signatures that must all be valid. */
  public void addTo(SignatureBatch batch) {
    PublicKey owner = request.channel.key();
    batch.add(
        delegation == null ? owner : delegation.terms().delegate(),
        Domain.READ_REQUEST.encode(request),
        signature);
    if (delegation != null) {
      batch.add(owner, Domain.DELEGATION.encode(delegation.terms()), delegation.signature());
    }
  }

  private static Codec<ReadAuthorization> getCodec() {
    return Codec.of(ReadAuthorization.class).withVersion(1);
  }
}
