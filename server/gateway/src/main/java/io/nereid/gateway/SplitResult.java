package io.nereid.gateway;

import io.nereid.peer.gateway.GatewayTopics;
import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.net.NodeId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A result that exceeds one peer message. The gateway joins its parts, so that a client gets all of
 * it or an error, at any speed. Owned by the core loop.
 */
final class SplitResult {
  /** Bounds the parts that one gateway holds. */
  static final class Budget {

    private int usedBytes;
  }

  private final Budget budget;
  private final NodeId sender;
  private final long execution;
  private final List<Bytes> pieces = new ArrayList<>();
  private int byteCount;

  SplitResult(Budget budget, NodeId sender, long execution) {
    this.budget = budget;
    this.sender = sender;
    this.execution = execution;
  }

  NodeId getSender() {
    return sender;
  }

  boolean isContinuedBy(NodeId partSender, GatewayTopics.Part part) {
    return partSender.equals(sender)
        && part.execution() == execution
        && part.index() == pieces.size();
  }

  boolean tryAdd(Bytes piece) {
    if (budget.usedBytes + piece.size() > GatewayLimits.MAX_SPLIT_RESULT_BYTES) {
      return false;
    }
    pieces.add(piece);
    byteCount += piece.size();
    budget.usedBytes += piece.size();
    return true;
  }

  Bytes join() {
    ByteBuffer result = ByteBuffer.allocate(byteCount);
    pieces.forEach(piece -> result.put(piece.array()));
    return new Bytes(result.array());
  }

  void release() {
    budget.usedBytes -= byteCount;
  }
}
