package io.nereid.runtime.netty;

import io.nereid.protocol.core.Hash;
import io.nereid.runtime.net.VersionRange;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;
import org.jspecify.annotations.Nullable;

/**
 * The first frame that each end of a peer connection sends: the marker -2, a 16-bit length, and
 * these fields. A reader skips whatever a later version appends to them.
 *
 * @param processId random and odd, to tell apart two processes with one certificate
 */
record Greeting(long processId, VersionRange versions, Hash networkId) {
  private static final int MARKER = -2;

  /** Followed by the process id alone. */
  private static final int VERSION_1_MARKER = -1;

  private static final int HEADER_BYTES = Integer.BYTES + Short.BYTES;
  private static final int BODY_BYTES = Long.BYTES + 2 * Short.BYTES + Hash.BYTES;

  /** Consumes a greeting, or returns null if {@code input} does not hold all of it yet. */
  static @Nullable Greeting read(ByteBuf input) {
    if (input.readableBytes() < HEADER_BYTES) {
      return null;
    }
    int marker = input.getInt(input.readerIndex());
    if (marker == VERSION_1_MARKER) {
      return new Greeting(1, new VersionRange(1, 1), Hash.ZERO);
    }
    int length = input.getUnsignedShort(input.readerIndex() + Integer.BYTES);
    if (marker != MARKER || length < BODY_BYTES) {
      throw new CorruptedFrameException(
          "the greeting has marker %d and length %d, expected %d and at least %d"
              .formatted(marker, length, MARKER, BODY_BYTES));
    } else if (input.readableBytes() < HEADER_BYTES + length) {
      return null;
    }
    ByteBuf body = input.skipBytes(HEADER_BYTES).readSlice(length);
    long processId = body.readLong() | 1;
    VersionRange versions = new VersionRange(body.readUnsignedShort(), body.readUnsignedShort());
    byte[] networkId = new byte[Hash.BYTES];
    body.readBytes(networkId);
    return new Greeting(processId, versions, Hash.fromBytes(networkId));
  }

  ByteBuf writeTo(ByteBuf output) {
    return output
        .writeInt(MARKER)
        .writeShort(BODY_BYTES)
        .writeLong(processId)
        .writeShort(versions.min())
        .writeShort(versions.max())
        .writeBytes(networkId.toBytes());
  }

  /** Returns why the sender of this greeting cannot talk to {@code peer}, or null if it can. */
  @Nullable String findIncompatibility(Greeting peer) {
    if (versions.negotiate(peer.versions).isEmpty()) {
      return "speaks peer protocol version %s, but this node speaks %s"
          .formatted(peer.versions, versions);
    }
    return networkId.equals(peer.networkId)
        ? null
        : "has the genesis of network %s, but this node is in network %s"
            .formatted(peer.networkId, networkId);
  }
}
