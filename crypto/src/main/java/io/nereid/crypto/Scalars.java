package io.nereid.crypto;

import static io.nereid.crypto.Encodings.ELEMENT_LENGTH;

import java.math.BigInteger;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Integers modulo the group order L, and their signed-digit forms. */
final class Scalars {
  static final BigInteger ORDER =
      BigInteger.ONE.shiftLeft(252).add(new BigInteger("14def9dea2f79cd65812631a5cf5d3ed", 16));

  /** The number of radix-16 digits in a scalar. */
  static final int DIGIT_COUNT = 2 * ELEMENT_LENGTH;

  private Scalars() {}

  static MessageDigest createSha512() {
    try {
      return MessageDigest.getInstance("SHA-512");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK has no SHA-512", e);
    }
  }

  /** Returns SHA-512(R || A || M), not yet reduced. */
  static BigInteger computeChallenge(
      MessageDigest sha512, byte[] publicKey, byte[] message, byte[] signature) {
    sha512.update(signature, 0, ELEMENT_LENGTH);
    sha512.update(publicKey);
    byte[] digest = sha512.digest(message);
    return decode(digest, 0, digest.length);
  }

  /** Returns the S of {@code signature}. */
  static BigInteger decodeS(byte[] signature) {
    return decode(signature, ELEMENT_LENGTH, ELEMENT_LENGTH);
  }

  /** Decodes an unsigned little-endian integer. */
  static BigInteger decode(byte[] bytes, int offset, int length) {
    byte[] bigEndian = new byte[length];
    for (int i = 0; i < length; i++) {
      bigEndian[i] = bytes[offset + length - 1 - i];
    }
    return new BigInteger(1, bigEndian);
  }

  /** Encodes {@code value}, which is in [0, 2^256), as 32 little-endian bytes. */
  static byte[] encode(BigInteger value) {
    byte[] bigEndian = value.toByteArray();
    byte[] encoding = new byte[ELEMENT_LENGTH];
    for (int i = 0; i < Math.min(bigEndian.length, ELEMENT_LENGTH); i++) {
      encoding[i] = bigEndian[bigEndian.length - 1 - i];
    }
    return encoding;
  }

  /**
   * Writes 64 radix-16 digits in [-8, 7], least significant first, for a {@code value} below 2^254.
   * A value below 2^126 has at most 32 nonzero digits.
   */
  static void recodeRadix16(BigInteger value, byte[] digits, int offset) {
    byte[] encoding = encode(value);
    int carry = 0;
    for (int i = 0; i < DIGIT_COUNT; i++) {
      int digit = ((encoding[i >> 1] >> (4 * (i & 1))) & 0xf) + carry;
      carry = (digit + 8) >> 4;
      digits[offset + i] = (byte) (digit - (carry << 4));
    }
  }

  /** Like {@link #recodeRadix16}, with digits in [-128, 127] at the even indexes only. */
  static void recodeRadix256(BigInteger value, byte[] digits, int offset) {
    byte[] encoding = encode(value);
    int carry = 0;
    for (int i = 0; i < ELEMENT_LENGTH; i++) {
      int digit = (encoding[i] & 0xff) + carry;
      carry = (digit + 128) >> 8;
      digits[offset + 2 * i] = (byte) digit;
    }
  }
}
