package io.nereid.crypto;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.math.BigInteger;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;

/** Little-endian encodings, and the parts of the validity rule that need no curve arithmetic. */
final class Encodings {
  /** The length of an encoded point or scalar, in bytes. */
  static final int ELEMENT_LENGTH = 32;

  private static final int LAST_INDEX = ELEMENT_LENGTH - 1;

  private static final VarHandle LITTLE_ENDIAN_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final byte[] FIELD_PRIME =
      parseHex("edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f");
  static final byte[] GROUP_ORDER =
      parseHex("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010");

  /** The y coordinates of the eight points of order 1, 2, 4 and 8. */
  private static final byte[][] SMALL_ORDER_Y = {
    parseHex("0100000000000000000000000000000000000000000000000000000000000000"),
    parseHex("ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"),
    parseHex("0000000000000000000000000000000000000000000000000000000000000000"),
    parseHex("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"),
    parseHex("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"),
  };

  private Encodings() {}

  /** Returns whether both inputs pass every check of this class. */
  static boolean isWellFormed(byte[] publicKey, byte[] signature) {
    return isWellFormedPublicKey(publicKey) && isWellFormedSignature(signature);
  }

  /** Returns whether {@code publicKey} has 32 bytes, y below p, and no small-order point's y. */
  static boolean isWellFormedPublicKey(byte[] publicKey) {
    if (publicKey.length != ELEMENT_LENGTH || !isLess(publicKey, 0, 0x7f, FIELD_PRIME)) {
      return false;
    }
    for (byte[] y : SMALL_ORDER_Y) {
      if (hasY(publicKey, y)) {
        return false;
      }
    }
    return true;
  }

  /** Encodes {@code value}, which is in [0, 2^256), as 32 bytes. */
  static byte[] encode(BigInteger value) {
    byte[] bigEndian = value.toByteArray();
    byte[] encoding = new byte[ELEMENT_LENGTH];
    for (int i = 0; i < Math.min(bigEndian.length, ELEMENT_LENGTH); i++) {
      encoding[i] = bigEndian[bigEndian.length - 1 - i];
    }
    return encoding;
  }

  /** Returns at least 57 bits, from {@code bitIndex} on, of an integer of {@code length} bytes. */
  static long readBits(byte[] bytes, int offset, int length, int bitIndex) {
    int byteIndex = Math.min(bitIndex >> 3, length - Long.BYTES);
    return (long) LITTLE_ENDIAN_LONG.get(bytes, offset + byteIndex) >>> (bitIndex - 8 * byteIndex);
  }

  /** Returns whether {@code signature} has 64 bytes and encodes R and S canonically. */
  private static boolean isWellFormedSignature(byte[] signature) {
    return signature.length == 2 * ELEMENT_LENGTH
        && isLess(signature, 0, 0x7f, FIELD_PRIME)
        && !hasNegativeZeroX(signature)
        && isLess(signature, ELEMENT_LENGTH, 0xff, GROUP_ORDER);
  }

  /** Only y = 1 and y = -1 have x = 0, whose canonical sign bit is 0. */
  private static boolean hasNegativeZeroX(byte[] point) {
    return point[LAST_INDEX] < 0
        && (hasY(point, SMALL_ORDER_Y[0]) || hasY(point, SMALL_ORDER_Y[1]));
  }

  private static boolean hasY(byte[] point, byte[] y) {
    return (point[LAST_INDEX] & 0x7f) == y[LAST_INDEX]
        && Arrays.equals(point, 0, LAST_INDEX, y, 0, LAST_INDEX);
  }

  /** Compares little-endian integers, after {@code lastByteMask} is applied to the first one. */
  private static boolean isLess(byte[] bytes, int offset, int lastByteMask, byte[] limit) {
    for (int i = LAST_INDEX; i >= 0; i--) {
      int difference =
          (bytes[offset + i] & (i == LAST_INDEX ? lastByteMask : 0xff)) - (limit[i] & 0xff);
      if (difference != 0) {
        return difference < 0;
      }
    }
    return false;
  }

  private static byte[] parseHex(String hex) {
    return HexFormat.of().parseHex(hex);
  }
}
