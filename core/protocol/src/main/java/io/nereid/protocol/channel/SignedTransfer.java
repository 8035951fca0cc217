package io.nereid.protocol.channel;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.nereid.crypto.Ed25519;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.codec.Writable;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Signature;
import io.nereid.protocol.core.SignatureBatch;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.grant.Grant;
import io.nereid.protocol.grant.GrantChain;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A transfer with its signer's signature and authority. It keeps the signed bytes and the id, which
 * every stage of a payment needs. Its encoding is the signed bytes, the signature and, if the terms
 * have a {@code grant_id}, the grants after their 4-byte length.
 */
public final class SignedTransfer implements Writable {
  private static final Codec<GrantChain> GRANTS = Codec.of(GrantChain.class);

  public static final Codec<SignedTransfer> CUSTOM_CODEC =
      Codec.from((out, value) -> value.writeTo(out), SignedTransfer::read);

  private final Transfer terms;
  private final Signature signature;
  private final @Nullable GrantChain grants;
  private final byte[] message;
  private final Hash id;

  public SignedTransfer(Transfer terms, Signature signature) {
    this(terms, signature, null);
  }

  @JsonCreator
  public SignedTransfer(Transfer terms, Signature signature, @Nullable GrantChain grants) {
    this(terms, terms.encodeMessage(), signature, grants);
  }

  private SignedTransfer(
      Transfer terms, byte[] message, Signature signature, @Nullable GrantChain grants) {
    if ((terms.grantId() == null) != (grants == null)) {
      throw new MalformedException(
          "terms.grant_id is "
              + terms.grantId()
              + ", but grants is "
              + (grants == null ? "absent" : "present"));
    }
    this.terms = terms;
    this.signature = signature;
    this.grants = grants;
    this.message = message;
    this.id = Domain.hashEncoded(message);
  }

  public static SignedTransfer sign(Transfer terms, SigningKey key) {
    return sign(terms, key, null);
  }

  public static SignedTransfer sign(Transfer terms, SigningKey key, @Nullable GrantChain grants) {
    return new SignedTransfer(terms, key.signTransfer(terms), grants);
  }

  public static SignedTransfer read(Decoder in) {
    int start = in.position();
    Transfer terms = Transfer.read(in);
    return new SignedTransfer(
        terms,
        in.copyFrom(start),
        Signature.read(in),
        terms.grantId() == null ? null : GRANTS.decode(in.readRaw(in.readLength())));
  }

  @Override
  public Encoder writeTo(Encoder out) {
    signature.writeTo(out.writeRaw(message));
    return grants == null ? out : out.writeFramed(GRANTS, grants);
  }

  @JsonProperty
  public Transfer terms() {
    return terms;
  }

  @JsonProperty
  public Signature signature() {
    return signature;
  }

  @JsonProperty
  public @Nullable GrantChain grants() {
    return grants;
  }

  /** Returns the hash of the signed bytes, which does not depend on the signature. */
  public Hash id() {
    return id;
  }

  /** Returns whether a payee signs it, under a mandate or a hold. */
  public boolean hasPayeeSigner() {
    return grants != null && grants.terms().kind() != Grant.Kind.DEVICE;
  }

  public int countBytes() {
    return message.length
        + Signature.BYTES
        + (grants == null ? 0 : Integer.BYTES + GRANTS.encode(grants).length);
  }

  /** Returns the number of signatures that {@link #addTo} adds. */
  public int countSignatures() {
    return grants == null ? 1 : 1 + grants.countGrants();
  }

  /** Applies the whole rule of {@link #addTo}. */
  public boolean hasValidSignature() {
    return terms.findExtension() == null
        ? Ed25519.verify(terms.sender().key().toBytes(), message, signature.toBytes())
        : SignatureBatch.verifyGroups(List.of(this), SignedTransfer::addTo)[0];
  }

  /**
   * Adds the signatures that must all be valid. This is the one rule by which zones, watchtowers,
   * the ledger and wallets accept a transfer as its sender's.
   *
   * @throws VerificationException if no signature could make the transfer valid
   */
  public void addTo(SignatureBatch batch) {
    requireConsistent();
    if (grants == null) {
      batch.add(terms.sender().key(), message, signature);
    } else {
      grants.addTo(batch);
      batch.add(grants.terms().grantee(), message, signature);
    }
  }

  /** Checks the terms against the grant and the split, or throws {@link VerificationException}. */
  public void requireConsistent() {
    SplitMember split = terms.split();
    if (split != null && split.index() > 0) {
      VerificationException.require(
          terms.reference().equals(split.deriveReference()),
          "reference is '%s', expected '%s'",
          terms.reference(),
          split.deriveReference());
    }
    if (grants != null) {
      grants.requireCovers(terms);
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SignedTransfer that
        && id.equals(that.id)
        && signature.equals(that.signature)
        && Objects.equals(grants, that.grants);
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
