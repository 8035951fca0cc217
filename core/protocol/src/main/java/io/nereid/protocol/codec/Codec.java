package io.nereid.protocol.codec;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * The canonical binary encoding of a type: each value has one encoding, and decoding rejects every
 * other byte string.
 *
 * <p>{@link #of} derives it from the type's declaration:
 *
 * <ul>
 *   <li>{@code int}, {@code long}: 4 or 8 bytes, big-endian, never negative
 *   <li>{@code boolean}, enum: one byte; an enum's byte is its ordinal, so constants are
 *       append-only
 *   <li>{@code String} (UTF-8), {@link Bytes}, {@code List}: a 4-byte count, then the elements
 *   <li>a {@code @Nullable} component: a presence byte, then the value
 *   <li>a record: its components in order
 *   <li>a sealed interface: the member's {@link Variant} byte, then the member
 *   <li>a type with a {@code public static final Codec<T> CUSTOM_CODEC} field: that codec
 * </ul>
 *
 * <p>Types cannot be recursive, which bounds the nesting depth of any input.
 */
public interface Codec<T> {
  void write(Encoder out, T value);

  T read(Decoder in);

  static <T> Codec<T> of(Class<T> type) {
    return DerivedCodecs.getCodec(type);
  }

  static <T> Codec<T> from(BiConsumer<Encoder, T> writer, Function<Decoder, T> reader) {
    return new FunctionCodec<>(writer, reader);
  }

  default byte[] encode(T value) {
    return Encoder.collectBytes(out -> write(out, value));
  }

  default T decode(byte[] bytes) {
    Decoder in = new Decoder(bytes);
    T value = read(in);
    in.requireEnd();
    return value;
  }

  default Codec<List<T>> toListCodec() {
    return from(
        (out, values) -> {
          out.writeInt(values.size());
          for (T value : values) {
            write(out, value);
          }
        },
        in -> {
          int count = in.readLength();
          List<T> values = new ArrayList<>(Math.min(count, 1024));
          for (int i = 0; i < count; i++) {
            values.add(read(in));
          }
          return Collections.unmodifiableList(values);
        });
  }

  /** Returns a codec that prefixes the format {@code version} and rejects any other. */
  default Codec<T> withVersion(int version) {
    return withVersion(version, Map.of());
  }

  /**
   * Returns a codec that writes the format {@code version}, and also reads the versions in {@code
   * olderReaders}. Each of those decodes a frozen type and converts it. A later version throws
   * {@link NewerVersionException}.
   */
  default Codec<T> withVersion(int version, Map<Integer, Function<Decoder, T>> olderReaders) {
    return from(
        (out, value) -> write(out.writeByte(version), value),
        in -> {
          int actual = in.readByte();
          if (actual == version) {
            return read(in);
          }
          Function<Decoder, T> olderReader = olderReaders.get(actual);
          if (olderReader != null) {
            return olderReader.apply(in);
          }
          String message = "format version is " + actual + ", expected " + version;
          throw actual > version
              ? new NewerVersionException(message)
              : new MalformedException(message);
        });
  }
}
