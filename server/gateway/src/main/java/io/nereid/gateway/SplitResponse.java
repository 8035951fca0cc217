package io.nereid.gateway;

import io.nereid.peer.gateway.TunnelTopics;
import io.nereid.protocol.api.BatchFormat;
import io.nereid.protocol.codec.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A response that exceeds one peer message. The gateway joins its parts, so that a client gets all
 * of it or an error, at any speed. Owned by the core loop.
 */
final class SplitResponse {
  /** Bounds the parts that one gateway holds. */
  static final class Budget {
    private static final int MAX_BYTES = 256 << 20;

    private int usedBytes;
  }

  private static final TunnelTopics.Field BATCH_TYPE =
      new TunnelTopics.Field("content-type", BatchFormat.CONTENT_TYPE);

  private final Budget budget;
  private final List<TunnelTopics.ResponsePart> parts = new ArrayList<>();
  private int byteCount;

  SplitResponse(Budget budget) {
    this.budget = budget;
  }

  /** The parts of a batch's response are outcomes, which must not wait for each other. */
  static boolean startsWith(TunnelTopics.ResponsePart part) {
    return part.index() == 0 && !part.isLast() && !part.headers().contains(BATCH_TYPE);
  }

  boolean tryAdd(TunnelTopics.ResponsePart part) {
    if (budget.usedBytes + part.body().size() > Budget.MAX_BYTES) {
      return false;
    }
    parts.add(part);
    byteCount += part.body().size();
    budget.usedBytes += part.body().size();
    return true;
  }

  /** Returns the parts as one. */
  TunnelTopics.ResponsePart join() {
    ByteBuffer body = ByteBuffer.allocate(byteCount);
    parts.forEach(part -> body.put(part.body().array()));
    TunnelTopics.ResponsePart first = parts.getFirst();
    return new TunnelTopics.ResponsePart(
        first.id(),
        first.execution(),
        0,
        first.status(),
        first.headers(),
        new Bytes(body.array()),
        true);
  }

  void release() {
    budget.usedBytes -= byteCount;
  }
}
