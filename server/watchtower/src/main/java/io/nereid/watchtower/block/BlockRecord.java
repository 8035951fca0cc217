package io.nereid.watchtower.block;

import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.codec.Encoder;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.merkle.MerkleTree;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.RecordLog;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A block in the log. Releases up to 38d83f2c stored it as it arrived, in format version 1.
 *
 * <pre>
 * record = format version 2, offset of the outline, packed entries, {@link BlockOutline}
 * </pre>
 *
 * <p>An entry is packed alone: what it probably shares with the block's header is XORed away, and
 * {@link ZeroRuns} encodes the result. A checkpoint may be XORed with an earlier one in the same
 * segment, its <em>base</em>, which has no base itself. See journal/block-log.md.
 */
public final class BlockRecord {
  public static final long NO_BASE = -1;

  private static final byte FORMAT_VERSION = 2;
  private static final int ENTRIES_OFFSET = 1 + Integer.BYTES;

  /** Where the entries start in a block as it arrives. */
  private static final int PAYLOAD_ENTRIES_OFFSET = BlockOutline.HEADER_BYTES + Integer.BYTES;

  private static final int DEBIT_VARIANT = 1;
  private static final int CREDIT_VARIANT = 2;
  private static final int ARRIVAL_VARIANT = 5;
  private static final int CONFIRMATION_VARIANT = 6;

  /** A transfer's network id follows the entry's variant, and the message's tag and version. */
  private static final int TRANSFER_NETWORK_ID_OFFSET = 3;

  /** The fields of a header from its network id to its entry count. */
  private static final int SIMILAR_HEADER_BYTES = 108;

  private BlockRecord() {}

  /** Packs {@code block}, whose entries start at {@code offsets} of its {@code payload}. */
  static byte[] encode(SignedBlock block, MerkleTree tree, byte[] payload, int[] offsets) {
    byte[] masked = payload.clone();
    for (int index = 0; index < offsets.length - 1; index++) {
      applyHeaderMask(masked, offsets[index], offsets[index + 1], payload);
    }
    return encodeMasked(block, tree, masked, offsets, NO_BASE);
  }

  /** Packs a block of one checkpoint against {@code base}, which is at {@code basePosition}. */
  public static byte[] encodeCheckpoint(DecodedBlock block, DecodedBlock base, long basePosition) {
    byte[] masked = block.payload().array().clone();
    applyMask(
        masked,
        PAYLOAD_ENTRIES_OFFSET,
        masked.length,
        base.payload().array(),
        PAYLOAD_ENTRIES_OFFSET,
        base.payload().size() - PAYLOAD_ENTRIES_OFFSET);
    return encodeMasked(
        block.proven().getBlock(),
        MerkleTree.fromLeaves(new Hash[] {block.proven().getHeader().entriesRoot()}),
        masked,
        new int[] {PAYLOAD_ENTRIES_OFFSET, masked.length},
        basePosition);
  }

  private static byte[] encodeMasked(
      SignedBlock block, MerkleTree tree, byte[] masked, int[] offsets, long basePosition) {
    byte[] record =
        new byte
            [ENTRIES_OFFSET
                + ZeroRuns.computeMaxBytes(masked.length, offsets.length)
                + BlockOutline.computeMaxBytes(offsets.length - 1)];
    int[] packedOffsets = new int[offsets.length];
    int end = ENTRIES_OFFSET;
    packedOffsets[0] = end;
    for (int index = 1; index < offsets.length; index++) {
      end = ZeroRuns.pack(masked, offsets[index - 1], offsets[index], record, end);
      packedOffsets[index] = end;
    }
    ByteBuffer.wrap(record).put(FORMAT_VERSION).putInt(end);
    return Arrays.copyOf(
        record,
        BlockOutline.write(record, end, block, tree, masked, basePosition, record, packedOffsets));
  }

  /** Returns the offset of the outline in {@code record}, or 0 if it has none. */
  public static int getOutlineOffset(byte[] record) {
    return record[0] == FORMAT_VERSION && record.length >= ENTRIES_OFFSET
        ? ByteBuffer.wrap(record).getInt(1)
        : 0;
  }

  public static SignedHeader decodeHeader(byte[] record) {
    return record[0] == FORMAT_VERSION
        ? readOutline(record).getSignedHeader()
        : DecodedBlock.decodeHeader(record);
  }

