package io.nereid.crypto;

import static io.nereid.crypto.Encodings.ELEMENT_LENGTH;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;

/**
 * Public integers modulo the group order L = 2^252 + c, as little-endian arrays of 28-bit limbs,
 * and their signed-digit forms.
 */
final class Scalars {
  /** The number of radix-16 digits in a scalar. */
  static final int DIGIT_COUNT = 2 * ELEMENT_LENGTH;

  static final int LIMB_BITS = 28;

  private static final long LIMB_MASK = (1L << LIMB_BITS) - 1;

  /** The number of limbs below 2^252. */
  private static final int LOW_LIMB_COUNT = 9;

  /** The 125 bits of c. */
  private static final long[] ORDER_OFFSET = decode(Encodings.GROUP_ORDER, 0, 16);

  private Scalars() {}

  static MessageDigest createSha512() {
    try {
      return MessageDigest.getInstance("SHA-512");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK has no SHA-512", e);
    }
  }

  /** Returns SHA-512(R || A || M), not yet reduced. */
  static long[] computeChallenge(
      MessageDigest sha512, byte[] publicKey, byte[] message, byte[] signature) {
    sha512.update(signature, 0, ELEMENT_LENGTH);
    sha512.update(publicKey);
    byte[] digest = sha512.digest(message);
    return decode(digest, 0, digest.length);
  }

  /** Returns the S of {@code signature}. */
  static long[] decodeS(byte[] signature) {
    return decode(signature, ELEMENT_LENGTH, ELEMENT_LENGTH);
  }

  /** Decodes an unsigned little-endian integer of at least 8 bytes. */
  static long[] decode(byte[] bytes, int offset, int length) {
    long[] limbs = new long[(8 * length + LIMB_BITS - 1) / LIMB_BITS];
    for (int i = 0; i < limbs.length; i++) {
      limbs[i] = Encodings.readBits(bytes, offset, length, i * LIMB_BITS) & LIMB_MASK;
    }
    return limbs;
  }

  /** Returns the product, reduced as by {@link #reduce}. */
  static long[] multiply(long[] a, long[] b) {
    long[] product = new long[a.length + b.length];
    multiplyAndAdd(product, a, b);
    return reduce(product);
  }

  /**
   * Adds {@code a * b} to {@code sum}, which has at least {@code a.length + b.length} limbs. No
   * carry is propagated, so a limb of {@code sum} can take 127 products of limbs.
   */
  static void multiplyAndAdd(long[] sum, long[] a, long[] b) {
    for (int i = 0; i < a.length; i++) {
      for (int j = 0; j < b.length; j++) {
        sum[i + j] += a[i] * b[j];
      }
    }
  }

  /**
   * Returns a 10-limb integer in [0, 2^254) that is congruent to {@code value}, which is
   * overwritten and has at least 10 limbs. Any representative will do, because the cofactored
   * equation only depends on scalars modulo L.
   */
  static long[] reduce(long[] value) {
    int length = value.length;
    int highLimbCount;
    do {
      // Substitute 2^252 = -c, which shortens the value by four limbs. Each step writes below the
      // limb that it reads.
      propagateCarries(value, length);
      highLimbCount = length - LOW_LIMB_COUNT;
      for (int i = 0; i < highLimbCount; i++) {
        long factor = value[LOW_LIMB_COUNT + i];
        value[LOW_LIMB_COUNT + i] = 0;
        subtractOrderOffset(value, i, factor);
      }
      length = Math.max(LOW_LIMB_COUNT + 1, highLimbCount + ORDER_OFFSET.length);
    } while (highLimbCount > 4);
    long[] result = Arrays.copyOf(value, LOW_LIMB_COUNT + 1);
    // The last substitution changed the low limbs by less than 2^238, so adding L gives a
    // positive value.
    subtractOrderOffset(result, 0, -1);
    result[LOW_LIMB_COUNT]++;
    propagateCarries(result);
    return result;
  }

  /**
   * Writes 64 radix-16 digits in [-8, 7], least significant first, for a {@code value} below 2^254
   * whose carries are propagated. If its absolute value is below 7 * 2^124, only the first 32
   * digits can be nonzero.
   */
  static void recodeRadix16(long[] value, byte[] digits, int offset) {
    long[] limbs = Arrays.copyOf(value, LOW_LIMB_COUNT + 1);
    long carry = 0;
    int index = offset;
    for (int i = 0; i < LOW_LIMB_COUNT; i++) {
      // Adding 8 to every digit and subtracting it again makes the digits signed.
      long biased = limbs[i] + 0x8888888 + carry;
      for (int shift = 0; shift < LIMB_BITS; shift += 4) {
        digits[index++] = (byte) (((biased >> shift) & 0xf) - 8);
      }
      carry = biased >> LIMB_BITS;
    }
    digits[index] = (byte) (limbs[LOW_LIMB_COUNT] + carry);
  }

  /**
   * Writes 32 radix-256 digits in [-128, 127] at the even indexes from {@code offset}, for a {@code
   * value} in [0, 2^254) whose carries are propagated.
   */
  static void recodeRadix256(long[] value, byte[] digits, int offset) {
    long carry = 0;
    for (int start = 0; start < DIGIT_COUNT; start += 14) {
      // Two limbs are seven digits. Adding 128 to each and subtracting it again makes them signed.
      int limb = start / 7;
      long low = limb < value.length ? value[limb] : 0;
      long high = limb + 1 < value.length ? value[limb + 1] : 0;
      long biased = low + (high << LIMB_BITS) + 0x80808080808080L + carry;
      for (int i = 0; i < Math.min(14, DIGIT_COUNT - start); i += 2) {
        digits[offset + start + i] = (byte) ((biased >> (4 * i)) - 128);
      }
      carry = biased >> (2 * LIMB_BITS);
    }
  }

  private static void subtractOrderOffset(long[] limbs, int offset, long factor) {
    limbs[offset] -= factor * ORDER_OFFSET[0];
    limbs[offset + 1] -= factor * ORDER_OFFSET[1];
    limbs[offset + 2] -= factor * ORDER_OFFSET[2];
    limbs[offset + 3] -= factor * ORDER_OFFSET[3];
    limbs[offset + 4] -= factor * ORDER_OFFSET[4];
  }

  /** Leaves every limb in [0, 2^28), except the last, which holds the sign. */
  static void propagateCarries(long[] limbs) {
    propagateCarries(limbs, limbs.length);
  }

  private static void propagateCarries(long[] limbs, int length) {
    long carry = 0;
    for (int i = 0; i < length - 1; i++) {
      long value = limbs[i] + carry;
      limbs[i] = value & LIMB_MASK;
      carry = value >> LIMB_BITS;
    }
    limbs[length - 1] += carry;
  }
}
