package io.nereid.protocol.channel;

import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import java.nio.charset.StandardCharsets;

/**
 * An owner's order to extend their state chain by one payment.
 *
 * @param sequence the position of the next state in the chain, from 1
 * @param expiresAt the last zone time, in Unix milliseconds, at which the zone may sign it
 * @param reference the payer's and payee's name for the payment; may be empty
 */
public record Transfer(
    Hash networkId,
    Address sender,
    Address recipient,
    long amount,
    long sequence,
    Hash priorStateHash,
    Hash nextStateHash,
    long expiresAt,
    String reference) {
  public static final long MAX_LIFETIME_MILLIS = 30_000;
  public static final int MAX_REFERENCE_BYTES = 128;

  public Transfer {
    Ranges.requirePositive("amount", amount);
    Ranges.requirePositive("sequence", sequence);
    Ranges.requireNonNegative("expires_at", expiresAt);
    if (!reference.isEmpty()) {
      requireValidReference(reference);
    }
    if (sender.isLedgerAccount()) {
      throw new MalformedException("sender " + sender + " is a ledger account, expected a channel");
    }
    if (sender.equals(recipient)) {
      throw new MalformedException("recipient " + recipient + " equals the sender");
    }
  }

  /** Checks a reference that must not be empty. */
  public static void requireValidReference(String reference) {
    byte[] utf8 = reference.getBytes(StandardCharsets.UTF_8);
    Ranges.require("reference length", utf8.length, 1, MAX_REFERENCE_BYTES);
    if (!new String(utf8, StandardCharsets.UTF_8).equals(reference)) {
      throw new MalformedException("reference '" + reference + "' has an unpaired surrogate");
    }
  }

  /** Returns the transfer whose next state has these terms and {@code opening}. */
  public static Transfer create(
      Hash networkId,
      Address sender,
      Address recipient,
      long amount,
      long sequence,
      Hash priorStateHash,
      long expiresAt,
      String reference,
      StateOpening opening) {
    Hash next =
        new Transfer(
                networkId,
                sender,
                recipient,
                amount,
                sequence,
                priorStateHash,
                Hash.ZERO,
                expiresAt,
                reference)
            .computeStateHash(opening);
    return new Transfer(
        networkId, sender, recipient, amount, sequence, priorStateHash, next, expiresAt, reference);
  }

  /** Returns the {@code priorStateHash} of a channel's first transfer. */
  public static Hash computeInitialStateHash(Hash networkId, Address channel) {
    return Domain.INITIAL_STATE.hash(new ChannelId(networkId, channel));
  }

  public boolean isOpenedBy(StateOpening opening) {
    return computeStateHash(opening).equals(nextStateHash);
  }

  public boolean isWithdrawal() {
    return recipient.isLedgerAccount();
  }

  public boolean isSameZone() {
    return sender.zone() == recipient.zone();
  }

  /** Returns the hash of the state with these terms and {@code opening}. */
  public Hash computeStateHash(StateOpening opening) {
    return Domain.STATE.hash(
        new State(
            networkId,
            sender,
            recipient,
            amount,
            sequence,
            priorStateHash,
            expiresAt,
            reference,
            opening));
  }

  private record State(
      Hash networkId,
      Address sender,
      Address recipient,
      long amount,
      long sequence,
      Hash priorStateHash,
      long expiresAt,
      String reference,
      StateOpening opening) {}
}
