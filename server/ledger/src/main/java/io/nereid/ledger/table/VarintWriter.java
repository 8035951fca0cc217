package io.nereid.ledger.table;

import io.nereid.protocol.core.Int128;
import java.util.Arrays;

/**
 * Builds a blob of LEB128 numbers. Every value round-trips; a negative one takes the most bytes.
 */
public final class VarintWriter {
  private byte[] bytes = new byte[32];
  private int length;

  public VarintWriter writeLong(long value) {
    return writeWords(0, value);
  }

  public VarintWriter writeInt128(Int128 value) {
    return writeWords(value.high(), value.low());
  }

  /** Writes the zigzag encoding of {@code value - base}. */
  public VarintWriter writeDelta(long value, long base) {
    long delta = value - base;
    return writeLong((delta << 1) ^ (delta >> 63));
  }

  /** Writes the bits in which {@code value} differs from {@code base}. */
  public VarintWriter writeXor(Int128 value, Int128 base) {
    return writeWords(value.high() ^ base.high(), value.low() ^ base.low());
  }

  /** Returns the length as a varint, then the content. */
  byte[] toPrefixedBytes() {
    VarintWriter prefix = new VarintWriter().writeLong(length);
    byte[] prefixed = Arrays.copyOf(prefix.bytes, prefix.length + length);
    System.arraycopy(bytes, 0, prefixed, prefix.length, length);
    return prefixed;
  }

  private VarintWriter writeWords(long high, long low) {
    while (high != 0 || (low & ~0x7fL) != 0) {
      writeByte(low | 0x80);
      low = (low >>> 7) | (high << 57);
      high >>>= 7;
    }
    writeByte(low);
    return this;
  }

  private void writeByte(long value) {
    if (length == bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * length);
    }
    bytes[length++] = (byte) value;
  }
}
