package io.nereid.runtime.net;

import io.nereid.protocol.codec.Codec;

/**
 * A family of node-to-node messages. {@code id} is one byte and unique in the system.
 *
 * @param acceptsGateways gateways face the public, so their messages on any other topic are dropped
 */
public record Topic<M>(int id, Codec<M> codec, boolean acceptsGateways) {
  public static <M> Topic<M> of(int id, Class<M> type) {
    return new Topic<>(id, Codec.of(type).withVersion(1), false);
  }

  public static <M> Topic<M> ofGateways(int id, Class<M> type) {
    return new Topic<>(id, Codec.of(type).withVersion(1), true);
  }
}
