package io.nereid.ledger.table;

import io.nereid.protocol.core.Int128;

/** Reads the numbers of a {@link VarintWriter}. */
public final class VarintReader {
  private final byte[] bytes;
  private final int end;
  private int position;

  VarintReader(byte[] bytes, int start, int end) {
    this.bytes = bytes;
    this.position = start;
    this.end = end;
  }

  public boolean hasRemaining() {
    return position < end;
  }

  public int readInt() {
    return Math.toIntExact(readLong());
  }

  public long readLong() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = bytes[position++];
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  public Int128 readInt128() {
    long high = 0;
    long low = 0;
    int start = position;
    while (bytes[position] < 0) {
      position++;
    }
    for (int index = position++; index >= start; index--) {
      high = (high << 7) | (low >>> 57);
      low = (low << 7) | (bytes[index] & 0x7f);
    }
    return new Int128(high, low);
  }

  public long readDelta(long base) {
    long zigzag = readLong();
    return base + ((zigzag >>> 1) ^ -(zigzag & 1));
  }

  public Int128 readXor(Int128 base) {
    Int128 bits = readInt128();
    return new Int128(bits.high() ^ base.high(), bits.low() ^ base.low());
  }

  VarintReader readSlice(int length) {
    position += length;
    return new VarintReader(bytes, position - length, position);
  }

  void skipBytes(int length) {
    position += length;
  }

  int getPosition() {
    return position;
  }
}
