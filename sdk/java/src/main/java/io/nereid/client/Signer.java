package io.nereid.client;

import io.nereid.client.rpc.ReadCredentials;
import io.nereid.client.store.KeyFile;
import io.nereid.protocol.api.Delegation;
import io.nereid.protocol.api.Invoice;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SigningKey;
import java.time.Instant;
import java.util.function.Supplier;

/** A channel's unlocked key, and the messages that it can sign without a store or a server. */
public record Signer(Hash networkId, Address address, SigningKey key) {
  /** Unlocks {@code keyFile}. {@code passphrase} is called only if it is encrypted. */
  public static Signer unlock(KeyFile keyFile, Supplier<char[]> passphrase) {
    return new Signer(keyFile.networkId(), keyFile.address(), keyFile.unlock(passphrase));
  }

  public ReadCredentials toCredentials() {
    return new ReadCredentials(address, key, null);
  }

  public Invoice signInvoice(long amount, String reference, String description, Instant expiresAt) {
    return Invoice.sign(
        new Invoice.Terms(
            networkId,
            address,
            amount,
            References.requireValid(reference),
            expiresAt.toEpochMilli(),
            description),
        key);
  }

  /** Lets {@code delegate} read the channel until {@code expiresAt}. */
  public Delegation signDelegation(PublicKey delegate, Instant expiresAt) {
    return Delegation.sign(
        new Delegation.Terms(networkId, address, delegate, expiresAt.toEpochMilli()), key);
  }

  /** Returns the order that ends the reads of {@code delegate}, once the zone has it. */
  public Revocation signRevocation(PublicKey delegate) {
    if (delegate.equals(address.key())) {
      throw new IllegalArgumentException(
          "the delegate is this wallet's own key, %s, which cannot be revoked. If a copy of it is lost or stolen, create a new wallet and pay the whole balance to it"
              .formatted(delegate));
    }
    return Revocation.sign(new Revocation.Terms(networkId, address, delegate), key);
  }
}
