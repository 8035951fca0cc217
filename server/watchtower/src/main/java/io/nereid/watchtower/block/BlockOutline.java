package io.nereid.watchtower.block;

import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.merkle.MerkleTree;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A block's header and the layout of its entries, with which one entry is read and proved without
 * the rest. A <em>slice</em> of 2 entries is the unit of a read. Each <em>group</em> of 16 has its
 * own checksum and a computable offset, so it is read alone too.
 *
 * <pre>
 * outline = checksum, length, packed (position of the base plus 1, header), groups
 * group   = checksum, index of the last arrival before the group, bit mask of its arrivals,
 *           offset of each entry, end of the last, checksum of each slice, root of each slice,
 *           path from the group's root to the block's
 * </pre>
 *
 * <p>A path hashes the entry's slice, since stored leaves would nearly double the size
 * (journal/block-log.md). Slices need checksums, since a leaf covers neither the signature nor the
 * opening.
 */
public final class BlockOutline {
  private static final int GROUP_HEIGHT = 4;
  private static final int SLICE_HEIGHT = 1;
  public static final int GROUP_SIZE = 1 << GROUP_HEIGHT;
  public static final int SLICE_SIZE = 1 << SLICE_HEIGHT;

  /** The format version and the signed header, with which an encoded block starts. */
  static final int HEADER_BYTES = 237;

  /** No block with more entries fits a record of the log. It keeps offsets from overflowing. */
  private static final int MAX_ENTRY_COUNT = 1 << 24;

  private static final int PACKED_HEADER_OFFSET = Integer.BYTES + 1;
  private static final int PRIOR_ARRIVAL_OFFSET = Integer.BYTES;
  private static final int ARRIVAL_MASK_OFFSET = 2 * Integer.BYTES;
  private static final int ENTRIES_OFFSET = ARRIVAL_MASK_OFFSET + Short.BYTES;

  private final byte[] headerBytes;
  private final SignedHeader signedHeader;
  private final long basePosition;
  private final int headerChecksum;
  private final int groupsOffset;
  private final int entryCount;

  private BlockOutline(
      byte[] headerBytes,
      SignedHeader signedHeader,
      long basePosition,
      int headerChecksum,
      int groupsOffset) {
    this.headerBytes = headerBytes;
    this.signedHeader = signedHeader;
    this.basePosition = basePosition;
    this.headerChecksum = headerChecksum;
    this.groupsOffset = groupsOffset;
    this.entryCount = signedHeader.header().entryCount();
  }

  /** Returns null unless an outline with an intact header starts at {@code offset}. */
  public static @Nullable BlockOutline find(byte[] bytes, int offset) {
    if (offset < 0 || offset > bytes.length - PACKED_HEADER_OFFSET) {
      return null;
    }
    int start = offset + PACKED_HEADER_OFFSET;
    int length = bytes[start - 1] & 0xff;
    int checksum = ByteBuffer.wrap(bytes).getInt(offset);
    if (length > bytes.length - start
        || checksum != computeChecksum(bytes, start - 1, length + 1)) {
      return null;
    }
    try {
      byte[] unpacked = ZeroRuns.unpack(bytes, start, start + length);
      if (unpacked.length != Long.BYTES + HEADER_BYTES) {
        return null;
      }
      byte[] headerBytes = Arrays.copyOfRange(unpacked, Long.BYTES, unpacked.length);
      SignedHeader signed = DecodedBlock.decodeHeader(headerBytes);
      long basePosition = ByteBuffer.wrap(unpacked).getLong() - 1;
      return signed.header().entryCount() > MAX_ENTRY_COUNT
          ? null
          : new BlockOutline(
              headerBytes, signed, basePosition, checksum, PACKED_HEADER_OFFSET + length);
    } catch (MalformedException e) {
      return null; // Other bytes have passed the checksum by chance.
    }
  }

  static int computeMaxBytes(int entryCount) {
    return PACKED_HEADER_OFFSET
        + ZeroRuns.computeMaxBytes(Long.BYTES + HEADER_BYTES, 1)
        + Math.ceilDiv(entryCount, GROUP_SIZE) * computeGroupBytes(entryCount, 0);
  }

