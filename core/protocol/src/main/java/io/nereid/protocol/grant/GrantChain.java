package io.nereid.protocol.grant;

import static io.nereid.protocol.core.VerificationException.require;

import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.SignatureBatch;
import io.nereid.protocol.core.VerificationException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A grant with its proof of authority, and the rule by which every party checks it. Time, periods
 * and revocation are left to the channel's zone.
 *
 * @param device the grant that {@code grant.terms.device_id} names, if any
 */
public record GrantChain(Grant grant, @Nullable Grant device) {
  public Grant.Terms terms() {
    return grant.terms();
  }

  public int countGrants() {
    return device == null ? 1 : 2;
  }

  /** Returns the most that one transfer may pay. */
  public long computePaymentLimit() {
    long limit = terms().limits().paymentLimit();
    return device == null ? limit : Math.min(limit, device.terms().limits().paymentLimit());
  }

  /** Returns the recipient of a mandate or a hold, or throws {@link MalformedException}. */
  public Address requireRecipient() {
    Address recipient = terms().recipient();
    if (terms().kind() == Grant.Kind.DEVICE
        || recipient == null
        || recipient.equals(terms().channel())) {
      throw new MalformedException(
          "kind is %s and recipient is %s, expected a mandate or a hold for another channel"
              .formatted(terms().kind(), recipient));
    }
    return recipient;
  }

  /**
   * Adds the signatures that must all be valid.
   *
   * @throws VerificationException if no signature could make the chain valid
   */
  public void addTo(SignatureBatch batch) {
    requireConsistent();
    PublicKey signer = terms().channel().key();
    if (device != null) {
      batch.add(signer, Domain.GRANT.encode(device.terms()), device.signature());
      signer = device.terms().grantee();
    }
    batch.add(signer, Domain.GRANT.encode(terms()), grant.signature());
  }

  /** Checks everything but the signatures, or throws {@link VerificationException}. */
  public void requireConsistent() {
    Grant.Terms terms = terms();
    requireKindFields(terms);
    Hash deviceId = device == null ? null : device.terms().computeId();
    require(
        Objects.equals(terms.deviceId(), deviceId),
        "device_id is %s, but the id of device is %s",
        terms.deviceId(),
        deviceId);
    if (device == null) {
      return;
    }
    Grant.Terms parent = device.terms();
    requireKindFields(parent);
    require(
        parent.kind() == Grant.Kind.DEVICE,
        "device.terms.kind is %s, expected DEVICE",
        parent.kind());
    requireChannel(parent, terms.networkId(), terms.channel());
    long deviceLimit = parent.limits().paymentLimit();
    require(
        terms.kind() != Grant.Kind.HOLD || terms.limits().periodLimit() <= deviceLimit,
        "the hold's period_limit is %d, above its device's payment_limit %d",
        terms.limits().periodLimit(),
        deviceLimit);
  }

  /** Checks that the grant covers {@code transfer}, or throws {@link VerificationException}. */
  public void requireCovers(Transfer transfer) {
    Grant.Terms terms = terms();
    Hash id = terms.computeId();
    require(
        id.equals(transfer.grantId()),
        "grant_id is %s, but the grant's id is %s",
        transfer.grantId(),
        id);
    requireChannel(terms, transfer.networkId(), transfer.sender());
    long limit = computePaymentLimit();
    require(
        transfer.amount() <= limit,
        "amount is %d, above the payment_limit %d",
        transfer.amount(),
        limit);
    if (terms.kind() != Grant.Kind.DEVICE) {
      require(
          transfer.recipient().equals(terms.recipient()),
          "recipient is %s, but the grant pays only %s",
          transfer.recipient(),
          terms.recipient());
      require(transfer.split() == null, "split is present, but the grant is a %s", terms.kind());
    }
  }

  private static void requireChannel(Grant.Terms terms, Hash networkId, Address channel) {
    require(
        terms.networkId().equals(networkId) && terms.channel().equals(channel),
        "the grant is for channel %s of network %s, expected channel %s of network %s",
        terms.channel(),
        terms.networkId(),
        channel,
        networkId);
  }

  private static void requireKindFields(Grant.Terms terms) {
    Address channel = terms.channel();
    Address recipient = terms.recipient();
    require(!channel.isLedgerAccount(), "channel %s is a ledger account", channel);
    require(
        !terms.grantee().equals(channel.key()),
        "grantee %s is the channel's own key",
        terms.grantee());
    if (terms.kind() == Grant.Kind.DEVICE) {
      require(recipient == null, "recipient is %s, expected none for a device", recipient);
      require(
          terms.deviceId() == null,
          "device_id is %s, expected none for a device",
          terms.deviceId());
      return;
    }
    require(
        recipient != null && !recipient.isLedgerAccount() && !recipient.equals(channel),
        "recipient is %s, expected another channel",
        recipient);
    if (terms.kind() == Grant.Kind.HOLD) {
      long periodMillis = terms.limits().periodMillis();
      require(periodMillis == 0, "period_millis is %d, expected 0 for a hold", periodMillis);
      require(
          terms.expiresAt() - terms.startsAt() <= Grant.MAX_HOLD_MILLIS,
          "expires_at is %d, more than %d ms after the hold's starts_at %d",
          terms.expiresAt(),
          Grant.MAX_HOLD_MILLIS,
          terms.startsAt());
    }
  }
}
