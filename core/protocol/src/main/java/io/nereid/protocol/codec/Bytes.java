package io.nereid.protocol.codec;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** A byte string with value equality. It shares its array, which nobody may modify. */
public final class Bytes {
  public static final Bytes EMPTY = new Bytes(new byte[0]);
  public static final Codec<Bytes> CUSTOM_CODEC =
      Codec.from(
          (out, value) -> out.writeInt(value.array.length).writeRaw(value.array),
          in -> new Bytes(in.readRaw(in.readLength())));

  private final byte[] array;

  public Bytes(byte[] array) {
    this.array = array;
  }

  @JsonCreator
  public static Bytes parse(String hex) {
    try {
      return new Bytes(HexFormat.of().parseHex(hex));
    } catch (IllegalArgumentException e) {
      throw new MalformedException("expected hexadecimal digits: " + e.getMessage());
    }
  }

  /** Returns {@code bytes} if it has the {@code expectedLength} of the type {@code typeName}. */
  public static byte[] requireLength(byte[] bytes, int expectedLength, String typeName) {
    if (bytes.length != expectedLength) {
      throw new MalformedException(
          typeName + " has " + bytes.length + " bytes, expected " + expectedLength);
    }
    return bytes;
  }

  public byte[] array() {
    return array;
  }

  public int size() {
    return array.length;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Bytes that && Arrays.equals(array, that.array);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(array);
  }

  @JsonValue
  @Override
  public String toString() {
    return HexFormat.of().formatHex(array);
  }
}
