package io.nereid.watchtower.block;

import io.nereid.peer.watchtower.BlockId;
import io.nereid.protocol.block.EntryListCodec;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.merkle.MerkleTree;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A block whose entries match its header, with what its log records need.
 *
 * @param outlineNote the encoded {@link LogNote.Outline}
 */
public record DecodedBlock(BlockId id, ProvenBlock proven, Bytes payload, Bytes outlineNote) {
  private static final Logger LOG = LoggerFactory.getLogger(DecodedBlock.class);

  static final Codec<SignedHeader> HEADER_CODEC = Codec.of(SignedHeader.class).withVersion(1);

  /** Throws {@link MalformedException} or {@link VerificationException} for a bad block. */
  public static DecodedBlock decode(byte[] payload) {
    Decoder in = new Decoder(payload);
    SignedHeader header = HEADER_CODEC.read(in);
    IntStream.Builder offsets = IntStream.builder();
    SignedBlock block = new SignedBlock(header, EntryListCodec.readEntries(in, offsets));
    in.requireEnd();
    MerkleTree tree = ProvenBlock.buildTree(block.entries());
    ProvenBlock proven = new ProvenBlock(block, tree);
    return new DecodedBlock(
        BlockId.of(proven.getHeader()),
        proven,
        new Bytes(payload),
        new Bytes(
            new LogNote.Outline(
                    BlockOutline.encode(block, tree, payload, offsets.build().toArray()))
                .encode()));
  }

  /** Decodes only the header, with which {@code payload} starts. */
  public static SignedHeader decodeHeader(byte[] payload) {
    return HEADER_CODEC.read(new Decoder(payload));
  }

  /** Returns the header of an encoded block, or null unless it is one of {@code expectedZone}. */
  public static @Nullable SignedHeader findZoneHeader(byte[] payload, int expectedZone) {
    try {
      SignedHeader signed = decodeHeader(payload);
      Ranges.require("zone", signed.header().zone(), expectedZone, expectedZone);
      return signed;
    } catch (MalformedException e) {
      LOG.warn("Dropped a block of zone {}: {}", expectedZone, e.getMessage());
      return null;
    }
  }

  public SignedHeader getSignedHeader() {
    return proven.getBlock().signedHeader();
  }
}
