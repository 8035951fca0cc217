package io.nereid.testkit.bench;

import io.nereid.crypto.Ed25519;
import io.nereid.crypto.Ed25519Signer;
import io.nereid.protocol.core.Hash;
import java.util.SplittableRandom;

/** Times one single Ed25519 verification by the fastest library, the unit of server CPU cost. */
final class SignatureTimer {
  private static final int KEY_COUNT = 200;
  private static final int ROUND_COUNT = 15;

  /** About the size of a transfer. */
  private static final int MESSAGE_BYTES = 200;

  private SignatureTimer() {}

  /** Returns the microseconds of the fastest round, so that a busy machine does not inflate it. */
  static double measureVerifyMicros() {
    SplittableRandom random = new SplittableRandom();
    byte[] message = new byte[MESSAGE_BYTES];
    random.nextBytes(message);
    byte[][] keys = new byte[KEY_COUNT][];
    byte[][] signatures = new byte[KEY_COUNT][];
    for (int i = 0; i < KEY_COUNT; i++) {
      Ed25519Signer signer = new Ed25519Signer(Hash.generate(random).toBytes());
      keys[i] = signer.getPublicKey();
      signatures[i] = signer.sign(message);
    }
    long fastestNanos = Long.MAX_VALUE;
    for (int round = 0; round < ROUND_COUNT; round++) {
      long startTime = System.nanoTime();
      for (int i = 0; i < KEY_COUNT; i++) {
        if (!Ed25519.verifyWithProvider(keys[i], message, signatures[i])) {
          throw new IllegalStateException(Ed25519.getProviderName() + " rejects a valid signature");
        }
      }
      fastestNanos = Math.min(fastestNanos, System.nanoTime() - startTime);
    }
    return BenchReport.round(fastestNanos / 1e3 / KEY_COUNT);
  }
}
