package io.nereid.crypto;

import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.Arrays;

/**
 * Draws the secret 126-bit coefficients of a batch equation. With them, a sum that includes an
 * invalid signature is zero with probability at most 2^-126.
 */
final class Coefficients {
  /** The length of a coefficient, in bytes. */
  static final int LENGTH = 16;

  /** Holds a sum of products z S: 5 limbs times 10. */
  static final int PRODUCT_LIMB_COUNT = 15;

  private final SecureRandom random;

  Coefficients() {
    try {
      // The default generator takes a process-wide lock; instances of this one are independent.
      random = SecureRandom.getInstance("DRBG");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK has no DRBG", e);
    }
  }

  /** Returns {@code count} coefficients as the limbs of {@link Scalars}. */
  long[][] draw(int count) {
    byte[] bytes = new byte[count * LENGTH];
    if (count > 0) {
      random.nextBytes(bytes);
    }
    long[][] coefficients = new long[count][];
    Arrays.setAll(
        coefficients,
        index -> {
          bytes[(index + 1) * LENGTH - 1] &= 0x3f;
          return Scalars.decode(bytes, index * LENGTH, LENGTH);
        });
    return coefficients;
  }
}
