package io.nereid.protocol.channel;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.nereid.crypto.Ed25519;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.codec.Writable;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Signature;
import io.nereid.protocol.core.SignatureBatch;
import io.nereid.protocol.core.SigningKey;
import org.jspecify.annotations.Nullable;

/**
 * A transfer with its sender's signature. It keeps the signed bytes and the id, which every stage
 * of a payment needs. Its encoding is the signed bytes, then the signature.
 */
public final class SignedTransfer implements Writable {
  private static final Codec<Transfer> TRANSFER_CODEC = Codec.of(Transfer.class);
  public static final Codec<SignedTransfer> CUSTOM_CODEC =
      Codec.from((out, value) -> value.writeTo(out), SignedTransfer::read);

  private final Transfer terms;
  private final Signature signature;
  private final byte[] message;
  private final Hash id;

  @JsonCreator
  public SignedTransfer(Transfer terms, Signature signature) {
    this(terms, Domain.TRANSFER.encode(terms), signature);
  }

  private SignedTransfer(Transfer terms, byte[] message, Signature signature) {
    this.terms = terms;
    this.signature = signature;
    this.message = message;
    this.id = Domain.hashEncoded(message);
  }

  public static SignedTransfer sign(Transfer terms, SigningKey key) {
    return new SignedTransfer(terms, key.sign(Domain.TRANSFER, terms));
  }

  public static SignedTransfer read(Decoder in) {
    int start = in.position();
    Domain.TRANSFER.readPrefix(in);
    Transfer terms = TRANSFER_CODEC.read(in);
    return new SignedTransfer(terms, in.copyFrom(start), Signature.read(in));
  }

  @Override
  public Encoder writeTo(Encoder out) {
    return signature.writeTo(out.writeRaw(message));
  }

  @JsonProperty
  public Transfer terms() {
    return terms;
  }

  @JsonProperty
  public Signature signature() {
    return signature;
  }

  /** Returns the hash of the signed bytes, which does not depend on the signature. */
  public Hash id() {
    return id;
  }

  public boolean hasValidSignature() {
    return Ed25519.verify(terms.sender().key().toBytes(), message, signature.toBytes());
  }

  public void addTo(SignatureBatch batch) {
    batch.add(terms.sender().key(), message, signature);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SignedTransfer that
        && id.equals(that.id)
        && signature.equals(that.signature);
  }

  @Override
  public int hashCode() {
    return id.hashCode();
  }

  @Override
  public String toString() {
    return "SignedTransfer[" + id + ", " + terms + "]";
  }
}
