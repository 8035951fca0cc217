package io.nereid.protocol.channel;

import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.codec.Writable;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * An order to extend a channel's state chain by one payment. Its encoding is the signed message,
 * which has version 2 if and only if {@code grantId} or {@code split} is present.
 *
 * @param sequence the position of the next state in the chain, from 1
 * @param expiresAt the last zone time, in Unix milliseconds, at which the zone may sign it
 * @param reference the payer's and payee's name for the payment; may be empty
 * @param grantId the grant whose grantee signs it; absent if the owner does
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
    String reference,
    @Nullable Hash grantId,
    @Nullable SplitMember split)
    implements Writable {
  public static final long MAX_LIFETIME_MILLIS = 30_000;
  public static final int MAX_REFERENCE_BYTES = 128;

  public static final Codec<Transfer> CUSTOM_CODEC =
      Codec.from((out, value) -> value.writeTo(out), Transfer::read);

  private static final Codec<TransferV1> FIELDS = Codec.of(TransferV1.class);
  private static final Codec<Extension> EXTENSION = Codec.of(Extension.class);

  /** The fields that version 2 appends, in the transfer and in its state. */
  public record Extension(@Nullable Hash grantId, @Nullable SplitMember split) {
    public Extension {
      if (grantId == null && split == null) {
        throw new MalformedException("a version 2 transfer has neither grant_id nor split");
      }
    }
  }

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

  /** Creates an owner's plain transfer. */
  public Transfer(
      Hash networkId,
      Address sender,
      Address recipient,
      long amount,
      long sequence,
      Hash priorStateHash,
      Hash nextStateHash,
      long expiresAt,
      String reference) {
    this(
        networkId,
        sender,
        recipient,
        amount,
        sequence,
        priorStateHash,
        nextStateHash,
        expiresAt,
        reference,
        null,
        null);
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
    return new Transfer(
            networkId,
            sender,
            recipient,
            amount,
            sequence,
            priorStateHash,
            Hash.ZERO,
            expiresAt,
            reference)
        .withOpening(opening);
  }

  /**
   * Returns whether the message at the position of {@code in} has version 2. It consumes nothing.
   */
  public static boolean isExtendedAt(Decoder in) {
    return Domain.TRANSFER_V2.isPrefixAt(in);
  }

  public static Transfer read(Decoder in) {
    boolean isExtended = isExtendedAt(in);
    (isExtended ? Domain.TRANSFER_V2 : Domain.TRANSFER_V1).readPrefix(in);
    Transfer plain = FIELDS.read(in).toTransfer();
    return isExtended ? plain.withExtension(EXTENSION.read(in)) : plain;
  }

  @Override
  public Encoder writeTo(Encoder out) {
    Extension extension = findExtension();
    (extension == null ? Domain.TRANSFER_V1 : Domain.TRANSFER_V2).writePrefix(out);
    FIELDS.write(
        out,
        new TransferV1(
            networkId,
            sender,
            recipient,
            amount,
            sequence,
            priorStateHash,
            nextStateHash,
            expiresAt,
            reference));
    if (extension != null) {
      EXTENSION.write(out, extension);
    }
    return out;
  }

  /** Returns the bytes that are signed. */
  public byte[] encodeMessage() {
    return Encoder.collectBytes(this::writeTo);
  }

  public Hash computeId() {
    return Domain.hashEncoded(encodeMessage());
  }

  /** Returns null for an owner's plain transfer. */
  public @Nullable Extension findExtension() {
    return grantId == null && split == null ? null : new Extension(grantId, split);
  }

  /**
   * The state hash covers {@code extension}, so {@link #withOpening} must follow in a new transfer.
   */
  public Transfer withExtension(Extension extension) {
    return new Transfer(
        networkId,
        sender,
        recipient,
        amount,
        sequence,
        priorStateHash,
        nextStateHash,
        expiresAt,
        reference,
        extension.grantId,
        extension.split);
  }

  public Transfer withNextStateHash(Hash hash) {
    return new Transfer(
        networkId,
        sender,
        recipient,
        amount,
        sequence,
        priorStateHash,
        hash,
        expiresAt,
        reference,
        grantId,
        split);
  }

  /** Returns these terms with the {@code nextStateHash} of {@code opening}. */
  public Transfer withOpening(StateOpening opening) {
    return withNextStateHash(computeStateHash(opening));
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
    State state =
        new State(
            networkId,
            sender,
            recipient,
            amount,
            sequence,
            priorStateHash,
            expiresAt,
            reference,
            opening);
    Extension extension = findExtension();
    return extension == null
        ? Domain.STATE.hash(state)
        : Domain.STATE_V2.hash(new ExtendedState(state, extension));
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

  private record ExtendedState(State state, Extension extension) {}
}
