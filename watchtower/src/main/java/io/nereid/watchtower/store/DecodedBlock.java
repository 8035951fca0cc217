package io.nereid.watchtower.store;

import io.nereid.peer.watchtower.BlockId;
import io.nereid.peer.watchtower.ReleaseTopics;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.watchtower.index.RecordArray;

/**
 * A block whose entries match its header, with everything derived from it off the event loop.
 *
 * @param records its index records, without the one for its log position
 */
record DecodedBlock(BlockId id, ProvenBlock proven, Bytes payload, RecordArray records) {
  static final Codec<SignedHeader> HEADER_CODEC = Codec.of(SignedHeader.class).withVersion(1);

  /** Throws {@link MalformedException} or {@link VerificationException} for a bad block. */
  static DecodedBlock decode(byte[] payload, IndexKeys keys) {
    ProvenBlock proven = ProvenBlock.of(ReleaseTopics.BLOCKS.codec().decode(payload));
    return new DecodedBlock(
        BlockId.of(proven.getHeader()),
        proven,
        new Bytes(payload),
        BlockIndexer.indexBlock(keys, proven.getBlock()));
  }

  /** Decodes only the header, with which {@code payload} starts. */
  static SignedHeader decodeHeader(byte[] payload) {
    return HEADER_CODEC.read(new Decoder(payload));
  }

  SignedHeader getSignedHeader() {
    return proven.getBlock().signedHeader();
  }
}
