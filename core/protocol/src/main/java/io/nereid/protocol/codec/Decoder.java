package io.nereid.protocol.codec;

import java.util.Arrays;
import java.util.Objects;

/** A bounds-checked big-endian reader. Every failure is a {@link MalformedException}. */
public final class Decoder {
  private final byte[] buffer;
  private final int limit;
  private int position;

  public Decoder(byte[] buffer) {
    this(buffer, 0, buffer.length);
  }

  public Decoder(byte[] buffer, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, buffer.length);
    this.buffer = buffer;
    this.position = offset;
    this.limit = offset + length;
  }

  public int readByte() {
    return buffer[skip(1)] & 0xff;
  }

  /** Returns the next byte without consuming it. */
  public int peekByte() {
    int value = readByte();
    position--;
    return value;
  }

  public int readShort() {
    return readByte() << 8 | readByte();
  }

  /** Returns the next two bytes without consuming them. */
  public int peekShort() {
    int value = readShort();
    position -= Short.BYTES;
    return value;
  }

  public int readInt() {
    return (int) Encoder.INT.get(buffer, skip(Integer.BYTES));
  }

  public long readLong() {
    return (long) Encoder.LONG.get(buffer, skip(Long.BYTES));
  }

  /** Returns the value at {@code offset}, which {@link #skip} has consumed. */
  public long getLong(int offset) {
    return (long) Encoder.LONG.get(buffer, offset);
  }

  public boolean readBoolean() {
    int value = readByte();
    if (value > 1) {
      throw new MalformedException("boolean is " + value + ", expected 0 or 1");
    }
    return value == 1;
  }

  public int readNonNegativeInt() {
    return (int) requireNonNegative(readInt());
  }

  public long readNonNegativeLong() {
    return requireNonNegative(readLong());
  }

  public byte[] readRaw(int length) {
    int start = skip(length);
    return Arrays.copyOfRange(buffer, start, start + length);
  }

  /** Reads a length or element count, which cannot exceed the number of unread bytes. */
  public int readLength() {
    int length = readInt();
    if (length < 0 || length > remaining()) {
      throw new MalformedException(
          "length "
              + Integer.toUnsignedString(length)
              + " exceeds the "
              + remaining()
              + " remaining bytes");
    }
    return length;
  }

  public int position() {
    return position;
  }

  public int remaining() {
    return limit - position;
  }

  /** Returns a copy of the bytes read since {@code startPosition}. */
  public byte[] copyFrom(int startPosition) {
    return Arrays.copyOfRange(buffer, startPosition, position);
  }

  public void requireEnd() {
    if (remaining() != 0) {
      throw new MalformedException(remaining() + " trailing bytes after the value");
    }
  }

  static long requireNonNegative(long value) {
    if (value < 0) {
      throw new MalformedException("integer " + value + " is negative");
    }
    return value;
  }

  /** Consumes {@code length} bytes, and returns the position of the first. */
  public int skip(int length) {
    int start = position;
    if (length < 0 || length > limit - start) {
      throw describeTruncation(length);
    }
    position = start + length;
    return start;
  }

  /** Separate, so that {@link #skip} stays small enough to inline everywhere. */
  private MalformedException describeTruncation(int length) {
    return new MalformedException(
        "input is truncated: "
            + length
            + " bytes needed at offset "
            + position
            + ", "
            + remaining()
            + " remain");
  }
}
