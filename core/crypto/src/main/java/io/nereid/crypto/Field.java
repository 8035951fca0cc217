package io.nereid.crypto;

import static io.nereid.crypto.FieldKernels.LANES;
import static io.nereid.crypto.FieldKernels.LENGTH;
import static io.nereid.crypto.FieldKernels.LIMBS;
import static io.nereid.crypto.FieldKernels.getExponent;

import java.math.BigInteger;
import java.util.stream.IntStream;

/** Constants and single-lane operations on the elements of {@link FieldKernels}. */
final class Field {
  private static final double[] SCALES = createScales(1);
  private static final double[] INVERSE_SCALES = createScales(-1);

  static final BigInteger PRIME = BigInteger.ONE.shiftLeft(255).subtract(BigInteger.valueOf(19));

  private static final BigInteger D_VALUE =
      BigInteger.valueOf(-121665).multiply(BigInteger.valueOf(121666).modInverse(PRIME));

  static final double[] ZERO = create();
  static final double[] ONE = createConstant(BigInteger.ONE);

  /** The curve's parameter d. */
  static final double[] D = createConstant(D_VALUE);

  static final double[] TWICE_D = createConstant(D_VALUE.shiftLeft(1));
  static final double[] SQRT_MINUS_ONE =
      createConstant(BigInteger.TWO.modPow(PRIME.shiftRight(2), PRIME));

  private Field() {}

  /** Returns an element that is zero in every lane. */
  static double[] create() {
    return new double[LENGTH];
  }

  /** Returns an element of magnitude 1 that is {@code value} in every lane. */
  static double[] createConstant(BigInteger value) {
    double[] element = create();
    byte[] encoding = Encodings.encode(value.mod(PRIME));
    for (int lane = 0; lane < LANES; lane++) {
      decodeLane(element, lane, encoding);
    }
    return element;
  }

  /** Sets one lane to the first 255 bits of little-endian {@code encoding}, with magnitude 1. */
  static void decodeLane(double[] element, int lane, byte[] encoding) {
    long carry = 0;
    for (int limb = 0; limb < LIMBS; limb++) {
      int width = getWidth(limb);
      long bits = Encodings.readBits(encoding, 0, Encodings.ELEMENT_LENGTH, getExponent(limb));
      long value = (bits & getMask(limb)) + carry;
      carry = (value + (1L << (width - 1))) >> width;
      element[limb * LANES + lane] = (double) (value - (carry << width)) * SCALES[limb];
    }
    element[lane] += (double) (19 * carry);
  }

  static void copy(double[] target, double[] source) {
    System.arraycopy(source, 0, target, 0, LENGTH);
  }

  static void copyLane(double[] target, int targetLane, double[] source, int sourceLane) {
    for (int limb = 0; limb < LIMBS; limb++) {
      target[limb * LANES + targetLane] = source[limb * LANES + sourceLane];
    }
  }

  static void negateLane(double[] element, int lane) {
    for (int limb = 0; limb < LIMBS; limb++) {
      element[limb * LANES + lane] = -element[limb * LANES + lane];
    }
  }

  static boolean isZero(double[] element, int lane) {
    long bits = 0;
    for (long limb : reduceLane(element, lane)) {
      bits |= limb;
    }
    return bits == 0;
  }

  static boolean isOdd(double[] element, int lane) {
    return (reduceLane(element, lane)[0] & 1) == 1;
  }

  /** Returns the unscaled, unsigned limbs of the lane's representative in [0, p). */
  static long[] reduceLane(double[] element, int lane) {
    long[] limbs = new long[LIMBS];
    for (int limb = 0; limb < LIMBS; limb++) {
      limbs[limb] = (long) (element[limb * LANES + lane] * INVERSE_SCALES[limb]);
    }
    // Reduce value + 19 into [0, 2^255), then subtract 19.
    long overflow = 1;
    while (overflow != 0) {
      overflow = addAndCarry(limbs, 19 * overflow);
    }
    if (addAndCarry(limbs, -19) != 0) {
      // The subtraction borrowed 2^255, which is 19 more than p.
      addAndCarry(limbs, -19);
    }
    return limbs;
  }

  /** Adds {@code addend}, normalizes the limbs, and returns the multiple of 2^255 left over. */
  private static long addAndCarry(long[] limbs, long addend) {
    long carry = addend;
    for (int limb = 0; limb < LIMBS; limb++) {
      long value = limbs[limb] + carry;
      limbs[limb] = value & getMask(limb);
      carry = value >> getWidth(limb);
    }
    return carry;
  }

  private static int getWidth(int limb) {
    return 43 - (limb & 1);
  }

  private static long getMask(int limb) {
    return (1L << getWidth(limb)) - 1;
  }

  private static double[] createScales(int sign) {
    return IntStream.range(0, LIMBS)
        .mapToDouble(limb -> Math.scalb(1.0, sign * getExponent(limb)))
        .toArray();
  }
}
