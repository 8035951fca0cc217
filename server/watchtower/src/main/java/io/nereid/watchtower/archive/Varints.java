package io.nereid.watchtower.archive;

import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.codec.Encoder;

/** ZigZag LEB128 integers: 1 byte from -64 to 63, and 10 bytes at most. */
public final class Varints {
  private Varints() {}

  public static void writeVarint(Encoder out, long value) {
    long bits = value << 1 ^ value >> 63;
    for (; bits >>> 7 != 0; bits >>>= 7) {
      out.writeByte((int) bits | 0x80);
    }
    out.writeByte((int) bits);
  }

  public static long readVarint(Decoder in) {
    long bits = 0;
    for (int shift = 0, next = 0x80; next >= 0x80; shift += 7) {
      next = in.readByte();
      bits |= (next & 0x7fL) << shift;
    }
    return bits >>> 1 ^ -(bits & 1);
  }
}
