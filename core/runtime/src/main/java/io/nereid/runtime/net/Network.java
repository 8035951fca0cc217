package io.nereid.runtime.net;

import io.nereid.protocol.codec.MalformedException;
import io.nereid.runtime.config.Topology;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/**
 * Authenticated messages between nodes. A message may be lost, delayed, duplicated or reordered,
 * but it is never forged or corrupted. Owned by the event loop.
 */
public interface Network {
  int MAX_MESSAGE_BYTES = 16 << 20;

  /** Beyond this, the messages for one peer are dropped. */
  int MAX_QUEUED_BYTES = 2 * MAX_MESSAGE_BYTES;

  NodeId getLocalNode();

  /**
   * Queues {@code payload}, which nobody may modify afterwards. It is dropped if {@code
   * destination} is unreachable or its bounded queue is full.
   */
  void sendBytes(NodeId destination, int topicId, byte[] payload);

  /** Sets the only receiver of {@code topicId}. Messages without a receiver are dropped. */
  void subscribeBytes(int topicId, BiConsumer<NodeId, byte[]> receiver);

  /**
   * Sets the only listener for the close of a peer's last connection. That is a hint that its
   * process has ended: it can be wrong, and a machine that fails gives none.
   */
  default void setDisconnectListener(Consumer<NodeId> listener) {}

  /**
   * Returns the protocol version to use in messages for {@code peer}: the highest that both speak,
   * or this node's lowest until they have connected.
   */
  default int getPeerVersion(NodeId peer) {
    return VersionRange.SUPPORTED.max();
  }

  /**
   * Returns the newest topology, or else {@code initial}. Its addresses and groups apply at once,
   * but its zones and their watchtowers only from the next start. The instance changes only with
   * the topology.
   */
  default Topology getTopology(Topology initial) {
    return initial;
  }

  /** Returns the URL of {@code node} in the newest topology, or else in {@code initial}. */
  default String getUrl(NodeId node, Topology initial) {
    return getTopology(initial).getNode(node).url();
  }

  /** Returns the ledger's one or three nodes in the newest topology. */
  default List<NodeId> listLedgerNodes() {
    return List.of(NodeId.LEDGER);
  }

  /**
   * Returns whether this process refuses every certificate that was revoked before its start. Until
   * then a peer may be a replaced process, since an old or empty disk lacks its revocation.
   */
  default boolean hasCurrentRevocations() {
    return true;
  }

  /** Returns the bytes that wait to be sent to {@code peer}, from all zones of this node. */
  default long getQueuedBytes(NodeId peer) {
    return 0;
  }

  /** Returns whether a message from {@code peer} has partly arrived, and has not stalled. */
  default boolean isReceivingFrom(NodeId peer) {
    return false;
  }

  /**
   * Returns the network of this group replica's node in {@code zone}. It has receivers of its own,
   * and shares the connections.
   */
  default Network getZoneView(int zone) {
    throw new UnsupportedOperationException(getLocalNode() + " has no node in zone " + zone);
  }

  default <M> void send(NodeId destination, Topic<M> topic, M message) {
    sendBytes(destination, topic.id(), topic.codec().encode(message));
  }

  /**
   * Sets the receiver of {@code topic}, which must check that the sender's role permits a message.
   */
  default <M> void subscribe(Topic<M> topic, BiConsumer<NodeId, M> receiver) {
    subscribeBytes(
        topic.id(),
        (sender, payload) -> {
          if (sender.role() == NodeId.Role.GATEWAY && !topic.acceptsGateways()) {
            return;
          }
          M message;
          try {
            message = topic.codec().decode(payload);
          } catch (MalformedException e) {
            LoggerFactory.getLogger(Network.class)
                .warn(
                    "Dropped a message from {} on topic {}: {}",
                    sender,
                    topic.id(),
                    e.getMessage());
            return;
          }
          receiver.accept(sender, message);
        });
  }
}
