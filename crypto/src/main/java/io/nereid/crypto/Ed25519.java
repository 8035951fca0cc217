package io.nereid.crypto;

/** Ed25519 on raw bytes. All methods are thread-safe. */
public final class Ed25519 {
  private Ed25519() {}

  /**
   * Returns whether {@code publicKey} is a canonical encoding of a point that is not small-order.
   */
  public static boolean isValidPublicKey(byte[] publicKey) {
    return org.bouncycastle.math.ec.rfc8032.Ed25519.validatePublicKeyPartial(publicKey, 0);
  }

  /** Verifies one signature. */
  public static boolean verify(byte[] publicKey, byte[] message, byte[] signature) {
    return org.bouncycastle.math.ec.rfc8032.Ed25519.verify(
        signature, 0, publicKey, 0, message, 0, message.length);
  }

  /** Returns, for each index, what {@link #verify} returns for the arguments at that index. */
  public static boolean[] verifyBatch(byte[][] publicKeys, byte[][] messages, byte[][] signatures) {
    boolean[] results = new boolean[messages.length];
    for (int i = 0; i < results.length; i++) {
      results[i] = verify(publicKeys[i], messages[i], signatures[i]);
    }
    return results;
  }
}
