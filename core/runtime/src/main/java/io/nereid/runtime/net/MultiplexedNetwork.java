package io.nereid.runtime.net;

import io.nereid.runtime.config.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A network whose connections carry the messages of every zone of a group replica. */
public abstract class MultiplexedNetwork implements Network {
  /** The header of a message. */
  public record Route(NodeId source, NodeId destination, int topicId) {}

  private final NodeId localNode;
  private final Map<Integer, BiConsumer<NodeId, byte[]>> receivers = new HashMap<>();
  private Consumer<NodeId> disconnectListener = _ -> {};
  private boolean hasCurrentRevocations = true;

  protected MultiplexedNetwork(NodeId localNode) {
    this.localNode = localNode;
  }

  /** Sends a message, even if its destination is a node of this network. */
  protected abstract void transmit(Route route, byte[] payload);

  /** Handles a sender's defect. It throws, so that a simulation finds the defect. */
  protected void rejectOversizedMessage(String description) {
    throw new IllegalArgumentException(description);
  }

  @Override
  public final NodeId getLocalNode() {
    return localNode;
  }

  @Override
  public final void sendBytes(NodeId destination, int topicId, byte[] payload) {
    sendFrom(localNode, destination, topicId, payload);
  }

  @Override
  public final void subscribeBytes(int topicId, BiConsumer<NodeId, byte[]> receiver) {
    receivers.put(computeReceiverKey(localNode, topicId), receiver);
  }

  @Override
  public final void setDisconnectListener(Consumer<NodeId> listener) {
    disconnectListener = listener;
  }

  @Override
  public final boolean hasCurrentRevocations() {
    return hasCurrentRevocations;
  }

  public final void setHasCurrentRevocations(boolean hasCurrentRevocations) {
    this.hasCurrentRevocations = hasCurrentRevocations;
  }

  /** Reports that the last connection to {@code peer} has closed. */
  public final void reportDisconnect(NodeId peer) {
    disconnectListener.accept(peer);
  }

  @Override
  public final Network getZoneView(int zone) {
    NodeId node = NodeId.ofReplica(zone, localNode.index());
    return new Network() {
      @Override
      public NodeId getLocalNode() {
        return node;
      }

      @Override
      public void sendBytes(NodeId destination, int topicId, byte[] payload) {
        sendFrom(node, destination, topicId, payload);
      }

      @Override
      public void subscribeBytes(int topicId, BiConsumer<NodeId, byte[]> receiver) {
        receivers.put(computeReceiverKey(node, topicId), receiver);
      }

      @Override
      public int getPeerVersion(NodeId peer) {
        return MultiplexedNetwork.this.getPeerVersion(peer);
      }

      @Override
      public Topology getTopology(Topology initial) {
        return MultiplexedNetwork.this.getTopology(initial);
      }

      @Override
      public List<NodeId> listLedgerNodes() {
        return MultiplexedNetwork.this.listLedgerNodes();
      }

      @Override
      public boolean hasCurrentRevocations() {
        return MultiplexedNetwork.this.hasCurrentRevocations();
      }

      @Override
      public long getQueuedBytes(NodeId peer) {
        return MultiplexedNetwork.this.getQueuedBytes(peer);
      }

      @Override
      public boolean isReceivingFrom(NodeId peer) {
        return MultiplexedNetwork.this.isReceivingFrom(peer);
      }
    };
  }

  /** Passes a message, whose source is authenticated, to its receiver, if it has one. */
  public final boolean deliver(Route route, byte[] payload) {
    BiConsumer<NodeId, byte[]> receiver =
        receivers.get(computeReceiverKey(route.destination, route.topicId));
    if (receiver != null) {
      receiver.accept(route.source, payload);
    }
    return receiver != null;
  }

  private void sendFrom(NodeId source, NodeId destination, int topicId, byte[] payload) {
    if (payload.length > MAX_MESSAGE_BYTES) {
      rejectOversizedMessage(
          "a message on topic %d has %d bytes, above the limit of %d"
              .formatted(topicId, payload.length, MAX_MESSAGE_BYTES));
    } else {
      transmit(new Route(source, destination, topicId), payload);
    }
  }

  private static int computeReceiverKey(NodeId node, int topicId) {
    return node.zone() << Byte.SIZE | (topicId & 0xff);
  }
}
