package io.nereid.watchtower.history.read;

import static io.nereid.watchtower.block.BlockOutline.GROUP_SIZE;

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
import io.nereid.watchtower.block.DecodedBlock;
import io.nereid.watchtower.block.LogNote;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A block in the log, of which only the requested entries are read. It serves one query. Its reads
 * usually descend from the outline to the header, which starts no readahead in the kernel.
 */
final class OutlinedBlock extends ProvenEntries {
  /** A part of the block or of its outline is missing from the log, or fails its checksum. */
  static final class CorruptRangeException extends RuntimeException {
    private static final long serialVersionUID = 1;

    CorruptRangeException() {
      super(null, null, false, false);
    }
  }

  /** The first read of an outline covers the groups of a block of up to 32 entries. */
  private static final int OUTLINE_PREFIX_BYTES = 1_664;

  private final RecordLog log;
  private final long blockPosition;
  private final long outlinePosition;
  private final BlockOutline outline;
  private final byte[] outlinePrefix;
  private final Map<Integer, BlockOutline.Group> groups = new HashMap<>(4);
  private final Map<Integer, Entry> entries = new HashMap<>(4);
  private @Nullable SignedHeader header;
  private long readBytes;

  private OutlinedBlock(
      RecordLog log,
      long blockPosition,
      long outlinePosition,
      BlockOutline outline,
      byte[] outlinePrefix) {
    this.log = log;
    this.blockPosition = blockPosition;
    this.outlinePosition = outlinePosition;
    this.outline = outline;
    this.outlinePrefix = outlinePrefix;
  }

  /** Returns null unless an outline of the named block is at {@code outlinePosition}. */
  static @Nullable OutlinedBlock open(
      RecordLog log,
      long blockPosition,
      long outlinePosition,
      Hash networkId,
      int zone,
      long height) {
    if (outlinePosition >= log.getEndPosition()) {
      return null;
    }
    byte[] prefix = readRange(log, outlinePosition, LogNote.OUTLINE_OFFSET, OUTLINE_PREFIX_BYTES);
    int entryCount = prefix.length < Integer.BYTES ? -1 : ByteBuffer.wrap(prefix).getInt();
    if (entryCount < 0 || entryCount > BlockOutline.MAX_ENTRY_COUNT) {
      return null;
    }
    BlockOutline outline = new BlockOutline(networkId, zone, height, entryCount);
    if (!outline.isGroupAt(0, prefix, outline.getGroupOffset(0))) {
      return null;
    }
    OutlinedBlock block = new OutlinedBlock(log, blockPosition, outlinePosition, outline, prefix);
    block.groups.put(0, outline.wrapGroup(0, prefix, outline.getGroupOffset(0)));
    return block;
  }

  SignedHeader getSignedHeader() {
    if (header == null) {
      header =
          DecodedBlock.decodeHeader(
              readChecked(0, BlockOutline.HEADER_BYTES, getGroup(0).getHeaderChecksum()));
    }
    return header;
  }

  /** Returns how many bytes of the block were read from the log. */
  long getReadBytes() {
    return readBytes;
  }

  @Override
  public Entry getEntry(int index) {
    Entry entry = entries.get(index);
    if (entry == null) {
      BlockOutline.Group group = getGroupOf(index);
      Decoder in =
          new Decoder(
              readChecked(
                  group.getEntryOffset(index),
                  group.getEntryBytes(index),
                  group.getEntryChecksum(index)));
      entry =
          EntryListCodec.readEntry(
              in, EntryListCodec.isShortCredit(in) ? getEntry(index - 1) : null);
      entries.put(index, entry);
    }
    return entry;
  }

  @Override
  public Inclusion getInclusion(int index) {
    return new Inclusion(getSignedHeader(), index, getGroupOf(index).getPath(index));
  }

  @Override
  protected int findArrivalIndex(int creditIndex) {
    return getGroupOf(creditIndex).findArrivalIndex(creditIndex);
  }

  private BlockOutline.Group getGroupOf(int entryIndex) {
    return getGroup(Objects.checkIndex(entryIndex, outline.entryCount()) / GROUP_SIZE);
  }

  private BlockOutline.Group getGroup(int groupIndex) {
    return groups.computeIfAbsent(groupIndex, this::readGroup);
  }

  private BlockOutline.Group readGroup(int groupIndex) {
    int offset = outline.getGroupOffset(groupIndex);
    if (outline.isGroupAt(groupIndex, outlinePrefix, offset)) {
      return outline.wrapGroup(groupIndex, outlinePrefix, offset);
    }
    byte[] bytes =
        readRange(
            log,
            outlinePosition,
            LogNote.OUTLINE_OFFSET + offset,
            outline.getGroupBytes(groupIndex));
    if (!outline.isGroupAt(groupIndex, bytes, 0)) {
      throw new CorruptRangeException();
    }
    return outline.wrapGroup(groupIndex, bytes, 0);
  }

  private byte[] readChecked(int offset, int length, int expectedChecksum) {
    byte[] bytes = readRange(log, blockPosition, offset, length);
    readBytes += bytes.length;
    if (bytes.length != length
        || BlockOutline.computeChecksum(bytes, 0, length) != expectedChecksum) {
      throw new CorruptRangeException();
    }
    return bytes;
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
