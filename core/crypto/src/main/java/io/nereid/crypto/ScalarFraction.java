package io.nereid.crypto;

import org.jspecify.annotations.Nullable;

/**
 * A scalar as a quotient modulo L. Both terms are signed {@link Scalars} that fit in 32 radix-16
 * digits, and the denominator is not zero.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record ScalarFraction(long[] numerator, long[] denominator) {
  private static final long[] ORDER =
      Scalars.decode(Encodings.GROUP_ORDER, 0, Encodings.ELEMENT_LENGTH);

  /** 32 digits in [-8, 7] can represent every integer whose absolute value is below this. */
  private static final double TERM_LIMIT = 7 * 0x1p124;

  /** Keeps the product of a quotient and a limb within a long. */
  private static final double QUOTIENT_LIMIT = 0x1p34;

  /**
   * Runs the extended Euclidean algorithm on L and a reduced {@code scalar}, halfway. Quotients are
   * estimated in floating point; any integer quotient preserves remainder = cofactor * scalar
   * modulo L. Returns null if a quotient is too large, which few random scalars cause.
   */
  static @Nullable ScalarFraction find(long[] scalar) {
    ScalarFraction previous = new ScalarFraction(ORDER.clone(), new long[ORDER.length]);
    ScalarFraction current = new ScalarFraction(scalar.clone(), new long[ORDER.length]);
    current.denominator[0] = 1;
    double previousRemainder = toDouble(previous.numerator);
    double remainder = toDouble(current.numerator);
    // Rounding to the nearest quotient about halves the remainder, or better, in every step.
    while (Math.abs(remainder) >= 0x1p126) {
      double quotient = Math.rint(previousRemainder / remainder);
      if (Math.abs(quotient) >= QUOTIENT_LIMIT) {
        return null;
      }
      subtractMultiple(previous.numerator, (long) quotient, current.numerator);
      subtractMultiple(previous.denominator, (long) quotient, current.denominator);
      ScalarFraction next = previous;
      previous = current;
      current = next;
      previousRemainder = remainder;
      remainder = toDouble(current.numerator);
    }
    double denominatorSize = Math.abs(toDouble(current.denominator));
    return denominatorSize > 0 && denominatorSize < TERM_LIMIT ? current : null;
  }

  private static void subtractMultiple(long[] target, long factor, long[] source) {
    for (int i = 0; i < target.length; i++) {
      target[i] -= factor * source[i];
    }
    Scalars.propagateCarries(target);
  }

  private static double toDouble(long[] limbs) {
    double value = 0;
    for (int i = limbs.length - 1; i >= 0; i--) {
      value = value * (1 << Scalars.LIMB_BITS) + (double) limbs[i];
    }
    return value;
  }
}