  /**
   * Outlines {@code block}, with whose header {@code payload} starts. Entry {@code i} lies between
   * elements {@code i} and {@code i + 1} of {@code offsets} in {@code stored}.
   *
   * @return the end of the outline, which starts at {@code offset} of {@code target}
   */
  static int write(
      byte[] target,
      int offset,
      SignedBlock block,
      MerkleTree tree,
      byte[] payload,
      long basePosition,
      byte[] stored,
      int[] offsets) {
    byte[] header =
        ByteBuffer.allocate(Long.BYTES + HEADER_BYTES)
            .putLong(basePosition + 1)
            .put(payload, 0, HEADER_BYTES)
            .array();
    ByteBuffer out = ByteBuffer.wrap(target);
    int start = offset + PACKED_HEADER_OFFSET;
    int length = ZeroRuns.pack(header, 0, header.length, target, start) - start;
    out.put(start - 1, (byte) length);
    int headerChecksum = computeChecksum(target, start - 1, length + 1);
    out.putInt(offset, headerChecksum).position(start + length);

    int entryCount = offsets.length - 1;
    int lastArrival = -1;
    for (int first = 0; first < entryCount; first += GROUP_SIZE) {
      int groupStart = out.position();
      int end = Math.min(first + GROUP_SIZE, entryCount);
      out.putInt(0).putInt(lastArrival).putShort((short) 0);
      int arrivalMask = 0;
      for (int index = first; index < end; index++) {
        out.putInt(offsets[index]);
        if (block.entries().get(index) instanceof Entry.Arrival) {
          arrivalMask |= 1 << (index - first);
          lastArrival = index;
        }
      }
      out.putInt(offsets[end]).putShort(groupStart + ARRIVAL_MASK_OFFSET, (short) arrivalMask);
      for (int index = first; index < end; index += SLICE_SIZE) {
        int sliceEnd = offsets[Math.min(index + SLICE_SIZE, end)];
        out.putInt(computeChecksum(stored, offsets[index], sliceEnd - offsets[index]));
      }
      writeNodes(out, tree, entryCount, first, end);
      out.putInt(
          groupStart,
          computeGroupChecksum(
              headerChecksum, first / GROUP_SIZE, target, groupStart, out.position()));
    }
    return out.position();
  }

  private static void writeNodes(
      ByteBuffer out, MerkleTree tree, int entryCount, int first, int end) {
    for (int index = first; index < end && entryCount > SLICE_SIZE; index += SLICE_SIZE) {
      writeHash(out, tree.getNode(SLICE_HEIGHT, index >> SLICE_HEIGHT));
    }
    for (int height = GROUP_HEIGHT; height < computeTreeHeight(entryCount); height++) {
      int sibling = (first >> height) ^ 1;
      writeHash(out, sibling << height < entryCount ? tree.getNode(height, sibling) : Hash.ZERO);
    }
  }

  private static void writeHash(ByteBuffer out, Hash hash) {
    out.putLong(hash.word0()).putLong(hash.word1()).putLong(hash.word2()).putLong(hash.word3());
  }

  public static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  /** Covers the block's identity, since the log's own checksum covers only whole records. */
  private static int computeGroupChecksum(
      int headerChecksum, int group, byte[] bytes, int from, int to) {
    return computeChecksum(bytes, from + Integer.BYTES, to - from - Integer.BYTES)
        ^ (headerChecksum + group);
  }

  private static int computeGroupBytes(int entryCount, int group) {
    int count = Math.min(GROUP_SIZE, entryCount - group * GROUP_SIZE);
    int rootCount = entryCount > SLICE_SIZE ? Math.ceilDiv(count, SLICE_SIZE) : 0;
    int pathLength = Math.max(0, computeTreeHeight(entryCount) - GROUP_HEIGHT);
    return computeHashesOffset(count) + (rootCount + pathLength) * Hash.BYTES;
  }

  private static int computeHashesOffset(int count) {
    return ENTRIES_OFFSET + (count + 1 + Math.ceilDiv(count, SLICE_SIZE)) * Integer.BYTES;
  }

