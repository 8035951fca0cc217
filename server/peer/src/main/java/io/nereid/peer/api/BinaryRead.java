package io.nereid.peer.api;

import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;

/** The binary form of a read's response. */
public final class BinaryRead {
  private static final int VERSION = 1;

  private BinaryRead() {}

  @SuppressWarnings("unchecked")
  static <T> byte[] encode(T value) {
    Class<?> type = value instanceof Outcome ? Outcome.class : value.getClass();
    return Codec.of((Class<T>) type).withVersion(VERSION).encode(value);
  }

  public static <T> T decode(Class<T> type, Bytes body) {
    return Codec.of(type).withVersion(VERSION).decode(body.array());
  }
}
