package io.nereid.protocol.grant;

import static io.nereid.protocol.core.VerificationException.require;

import io.nereid.protocol.api.Delegation;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.SigningKey;

/**
 * What an owner gives a device, which then pays within the grant's limits and reads the channel. It
 * holds no secret, and is useless without the device's key.
 */
public record DeviceAuthorization(int version, Grant grant, Delegation delegation) {
  public static final String FILE_NAME = "device.json";

  public DeviceAuthorization {
    Ranges.require("version", version, 1, 1);
  }

  /** Hand out the result only once the grant is logged: only then does its revocation end reads. */
  public static DeviceAuthorization create(Grant grant, SigningKey ownerKey) {
    return new DeviceAuthorization(
        1, grant, Delegation.sign(toDelegationTerms(grant.terms()), ownerKey));
  }

  public GrantChain toChain() {
    return new GrantChain(grant, null);
  }

  /** Checks that the owner has authorized {@code deviceKey}, or throws VerificationException. */
  public void verify(Hash networkId, PublicKey deviceKey) {
    Grant.Terms terms = grant.terms();
    require(
        terms.networkId().equals(networkId),
        "network_id is %s, expected %s",
        terms.networkId(),
        networkId);
    require(terms.kind() == Grant.Kind.DEVICE, "kind is %s, expected DEVICE", terms.kind());
    require(
        terms.grantee().equals(deviceKey),
        "grantee is %s, but this device's key is %s",
        terms.grantee(),
        deviceKey);
    toChain().requireConsistent();
    PublicKey owner = terms.channel().key();
    require(
        owner.verify(Domain.GRANT, terms, grant.signature())
            && delegation.terms().equals(toDelegationTerms(terms))
            && owner.verify(Domain.DELEGATION, delegation.terms(), delegation.signature()),
        "the owner of %s has not signed this grant and its delegation",
        terms.channel());
  }

  private static Delegation.Terms toDelegationTerms(Grant.Terms terms) {
    return new Delegation.Terms(
        terms.networkId(), terms.channel(), terms.grantee(), terms.expiresAt());
  }
}
