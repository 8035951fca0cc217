package io.nereid.runtime.netty;

import io.nereid.runtime.net.MultiplexedNetwork.Route;
import io.nereid.runtime.net.NodeId;
import io.netty.buffer.ByteBuf;

/** What precedes a message's payload. The certificates give the rest of the two nodes' names. */
record FrameHeader(int topicId, int sourceZone, int destinationZone) {
  static final int BYTES = Byte.BYTES + 2 * Short.BYTES;

  static FrameHeader of(Route route) {
    return new FrameHeader(route.topicId(), route.source().zone(), route.destination().zone());
  }

  static FrameHeader read(ByteBuf input) {
    return new FrameHeader(
        input.readUnsignedByte(), input.readUnsignedShort(), input.readUnsignedShort());
  }

  ByteBuf writeTo(ByteBuf output) {
    return output.writeByte(topicId).writeShort(sourceZone).writeShort(destinationZone);
  }

  Route toRoute(NodeId peer, NodeId localNode) {
    return new Route(selectZone(peer, sourceZone), selectZone(localNode, destinationZone), topicId);
  }

  private static NodeId selectZone(NodeId node, int zone) {
    return node.role() == NodeId.Role.ZONE ? NodeId.ofReplica(zone, node.index()) : node;
  }
}
