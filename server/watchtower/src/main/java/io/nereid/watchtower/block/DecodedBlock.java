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
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A block whose entries match its header.
 *
 * @param payload its bytes as they arrived
 * @param record its {@link BlockRecord}, without a base
 */
public record DecodedBlock(BlockId id, ProvenBlock proven, Bytes payload, Bytes record) {
  private static final Logger LOG = LoggerFactory.getLogger(DecodedBlock.class);

  static final Codec<SignedHeader> HEADER_CODEC = Codec.of(SignedHeader.class).withVersion(1);

  /** A block with its tree. Entry {@code i} lies between elements {@code i} and {@code i + 1}. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  private record Layout(SignedBlock block, MerkleTree tree, int[] offsets) {
    static Layout read(byte[] payload) {
      Decoder in = new Decoder(payload);
      SignedHeader header = HEADER_CODEC.read(in);
      IntStream.Builder offsets = IntStream.builder();
      SignedBlock block = new SignedBlock(header, EntryListCodec.readEntries(in, offsets));
      in.requireEnd();
      return new Layout(
          block,
          ProvenBlock.buildTree(block.entries()),
          offsets.add(payload.length).build().toArray());
    }
  }

  /** Throws {@link MalformedException} or {@link VerificationException} for a bad block. */
  public static DecodedBlock decode(byte[] payload) {
    Layout layout = Layout.read(payload);
    ProvenBlock proven = new ProvenBlock(layout.block, layout.tree);
    return new DecodedBlock(
        BlockId.of(proven.getHeader()),
        proven,
        new Bytes(payload),
        new Bytes(BlockRecord.encode(layout.block, layout.tree, payload, layout.offsets)));
  }

  /** Returns the {@link BlockOutline} of a valid block that an earlier release stored unpacked. */
  public static Bytes encodeOutline(byte[] payload) {
    Layout layout = Layout.read(payload);
    byte[] outline = new byte[BlockOutline.computeMaxBytes(layout.offsets.length - 1)];
    int end =
        BlockOutline.write(
            outline,
            0,
            layout.block,
            layout.tree,
            payload,
            BlockRecord.NO_BASE,
            payload,
            layout.offsets);
    return new Bytes(Arrays.copyOf(outline, end));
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
