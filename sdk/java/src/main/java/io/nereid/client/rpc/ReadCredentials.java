package io.nereid.client.rpc;

import io.nereid.protocol.api.Delegation;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SigningKey;
import org.jspecify.annotations.Nullable;

/** The key that signs read requests for {@code channel}: its owner's, or a delegate's. */
public record ReadCredentials(Address channel, SigningKey key, @Nullable Delegation delegation) {
  public ReadCredentials {
    PublicKey expected = delegation == null ? channel.key() : delegation.terms().delegate();
    if (!key.getPublicKey().equals(expected)) {
      throw new IllegalArgumentException(
          "the key is " + key.getPublicKey() + ", expected " + expected);
    }
  }

  public static ReadCredentials ofOwner(int zone, SigningKey key) {
    return new ReadCredentials(new Address(zone, key.getPublicKey()), key, null);
  }

  public static ReadCredentials ofDelegate(Delegation delegation, SigningKey delegateKey) {
    return new ReadCredentials(delegation.terms().channel(), delegateKey, delegation);
  }
}
