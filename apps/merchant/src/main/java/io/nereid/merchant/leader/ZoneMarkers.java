package io.nereid.merchant.leader;

import io.nereid.client.Connection;
import io.nereid.client.Signer;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.SigningKey;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;

/**
 * Named flags in the channel's zone, which no restore of the merchant's files can clear. A marker
 * is the revocation of a delegate whose key derives from the name, and which has no other use.
 * Calls throw ApiException or ZoneSealedException without an answer. Thread-safe.
 */
record ZoneMarkers(Connection connection, Signer signer) {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** Returns once a released block holds the marker. */
  void setMarker(String name) {
    Revocation revocation = signer.signRevocation(deriveKey(name).getPublicKey());
    connection.await(() -> connection.getNetwork().revokeDelegate(revocation, TIMEOUT));
  }

  boolean hasMarker(String name) {
    SigningKey key = deriveKey(name);
    ReadCredentials credentials =
        ReadCredentials.ofDelegate(
            signer.signDelegation(key.getPublicKey(), Instant.ofEpochMilli(Long.MAX_VALUE)), key);
    try {
      connection.await(() -> connection.getNetwork().createReader(credentials).getView(TIMEOUT));
      return false;
    } catch (ApiException e) {
      ApiError revoked =
          new Revocation.Terms(signer.networkId(), signer.address(), key.getPublicKey())
              .toReadError();
      if (e.getError().equals(revoked)) {
        return true;
      }
      throw e;
    }
  }

  /** It needs the owner's seed, so a server that sees the delegation cannot read with it. */
  private SigningKey deriveKey(String name) {
    String input = "merchant marker " + signer.key().getSeed() + " " + name;
    return new SigningKey(Domain.hashEncoded(input.getBytes(StandardCharsets.UTF_8)));
  }
}
