package io.nereid.crypto;

/** An Ed25519 private key. Signatures are deterministic (RFC 8032). Thread-safe. */
public final class Ed25519Signer {
  private static final int SEED_LENGTH = 32;

  private final SignatureProvider.SigningKey key;

  /** Derives the key pair from a 32-byte {@code seed}. */
  public Ed25519Signer(byte[] seed) {
    if (seed.length != SEED_LENGTH) {
      throw new IllegalArgumentException(
          "seed must have " + SEED_LENGTH + " bytes, but has " + seed.length);
    }
    key = Ed25519.PROVIDER.deriveKey(seed);
  }

  /** Returns the 32-byte public key. */
  public byte[] getPublicKey() {
    return key.publicKey().clone();
  }

  /** Returns the 64-byte signature on {@code message}. */
  public byte[] sign(byte[] message) {
    return key.signFunction().apply(message);
  }
}
