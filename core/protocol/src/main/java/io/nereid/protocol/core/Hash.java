package io.nereid.protocol.core;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.codec.Writable;
import java.util.HexFormat;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A SHA-256 digest or a 32-byte salt, held as four big-endian words. */
public record Hash(long word0, long word1, long word2, long word3)
    implements Comparable<Hash>, Writable {
  public static final int BYTES = 32;
  public static final Hash ZERO = new Hash(0, 0, 0, 0);
  public static final Codec<Hash> CUSTOM_CODEC =
      Codec.from((out, hash) -> hash.writeTo(out), Hash::read);

  public static Hash read(Decoder in) {
    int offset = in.skip(BYTES);
    return new Hash(
        in.getLong(offset),
        in.getLong(offset + 8),
        in.getLong(offset + 16),
        in.getLong(offset + 24));
  }

  public static Hash fromBytes(byte[] bytes) {
    return CUSTOM_CODEC.decode(Bytes.requireLength(bytes, BYTES, "hash"));
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Hash parse(String hex) {
    return fromBytes(Bytes.parse(hex).array());
  }

  public static Hash generate(RandomGenerator random) {
    return new Hash(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
  }

  @Override
  public Encoder writeTo(Encoder out) {
    return out.writeLongs(word0, word1, word2, word3);
  }

  public byte[] toBytes() {
    return writeTo(new Encoder(BYTES)).getBuffer();
  }

  /** Written out: the JIT compiler does not inline the generated method into nested records. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Hash that
        && word0 == that.word0
        && word1 == that.word1
        && word2 == that.word2
        && word3 == that.word3;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(((word0 * 31 + word1) * 31 + word2) * 31 + word3);
  }

  /**
   * Returns a hash code that nobody can predict without {@code seed}, for keys that clients choose.
   */
  public long mixWith(long seed) {
    return mixWord(mixWord(mixWord(mixWord(seed ^ word0) ^ word1) ^ word2) ^ word3);
  }

  private static long mixWord(long value) {
    long multiplier = 0x9e3779b97f4a7c15L;
    return value * multiplier ^ Math.multiplyHigh(value, multiplier);
  }

  /** Lets hash maps stay logarithmic when a client picks colliding keys. */
  @Override
  public int compareTo(Hash other) {
    int order = Long.compareUnsigned(word0, other.word0);
    order = order != 0 ? order : Long.compareUnsigned(word1, other.word1);
    order = order != 0 ? order : Long.compareUnsigned(word2, other.word2);
    return order != 0 ? order : Long.compareUnsigned(word3, other.word3);
  }

  @JsonValue
  @Override
  public String toString() {
    return HexFormat.of().formatHex(toBytes());
  }
}
