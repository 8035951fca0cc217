package io.nereid.simulator;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.net.Topic;
import java.util.Optional;

/** A node-to-node message at the moment of sending, whether or not it will arrive. */
public record SentMessage(NodeId source, NodeId destination, int topicId, Bytes payload) {
  /** Returns the message if it belongs to {@code topic}. */
  public <M> Optional<M> decode(Topic<M> topic) {
    return topicId == topic.id()
        ? Optional.of(topic.codec().decode(payload.array()))
        : Optional.empty();
  }
}
