package io.nereid.runtime.net;

import io.nereid.protocol.codec.Codec;

/** A family of node-to-node messages. {@code id} is one byte and unique in the system. */
public record Topic<M>(int id, Codec<M> codec) {
  public static <M> Topic<M> of(int id, Class<M> type) {
    return new Topic<>(id, Codec.of(type).withVersion(1));
  }
}
