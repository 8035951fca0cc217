package io.nereid.client;

import io.nereid.client.rpc.ReadCredentials;
import io.nereid.client.store.KeyFile;
import io.nereid.client.wallet.Payment;
import io.nereid.protocol.api.Delegation;
import io.nereid.protocol.api.Invoice;
import io.nereid.protocol.api.Revocation;
import io.nereid.protocol.channel.Split;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.grant.DeviceAuthorization;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A wallet's unlocked key, and the messages that it can sign without a store or a server.
 *
 * @param device present if {@code key} is a device's, and not that of {@code address}
 */
public record Signer(
    Hash networkId, Address address, SigningKey key, @Nullable DeviceAuthorization device) {
  public Signer(Hash networkId, Address address, SigningKey key) {
    this(networkId, address, key, null);
  }

  /** Unlocks {@code keyFile}. {@code passphrase} is called only if it is encrypted. */
  public static Signer unlock(KeyFile keyFile, Supplier<char[]> passphrase) {
    return new Signer(keyFile.networkId(), keyFile.address(), keyFile.unlock(passphrase));
  }

  public ReadCredentials toCredentials() {
    return new ReadCredentials(address, key, device == null ? null : device.delegation());
  }

  /** Returns this key as a device of another channel, if {@code authorization} is not null. */
  public Signer withDevice(@Nullable DeviceAuthorization authorization) {
    return authorization == null
        ? this
        : new Signer(networkId, authorization.grant().terms().channel(), key, authorization);
  }

  /** Returns the key, unless it is a device's. {@code operation} names its use in the error. */
  public SigningKey requireOwnerKey(String operation) {
    if (device != null) {
      throw new OwnerKeyRequiredException(operation, address);
    }
    return key;
  }

  public Invoice signInvoice(long amount, String reference, String description, Instant expiresAt) {
    return signInvoice(amount, reference, description, expiresAt, null);
  }

  /** {@code shares} are the parts of {@code amount} that go to other recipients, if any. */
  public Invoice signInvoice(
      long amount,
      String reference,
      String description,
      Instant expiresAt,
      @Nullable List<Split.Part> shares) {
    if (shares != null) {
      shares.forEach(share -> Payment.requireValidRecipient(share.recipient(), address));
    }
    return Invoice.sign(
        new Invoice.Terms(
            networkId,
            address,
            amount,
            References.requireValid(reference),
            expiresAt.toEpochMilli(),
            description,
            shares),
        requireOwnerKey("an invoice"));
  }

  /** Lets {@code delegate} read the channel until {@code expiresAt}. */
  public Delegation signDelegation(PublicKey delegate, Instant expiresAt) {
    return Delegation.sign(
        new Delegation.Terms(networkId, address, delegate, expiresAt.toEpochMilli()),
        requireOwnerKey("a delegation"));
  }

  /** Returns the order that ends the reads of {@code delegate}, once the zone has it. */
  public Revocation signRevocation(PublicKey delegate) {
    if (delegate.equals(address.key())) {
      throw new IllegalArgumentException(
          "the delegate is this wallet's own key, %s, which cannot be revoked. If a copy of it is lost or stolen, create a new wallet and pay the whole balance to it"
              .formatted(delegate));
    }
    return Revocation.sign(
        new Revocation.Terms(networkId, address, delegate), requireOwnerKey("a revocation"));
  }
}
