package io.nereid.protocol.core;

import io.nereid.crypto.Ed25519Signer;
import io.nereid.protocol.codec.Bytes;
import java.util.random.RandomGenerator;

/** An Ed25519 private key. It signs only messages that have a {@link Domain}. Thread-safe. */
public final class SigningKey {
  private final Hash seed;
  private final Ed25519Signer signer;
  private final PublicKey publicKey;

  public SigningKey(Hash seed) {
    this.seed = seed;
    this.signer = new Ed25519Signer(seed.toBytes());
    this.publicKey = PublicKey.fromBytes(signer.getPublicKey());
  }

  public static SigningKey generate(RandomGenerator random) {
    return new SigningKey(Hash.generate(random));
  }

  public PublicKey getPublicKey() {
    return publicKey;
  }

  /** Returns the secret, for storage. */
  public Hash getSeed() {
    return seed;
  }

  public Signature sign(Domain domain, Record message) {
    return new Signature(new Bytes(signer.sign(domain.encode(message))));
  }

  @Override
  public String toString() {
    return "SigningKey[" + publicKey + "]";
  }
}
