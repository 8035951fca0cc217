package io.nereid.watchtower.history.read;

import static io.nereid.watchtower.block.BlockOutline.GROUP_SIZE;
import static io.nereid.watchtower.block.BlockOutline.SLICE_SIZE;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.EntryListCodec;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.Inclusion;
import io.nereid.protocol.evidence.ProvenEntries;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.RecordLog;
import io.nereid.watchtower.block.BlockOutline;
import io.nereid.watchtower.block.BlockRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A block in the log, of which only the requested slices are read. It serves one query. Its reads
 * descend from the outline to the entries, which starts no readahead in the kernel.
 */
final class OutlinedBlock extends ProvenEntries {
  /** A part of the block or of its outline is missing from the log, or fails its checksum. */
  static final class CorruptRangeException extends RuntimeException {
    private static final long serialVersionUID = 1;

    CorruptRangeException() {
      super(null, null, false, false);
    }
  }

  /**
   * An outline at {@code outlineOffset} of the record at {@code outlinePosition}. That is another
   * record than the block's only for a block of an earlier release, whose entries are not packed.
   */
  record Location(long blockPosition, long outlinePosition, int outlineOffset) {}

  /** The first read of an outline covers the groups of a block of up to 32 entries. */
  private static final int OUTLINE_PREFIX_BYTES = 1_040;

  /** The verified bytes of a slice, and what has been computed from them. */
  private static final class Slice {
    final byte[] bytes;
    final @Nullable Entry[] entries = new Entry[SLICE_SIZE];
    final @Nullable Hash[] leaves = new Hash[SLICE_SIZE];

    Slice(byte[] bytes) {
      this.bytes = bytes;
    }
  }

  private final RecordLog log;
  private final Location location;
  private final BlockOutline outline;
  private final byte[] outlinePrefix;
  private final Map<Integer, BlockOutline.Group> groups = new HashMap<>(4);
  private final Map<Integer, Slice> slices = new HashMap<>(4);
  private long readBytes;

  private OutlinedBlock(
      RecordLog log, Location location, BlockOutline outline, byte[] outlinePrefix) {
    this.log = log;
    this.location = location;
    this.outline = outline;
    this.outlinePrefix = outlinePrefix;
  }

  /** Returns null unless an outline of the named block is at {@code location}. */
  static @Nullable OutlinedBlock open(
      RecordLog log, Location location, Hash networkId, int zone, long height) {
    if (location.outlinePosition >= log.getEndPosition()) {
      return null;
    }
    byte[] prefix =
        readRange(log, location.outlinePosition, location.outlineOffset, OUTLINE_PREFIX_BYTES);
    BlockOutline outline = BlockOutline.find(prefix, 0);
    if (outline == null) {
      return null;
    }
    BlockHeader header = outline.getSignedHeader().header();
    return header.zone() == zone
            && header.height() == height
            && header.networkId().equals(networkId)
        ? new OutlinedBlock(log, location, outline, prefix)
        : null;
  }

  SignedHeader getSignedHeader() {
    return outline.getSignedHeader();
  }

  /** Returns how many bytes of the block were read from the log. */
  long getReadBytes() {
    return readBytes;
  }

  @Override
  public Entry getEntry(int index) {
    Slice slice = getSlice(index);
    Entry entry = slice.entries[index % SLICE_SIZE];
    if (entry == null) {
      Decoder in = openEntry(slice, index);
      entry =
          EntryListCodec.readEntry(
              in, EntryListCodec.isShortCredit(in) ? getEntry(index - 1) : null);
      slice.entries[index % SLICE_SIZE] = entry;
    }
    return entry;
  }

  private Decoder openEntry(Slice slice, int index) {
    BlockOutline.Group group = getGroup(index);
    int from = group.getEntryOffset(index) - group.getSliceOffset(index);
    int to = group.getEntryEnd(index) - group.getSliceOffset(index);
    if (location.outlinePosition != location.blockPosition) {
      return new Decoder(slice.bytes, from, to - from);
    }
    try {
      return new Decoder(BlockRecord.unpackEntry(outline, slice.bytes, from, to, log::read));
    } catch (CorruptDataException e) {
      throw new CorruptRangeException();
    }
  }

  @Override
  public Inclusion getInclusion(int index) {
    return new Inclusion(getSignedHeader(), index, getGroup(index).getPath(index, this::getLeaf));
  }

  private Hash getLeaf(int index) {
    Slice slice = getSlice(index);
    Hash leaf = slice.leaves[index % SLICE_SIZE];
    if (leaf == null) {
      leaf = getEntry(index).computeLeaf();
      slice.leaves[index % SLICE_SIZE] = leaf;
    }
    return leaf;
  }

  @Override
  protected int findArrivalIndex(int creditIndex) {
    return getGroup(creditIndex).findArrivalIndex(creditIndex);
  }

  private BlockOutline.Group getGroup(int entryIndex) {
    return groups.computeIfAbsent(
        Objects.checkIndex(entryIndex, outline.getEntryCount()) / GROUP_SIZE, this::readGroup);
  }

  private BlockOutline.Group readGroup(int groupIndex) {
    int offset = outline.getGroupOffset(groupIndex);
    BlockOutline.Group group = outline.findGroup(groupIndex, outlinePrefix, offset);
    if (group == null) {
      byte[] bytes =
          readRange(
              log,
              location.outlinePosition,
              location.outlineOffset + offset,
              outline.getGroupBytes(groupIndex));
      group = outline.findGroup(groupIndex, bytes, 0);
    }
    if (group == null) {
      throw new CorruptRangeException();
    }
    return group;
  }

  private Slice getSlice(int entryIndex) {
    Slice slice = slices.get(Math.floorDiv(entryIndex, SLICE_SIZE));
    if (slice == null) {
      BlockOutline.Group group = getGroup(entryIndex);
      int offset = group.getSliceOffset(entryIndex);
      int length = group.getSliceEnd(entryIndex) - offset;
      byte[] bytes = readRange(log, location.blockPosition, offset, length);
      readBytes += bytes.length;
      if (bytes.length != length
          || BlockOutline.computeChecksum(bytes, 0, length) != group.getSliceChecksum(entryIndex)) {
        throw new CorruptRangeException();
      }
      slice = new Slice(bytes);
      slices.put(entryIndex / SLICE_SIZE, slice);
    }
    return slice;
  }

  /** Returns no bytes if the range is unreadable. */
  private static byte[] readRange(RecordLog log, long position, int offset, int maxLength) {
    try {
      return log.readRange(position, offset, maxLength);
    } catch (CorruptDataException e) {
      return new byte[0];
    }
  }
}
