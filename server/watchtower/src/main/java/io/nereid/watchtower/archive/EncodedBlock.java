package io.nereid.watchtower.archive;

import io.nereid.peer.watchtower.ReleaseTopics;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.codec.Bytes;

/** A block with the bytes that its zone sent. */
public record EncodedBlock(SignedBlock block, Bytes payload) {
  public static EncodedBlock decode(Bytes payload) {
    return new EncodedBlock(ReleaseTopics.BLOCKS.codec().decode(payload.array()), payload);
  }

  public static EncodedBlock encode(SignedBlock block) {
    return new EncodedBlock(block, new Bytes(ReleaseTopics.BLOCKS.codec().encode(block)));
  }

  public long getHeight() {
    return block.header().height();
  }
}