  /** Returns the block of {@code record} as it arrived, or null if its base is unreadable. */
  public static byte @Nullable [] findPayload(RecordLog log, byte[] record) {
    try {
      return decodePayload(record, log::read);
    } catch (CorruptDataException e) {
      return null;
    }
  }

  /** Returns whether {@code record}, which may be a note, is a block with an unreadable base. */
  public static boolean lacksBase(RecordLog log, byte[] record) {
    return record[0] == FORMAT_VERSION
        && readOutline(record).getBasePosition() != NO_BASE
        && findPayload(log, record) == null;
  }

  /**
   * Like {@link #findPayload}. {@code recordReader} returns the record at a position of the log.
   */
  public static byte[] decodePayload(byte[] record, LongFunction<byte[]> recordReader) {
    if (record[0] != FORMAT_VERSION) {
      return record;
    }
    BlockOutline outline = readOutline(record);
    Encoder out = new Encoder(2 * record.length);
    out.writeRaw(outline.getHeaderBytes()).writeInt(outline.getEntryCount());
    BlockOutline.Group group = null;
    for (int index = 0; index < outline.getEntryCount(); index++) {
      int groupIndex = index / BlockOutline.GROUP_SIZE;
      if (index % BlockOutline.GROUP_SIZE == 0) {
        group =
            outline.findGroup(
                groupIndex, record, getOutlineOffset(record) + outline.getGroupOffset(groupIndex));
      }
      if (group == null
          || group.getEntryOffset(index) < 0
          || group.getEntryEnd(index) > record.length) {
        throw new MalformedException("group " + groupIndex + " of a block's outline is invalid");
      }
      out.writeRaw(
          unpackEntry(
              outline,
              record,
              group.getEntryOffset(index),
              group.getEntryEnd(index),
              recordReader));
    }
    return out.toByteArray();
  }

  /** Returns the encoding of the entry that is packed in the range of {@code bytes}. */
  public static byte[] unpackEntry(
      BlockOutline outline, byte[] bytes, int from, int to, LongFunction<byte[]> recordReader) {
    byte[] entry = ZeroRuns.unpack(bytes, from, to);
    if (outline.getBasePosition() == NO_BASE) {
      applyHeaderMask(entry, 0, entry.length, outline.getHeaderBytes());
      return entry;
    }
    byte[] base =
        decodePayload(
            recordReader.apply(outline.getBasePosition()),
            _ -> {
              throw createBaseFailure(outline);
            });
    applyMask(
        entry, 0, entry.length, base, PAYLOAD_ENTRIES_OFFSET, base.length - PAYLOAD_ENTRIES_OFFSET);
    // A partly old file can hold another valid record at the base's position.
    if (!Domain.ENTRY_LEAF
        .hashWith(out -> out.writeRaw(entry))
        .equals(outline.getSignedHeader().header().entriesRoot())) {
      throw createBaseFailure(outline);
    }
    return entry;
  }

  private static CorruptDataException createBaseFailure(BlockOutline outline) {
    return new CorruptDataException(
        "the record at position " + outline.getBasePosition() + " is not a checkpoint's base");
  }

  private static BlockOutline readOutline(byte[] record) {
    BlockOutline outline = BlockOutline.find(record, getOutlineOffset(record));
    if (outline == null) {
      throw new MalformedException("a block has no outline at offset " + getOutlineOffset(record));
    }
    return outline;
  }

  /** Its own inverse. {@code header} starts with the format version and the block's header. */
  private static void applyHeaderMask(byte[] bytes, int from, int to, byte[] header) {
    switch (from < to ? bytes[from] : 0) {
      case DEBIT_VARIANT, CREDIT_VARIANT ->
          applyMask(bytes, from + TRANSFER_NETWORK_ID_OFFSET, to, header, 1, Hash.BYTES);
      case ARRIVAL_VARIANT, CONFIRMATION_VARIANT ->
          applyMask(bytes, from + 1, to, header, 1, SIMILAR_HEADER_BYTES);
      default -> {}
    }
  }

  private static void applyMask(
      byte[] bytes, int from, int to, byte[] mask, int maskOffset, int maskLength) {
    int length = Math.min(to - from, maskLength);
    for (int i = 0; i < length; i++) {
      bytes[from + i] ^= mask[maskOffset + i];
    }
  }
}
