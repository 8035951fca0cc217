package io.nereid.protocol.core;

import java.util.stream.IntStream;

/**
 * Lowercase RFC 4648 Base32 of whole 5-byte groups. Commons Codec allocates 8 KiB a call, and
 * verifying BouncyCastle's signed jar would stall a node's first request.
 */
final class Base32 {
  private static final String ALPHABET = "abcdefghijklmnopqrstuvwxyz234567";
  private static final int DIGIT_BITS = 5;

  private static final int[] DIGIT_VALUES =
      IntStream.range(0, 128).map(ALPHABET::indexOf).toArray();

  private Base32() {}

  static String encode(byte[] bytes) {
    StringBuilder text = new StringBuilder(bytes.length * Byte.SIZE / DIGIT_BITS);
    int bits = 0;
    int bitCount = 0;
    for (byte value : bytes) {
      bits = bits << Byte.SIZE | Byte.toUnsignedInt(value);
      for (bitCount += Byte.SIZE; bitCount >= DIGIT_BITS; bitCount -= DIGIT_BITS) {
        text.append(ALPHABET.charAt((bits >>> (bitCount - DIGIT_BITS)) & (ALPHABET.length() - 1)));
      }
    }
    return text.toString();
  }

  static boolean isValid(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (getDigitValue(text.charAt(i)) < 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns -1 for a character outside the alphabet. */
  private static int getDigitValue(char digit) {
    return digit < DIGIT_VALUES.length ? DIGIT_VALUES[digit] : -1;
  }

  /** {@code text} must be {@link #isValid valid}. */
  static byte[] decode(String text) {
    byte[] bytes = new byte[text.length() * DIGIT_BITS / Byte.SIZE];
    int bits = 0;
    int bitCount = 0;
    int byteCount = 0;
    for (int i = 0; i < text.length(); i++) {
      bits = bits << DIGIT_BITS | getDigitValue(text.charAt(i));
      bitCount += DIGIT_BITS;
      if (bitCount >= Byte.SIZE) {
        bitCount -= Byte.SIZE;
        bytes[byteCount++] = (byte) (bits >>> bitCount);
      }
    }
    return bytes;
  }
}
