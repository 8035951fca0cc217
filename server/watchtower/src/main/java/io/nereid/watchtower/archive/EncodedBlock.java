package io.nereid.watchtower.archive;

import io.nereid.peer.watchtower.ReleaseTopics;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.codec.Bytes;
import io.nereid.watchtower.block.DecodedBlock;

/** The bytes of a block as its zone sent them. Decoded, it would take five times the heap. */
public record EncodedBlock(BlockHeader header, Bytes payload) {
  public static EncodedBlock wrap(Bytes payload) {
    return new EncodedBlock(DecodedBlock.decodeHeader(payload.array()).header(), payload);
  }

  public static EncodedBlock encode(SignedBlock block) {
    return new EncodedBlock(block.header(), new Bytes(ReleaseTopics.BLOCKS.codec().encode(block)));
  }

  public SignedBlock decode() {
    return ReleaseTopics.BLOCKS.codec().decode(payload.array());
  }

  public long getHeight() {
    return header.height();
  }
}
