package io.nereid.crypto;

/**
 * Ed25519 verification on raw bytes. All methods are thread-safe.
 *
 * <p>One validity rule holds for every provider and batch size. A signature (R, S) on message M
 * under public key A is valid if and only if:
 *
 * <ol>
 *   <li>A has 32 bytes and the signature has 64;
 *   <li>A and R are canonical encodings of curve points (RFC 8032, section 5.1.3), and S is below
 *       the group order L;
 *   <li>A does not have small order (1, 2, 4 or 8);
 *   <li>[8][S]B = [8]R + [8][k]A, where k = SHA-512(R || A || M) mod L.
 * </ol>
 *
 * <p>R may have small order, and A and R may have mixed order. Only the holder of the private key
 * can produce such a signature, so rejecting it would protect nobody.
 */
public final class Ed25519 {
  static final SignatureProvider PROVIDER =
      CorrettoProvider.load().orElseGet(BouncyCastleProvider::new);

  private Ed25519() {}

  /** Returns the name of the library that signs and verifies single signatures. */
  public static String getProviderName() {
    return PROVIDER.getName();
  }

  /**
   * Returns whether {@code publicKey} is a canonical encoding of a curve point that does not have
   * small order. This computes a square root, which takes several microseconds.
   */
  public static boolean isValidPublicKey(byte[] publicKey) {
    return isWellFormedPublicKey(publicKey) && BouncyCastleProvider.isOnCurve(publicKey);
  }

  /**
   * Checks, in nanoseconds, that {@code publicKey} has 32 bytes, that its y coordinate is below
   * 2^255 - 19, and that y is not that of a small-order point. It does not check that a curve point
   * with this y exists, which holds for about half of all values. No signature verifies under a key
   * that is off the curve, so such a key behaves like one whose private key is lost.
   */
  public static boolean isWellFormedPublicKey(byte[] publicKey) {
    return Encodings.isWellFormedPublicKey(publicKey);
  }

  /** Verifies one signature. A key or signature of the wrong length gives {@code false}. */
  public static boolean verify(byte[] publicKey, byte[] message, byte[] signature) {
    return PROVIDER.verify(publicKey, message, signature);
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
