package io.nereid.peer.api;

import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Decoder;
import java.util.function.Function;

/** The binary form of a read's response. */
public final class BinaryRead {
  private static final int VERSION = 1;

  private BinaryRead() {}

  @SuppressWarnings("unchecked")
  static <T> byte[] encode(T value) {
    Class<?> type = value instanceof Outcome ? Outcome.class : value.getClass();
    return Codec.of((Class<T>) type).withVersion(VERSION).encode(value);
  }

  /** Returns the result of {@code reader} on the encoded value in {@code body}. */
  public static <T> T readValue(Bytes body, Function<Decoder, T> reader) {
    return Codec.<T>from((_, _) -> {}, reader).withVersion(VERSION).decode(body.array());
  }

  public static <T> T decode(Class<T> type, Bytes body) {
    return Codec.of(type).withVersion(VERSION).decode(body.array());
  }
}
