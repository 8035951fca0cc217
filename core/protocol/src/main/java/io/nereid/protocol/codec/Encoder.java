package io.nereid.protocol.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.Consumer;

/** A growable big-endian output buffer. Not thread-safe. */
public final class Encoder {
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** Holds the JSON of the largest page. */
  private static final int MAX_SCRATCH_BYTES = 4 << 20;

  private static final ThreadLocal<Encoder> SCRATCH = ThreadLocal.withInitial(Encoder::new);

  private boolean borrowed;
  private byte[] buffer;
  private int size;

  public Encoder() {
    this(256);
  }

  public Encoder(int initialCapacity) {
    buffer = new byte[initialCapacity];
  }

  /**
   * Returns what {@code writer} appends. A buffer per thread saves growing a new one by doubling,
   * which would write a large message three times.
   */
  public static byte[] collectBytes(Consumer<Encoder> writer) {
    Encoder scratch = SCRATCH.get();
    if (scratch.borrowed) {
      scratch = new Encoder();
    }
    scratch.borrowed = true;
    try {
      writer.accept(scratch.reset());
      return scratch.toByteArray();
    } finally {
      scratch.borrowed = false;
      if (scratch.buffer.length > MAX_SCRATCH_BYTES) {
        SCRATCH.remove();
      }
    }
  }

  public Encoder writeByte(int value) {
    reserve(1);
    buffer[size++] = (byte) value;
    return this;
  }

  public Encoder writeShort(int value) {
    return writeByte(value >>> 8).writeByte(value);
  }

  public Encoder writeInt(int value) {
    reserve(Integer.BYTES);
    INT.set(buffer, size, value);
    size += Integer.BYTES;
    return this;
  }

  public Encoder writeLong(long value) {
    reserve(Long.BYTES);
    LONG.set(buffer, size, value);
    size += Long.BYTES;
    return this;
  }

  /** Writes the first {@code byteCount} bytes, at most 8, of the big-endian {@code word}. */
  public Encoder writeLeadingBytes(long word, int byteCount) {
    writeLong(word).size -= Long.BYTES - byteCount;
    return this;
  }

  public Encoder writeLongs(long first, long second, long third, long fourth) {
    reserve(4 * Long.BYTES);
    byte[] target = buffer;
    int offset = size;
    LONG.set(target, offset, first);
    LONG.set(target, offset + Long.BYTES, second);
    LONG.set(target, offset + 2 * Long.BYTES, third);
    LONG.set(target, offset + 3 * Long.BYTES, fourth);
    size = offset + 4 * Long.BYTES;
    return this;
  }

  public void writeBoolean(boolean value) {
    writeByte(value ? 1 : 0);
  }

  public void writeNonNegativeInt(int value) {
    writeInt((int) Decoder.requireNonNegative(value));
  }

  public void writeNonNegativeLong(long value) {
    writeLong(Decoder.requireNonNegative(value));
  }

  /** Appends {@code bytes} without a length prefix. */
  public Encoder writeRaw(byte[] bytes) {
    return writeRaw(bytes, 0, bytes.length);
  }

  public Encoder writeRaw(byte[] bytes, int offset, int length) {
    reserve(length);
    System.arraycopy(bytes, offset, buffer, size, length);
    size += length;
    return this;
  }

  /** Appends {@code value} after its 4-byte length. */
  public <T> Encoder writeFramed(Codec<T> codec, T value) {
    return writeFramed(out -> codec.write(out, value));
  }

  /** Appends the output of {@code writer} after its 4-byte length. */
  public Encoder writeFramed(Consumer<Encoder> writer) {
    int start = writeInt(0).size;
    writer.accept(this);
    setInt(start - Integer.BYTES, size - start);
    return this;
  }

  /** Replaces the integer that was written at {@code offset}. */
  public void setInt(int offset, int value) {
    INT.set(buffer, offset, value);
  }

  public int size() {
    return size;
  }

  /** Returns the backing array, valid up to {@link #size} and until the next write. */
  public byte[] getBuffer() {
    return buffer;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
  }

  public Encoder reset() {
    size = 0;
    return this;
  }

  private void reserve(int length) {
    if (length > buffer.length - size) {
      buffer = Arrays.copyOf(buffer, Math.max(buffer.length * 2, size + length));
    }
  }
}
