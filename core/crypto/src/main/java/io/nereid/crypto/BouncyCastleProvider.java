package io.nereid.crypto;

import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** BouncyCastle's pure-Java Ed25519, whose verifier is cofactored. */
final class BouncyCastleProvider implements SignatureProvider {
  /** Returns whether a well-formed {@code publicKey} decodes to a curve point. */
  static boolean isOnCurve(byte[] publicKey) {
    return Ed25519.validatePublicKeyPartial(publicKey, 0);
  }

  @Override
  public String getName() {
    return "BouncyCastle";
  }

  @Override
  public SigningKey deriveKey(byte[] seed) {
    byte[] seedCopy = seed.clone();
    byte[] publicKey = new byte[Ed25519.PUBLIC_KEY_SIZE];
    Ed25519.generatePublicKey(seedCopy, 0, publicKey, 0);
    return new SigningKey(
        publicKey,
        message -> {
          byte[] signature = new byte[Ed25519.SIGNATURE_SIZE];
          Ed25519.sign(seedCopy, 0, publicKey, 0, message, 0, message.length, signature, 0);
          return signature;
        });
  }

  @Override
  public boolean checkEquation(byte[] publicKey, byte[] message, byte[] signature) {
    return Ed25519.verify(signature, 0, publicKey, 0, message, 0, message.length);
  }
}