  private static int computeTreeHeight(int entryCount) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(0, entryCount - 1));
  }

  public SignedHeader getSignedHeader() {
    return signedHeader;
  }

  public int getEntryCount() {
    return entryCount;
  }

  byte[] getHeaderBytes() {
    return headerBytes;
  }

  long getBasePosition() {
    return basePosition;
  }

  /** Returns where {@code group} starts, from the start of the outline. */
  public int getGroupOffset(int group) {
    return groupsOffset + group * getGroupBytes(0);
  }

  public int getGroupBytes(int group) {
    return computeGroupBytes(entryCount, group);
  }

  /** Returns null unless {@code group} of this very block is at {@code offset} of {@code bytes}. */
  public @Nullable Group findGroup(int group, byte[] bytes, int offset) {
    int length = getGroupBytes(group);
    if (offset < 0 || offset > bytes.length - length) {
      return null;
    }
    ByteBuffer content = ByteBuffer.wrap(bytes, offset, length).slice();
    return content.getInt(0)
            == computeGroupChecksum(headerChecksum, group, bytes, offset, offset + length)
        ? new Group(group * GROUP_SIZE, content)
        : null;
  }

  /** One group of the outline. Its methods take the index of an entry in the block. */
  public final class Group {
    private final int firstIndex;
    private final int count;
    private final ByteBuffer bytes;

    private Group(int firstIndex, ByteBuffer bytes) {
      this.firstIndex = firstIndex;
      this.count = Math.min(GROUP_SIZE, entryCount - firstIndex);
      this.bytes = bytes;
    }

    public int getEntryOffset(int index) {
      return bytes.getInt(ENTRIES_OFFSET + (index - firstIndex) * Integer.BYTES);
    }

    public int getEntryEnd(int index) {
      return getEntryOffset(index + 1);
    }

    public int getSliceOffset(int index) {
      return getEntryOffset(index & -SLICE_SIZE);
    }

    public int getSliceEnd(int index) {
      return getEntryOffset(Math.min((index & -SLICE_SIZE) + SLICE_SIZE, entryCount));
    }

    public int getSliceChecksum(int index) {
      return bytes.getInt(
          ENTRIES_OFFSET + (count + 1 + (index - firstIndex) / SLICE_SIZE) * Integer.BYTES);
    }

    /** Returns the index of the last {@link Entry.Arrival} before {@code index}, or -1. */
    public int findArrivalIndex(int index) {
      int earlierMask = bytes.getShort(ARRIVAL_MASK_OFFSET) & ((1 << (index - firstIndex)) - 1);
      return earlierMask == 0
          ? bytes.getInt(PRIOR_ARRIVAL_OFFSET)
          : firstIndex + Integer.SIZE - 1 - Integer.numberOfLeadingZeros(earlierMask);
    }

    /** See {@link MerkleTree#getPath}. {@code leaves} is asked for the others of the slice. */
    public List<Hash> getPath(int index, IntFunction<Hash> leaves) {
      int treeHeight = computeTreeHeight(entryCount);
      List<Hash> path = new ArrayList<>(treeHeight);
      for (int height = 0; height < treeHeight; height++) {
        int sibling = (index >> height) ^ 1;
        if (sibling << height < entryCount) {
          path.add(getNode(height, sibling, leaves));
        }
      }
      return path;
    }

    /** From the height of the group's root on, {@code index} must be on the group's path. */
    private Hash getNode(int height, int index, IntFunction<Hash> leaves) {
      if (height == 0) {
        return leaves.apply(index);
      } else if (height == SLICE_HEIGHT) {
        return getHash(index - firstIndex / SLICE_SIZE);
      } else if (height >= GROUP_HEIGHT) {
        return getHash(Math.ceilDiv(count, SLICE_SIZE) + height - GROUP_HEIGHT);
      }
      Hash left = getNode(height - 1, 2 * index, leaves);
      return (2 * index + 1) << (height - 1) < entryCount
          ? MerkleTree.hashPair(left, getNode(height - 1, 2 * index + 1, leaves))
          : left;
    }

    private Hash getHash(int hashIndex) {
      int offset = computeHashesOffset(count) + hashIndex * Hash.BYTES;
      return new Hash(
          bytes.getLong(offset),
          bytes.getLong(offset + Long.BYTES),
          bytes.getLong(offset + 2 * Long.BYTES),
          bytes.getLong(offset + 3 * Long.BYTES));
    }
  }
}
