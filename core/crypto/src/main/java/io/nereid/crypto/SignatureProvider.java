package io.nereid.crypto;

import java.util.function.UnaryOperator;

/** An Ed25519 library, adapted to the validity rule of {@link Ed25519}. Thread-safe. */
interface SignatureProvider extends Verifier {
  /** A public key and the thread-safe function from a message to its signature. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared, and copied before it is exposed.
  record SigningKey(byte[] publicKey, UnaryOperator<byte[]> signFunction) {}

  String getName();

  /** Derives a key pair from a 32-byte {@code seed}, which is not retained. */
  SigningKey deriveKey(byte[] seed);
}
