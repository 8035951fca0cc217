package io.nereid.watchtower.archive;

import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.codec.Encoder;

/** ZigZag LEB128 integers: 1 byte from -64 to 63, and 10 bytes at most. */
public final class Varints {
  private static final long VALUE_BITS = 0x7f7f7f7f7f7f7f7fL;
  private static final int BITS_PER_BYTE = 7;

  private Varints() {}

  public static void writeVarint(Encoder out, long value) {
    long bits = value << 1 ^ value >> 63;
    int length = (Long.SIZE - 1 - Long.numberOfLeadingZeros(bits | 1)) / BITS_PER_BYTE + 1;
    if (length <= Long.BYTES) {
      // Without a loop, whose length the CPU would mispredict for each index record.
      long continuations = ~VALUE_BITS & ((1L << (Byte.SIZE * (length - 1))) - 1);
      out.writeLeadingBytes(
          Long.reverseBytes(Long.expand(bits, VALUE_BITS) | continuations), length);
      return;
    }
    for (; bits >>> 7 != 0; bits >>>= 7) {
      out.writeByte((int) bits | 0x80);
    }
    out.writeByte((int) bits);
  }

  public static long readVarint(Decoder in) {
    if (in.peekByte() < 0x80) {
      long small = in.readByte();
      return small >>> 1 ^ -(small & 1);
    }
    long word = in.remaining() < Long.BYTES ? -1 : Long.reverseBytes(in.getLong(in.position()));
    long ends = ~word & ~VALUE_BITS;
    if (ends != 0) {
      in.skip(Long.numberOfTrailingZeros(ends) / Byte.SIZE + 1);
      long bits = Long.compress(word & (ends ^ (ends - 1)), VALUE_BITS);
      return bits >>> 1 ^ -(bits & 1);
    }
    long bits = 0;
    for (int shift = 0, next = 0x80; next >= 0x80; shift += 7) {
      next = in.readByte();
      bits |= (next & 0x7fL) << shift;
    }
    return bits >>> 1 ^ -(bits & 1);
  }
}
