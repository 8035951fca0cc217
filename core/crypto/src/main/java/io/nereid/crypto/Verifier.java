package io.nereid.crypto;

/** An implementation of the validity rule of {@link Ed25519}. Thread-safe. */
interface Verifier {
  /** Decodes A and R and checks the cofactored equation. {@link Encodings} accepted both inputs. */
  boolean checkEquation(byte[] publicKey, byte[] message, byte[] signature);

  /** Applies the whole validity rule. */
  default boolean verify(byte[] publicKey, byte[] message, byte[] signature) {
    return Encodings.isWellFormed(publicKey, signature)
        && checkEquation(publicKey, message, signature);
  }

  /** Applies the whole validity rule at each index of three equally long arrays. */
  default boolean[] verifyBatch(byte[][] publicKeys, byte[][] messages, byte[][] signatures) {
    boolean[] results = new boolean[messages.length];
    for (int i = 0; i < results.length; i++) {
      results[i] = verify(publicKeys[i], messages[i], signatures[i]);
    }
    return results;
  }

  /** Like {@link #verifyBatch}, for keys from a small set. */
  default boolean[] verifyRecurringKeys(
      byte[][] publicKeys, byte[][] messages, byte[][] signatures) {
    return verifyBatch(publicKeys, messages, signatures);
  }
}
