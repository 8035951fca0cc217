package io.nereid.crypto;

/** An Ed25519 private key. Signatures are deterministic (RFC 8032). Thread-safe. */
public final class Ed25519Signer {
  private final byte[] seed;
  private final byte[] publicKey = new byte[32];

  /** Derives the key pair from a 32-byte {@code seed}. */
  public Ed25519Signer(byte[] seed) {
    this.seed = seed.clone();
    org.bouncycastle.math.ec.rfc8032.Ed25519.generatePublicKey(seed, 0, publicKey, 0);
  }

  public byte[] getPublicKey() {
    return publicKey.clone();
  }

  public byte[] sign(byte[] message) {
    byte[] signature = new byte[64];
    org.bouncycastle.math.ec.rfc8032.Ed25519.sign(
        seed, 0, publicKey, 0, message, 0, message.length, signature, 0);
    return signature;
  }
}
