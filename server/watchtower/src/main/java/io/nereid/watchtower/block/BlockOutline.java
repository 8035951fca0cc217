package io.nereid.watchtower.block;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.merkle.MerkleTree;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The layout of a block's outline, with which one entry is read and proved without the rest. Each
 * group of 16 entries has its own checksum and a computable offset, so it is read alone.
 *
 * <pre>
 * outline = entry count, groups
 * group   = checksum, checksum of the block's header, index of the last arrival before the group,
 *           bit mask of its arrivals, (offset, checksum) of each entry, end of the last entry,
 *           leaves, nodes of height 2, path from the group's root to the block's
 * </pre>
 *
 * <p>The nodes of heights 1 and 3 cost a hash each, and storing them would add half to the size
 * (journal/history-pages.md). Entries need checksums, since a leaf covers neither the signature nor
 * the opening.
 */
public record BlockOutline(Hash networkId, int zone, long height, int entryCount) {
  private static final int GROUP_HEIGHT = 4;
  public static final int GROUP_SIZE = 1 << GROUP_HEIGHT;

  /** The format version and the signed header, with which an encoded block starts. */
  public static final int HEADER_BYTES = 237;

  /** No block with more entries fits a record of the log. It keeps offsets from overflowing. */
  public static final int MAX_ENTRY_COUNT = 1 << 24;

  private static final int STORED_NODE_HEIGHT = 2;
  private static final int HEADER_CHECKSUM_OFFSET = Integer.BYTES;
  private static final int PRIOR_ARRIVAL_OFFSET = 2 * Integer.BYTES;
  private static final int ARRIVAL_MASK_OFFSET = 3 * Integer.BYTES;
  private static final int ENTRIES_OFFSET = 4 * Integer.BYTES;
  private static final int ENTRY_BYTES = 2 * Integer.BYTES;

  /** Outlines {@code block}, whose entries start at {@code offsets} of its {@code payload}. */
  static Bytes encode(SignedBlock block, MerkleTree tree, byte[] payload, int[] offsets) {
    BlockHeader header = block.header();
    BlockOutline outline =
        new BlockOutline(header.networkId(), header.zone(), header.height(), offsets.length);
    int groupCount = Math.ceilDiv(offsets.length, GROUP_SIZE);
    int lastGroup = Math.max(0, groupCount - 1);
    ByteBuffer out =
        ByteBuffer.allocate(outline.getGroupOffset(lastGroup) + outline.getGroupBytes(lastGroup));
    out.putInt(offsets.length);
    int headerChecksum = computeChecksum(payload, 0, HEADER_BYTES);
    int lastArrival = -1;
    for (int group = 0; group <= lastGroup; group++) {
      int start = out.position();
      int first = group * GROUP_SIZE;
      int end = first + outline.countEntries(group);
      out.putInt(0).putInt(headerChecksum).putInt(lastArrival).putInt(0);
      int arrivalMask = 0;
      for (int index = first; index < end; index++) {
        int entryEnd = index + 1 < offsets.length ? offsets[index + 1] : payload.length;
        out.putInt(offsets[index]);
        out.putInt(computeChecksum(payload, offsets[index], entryEnd - offsets[index]));
        if (block.entries().get(index) instanceof Entry.Arrival) {
          arrivalMask |= 1 << (index - first);
          lastArrival = index;
        }
      }
      out.putInt(end < offsets.length ? offsets[end] : payload.length);
      outline.writeNodes(out, tree, first, end);
      out.putInt(start + ARRIVAL_MASK_OFFSET, arrivalMask);
      out.putInt(start, outline.computeGroupChecksum(group, out.array(), start));
    }
    return new Bytes(out.array());
  }

  private void writeNodes(ByteBuffer out, MerkleTree tree, int first, int end) {
    for (int nodeHeight : new int[] {0, STORED_NODE_HEIGHT}) {
      for (int index = first; index < end; index += 1 << nodeHeight) {
        writeHash(out, tree.getNode(nodeHeight, index >> nodeHeight));
      }
    }
    for (int nodeHeight = GROUP_HEIGHT; nodeHeight < getTreeHeight(); nodeHeight++) {
      int sibling = (first >> nodeHeight) ^ 1;
      writeHash(out, hasNode(nodeHeight, sibling) ? tree.getNode(nodeHeight, sibling) : Hash.ZERO);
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

  public int getGroupOffset(int group) {
    return Integer.BYTES + group * getGroupBytes(0);
  }

  public int getGroupBytes(int group) {
    int count = countEntries(group);
    int hashCount = count + countStoredNodes(count) + Math.max(0, getTreeHeight() - GROUP_HEIGHT);
    return getLeavesOffset(count) + hashCount * Hash.BYTES;
  }

  /** Returns whether {@code group} of this very block is at {@code offset} of {@code bytes}. */
  public boolean isGroupAt(int group, byte[] bytes, int offset) {
    return offset + getGroupBytes(group) <= bytes.length
        && ByteBuffer.wrap(bytes).getInt(offset) == computeGroupChecksum(group, bytes, offset);
  }

  /** Wraps bytes that have passed {@link #isGroupAt}. */
  public Group wrapGroup(int group, byte[] bytes, int offset) {
    return new Group(this, group, ByteBuffer.wrap(bytes, offset, getGroupBytes(group)).slice());
  }

  /** Covers the block's identity, since the log's own checksum covers only whole records. */
  private int computeGroupChecksum(int group, byte[] bytes, int offset) {
    ByteBuffer identity = ByteBuffer.allocate(Hash.BYTES + Long.BYTES + 3 * Integer.BYTES);
    writeHash(identity, networkId);
    identity.putInt(zone).putLong(height).putInt(entryCount).putInt(group);
    CRC32C checksum = new CRC32C();
    checksum.update(identity.array());
    checksum.update(bytes, offset + Integer.BYTES, getGroupBytes(group) - Integer.BYTES);
    return (int) checksum.getValue();
  }

  private int countEntries(int group) {
    return Math.min(GROUP_SIZE, entryCount - group * GROUP_SIZE);
  }

  private static int countStoredNodes(int leafCount) {
    return Math.ceilDiv(leafCount, 1 << STORED_NODE_HEIGHT);
  }

  private static int getLeavesOffset(int leafCount) {
    return ENTRIES_OFFSET + leafCount * ENTRY_BYTES + Integer.BYTES;
  }

  private int getTreeHeight() {
    return Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(0, entryCount - 1));
  }

  private boolean hasNode(int nodeHeight, int index) {
    return index << nodeHeight < entryCount;
  }

  /** One group of {@code outline}. Its methods take the index of an entry in the block. */
  public record Group(BlockOutline outline, int groupIndex, ByteBuffer bytes) {
    public int getHeaderChecksum() {
      return bytes.getInt(HEADER_CHECKSUM_OFFSET);
    }

    public int getEntryOffset(int index) {
      return bytes.getInt(locateEntry(index));
    }

    public int getEntryChecksum(int index) {
      return bytes.getInt(locateEntry(index) + Integer.BYTES);
    }

    public int getEntryBytes(int index) {
      return bytes.getInt(locateEntry(index) + ENTRY_BYTES) - getEntryOffset(index);
    }

    /** Returns the index of the last {@link Entry.Arrival} before {@code index}, or -1. */
    public int findArrivalIndex(int index) {
      int earlierMask = bytes.getInt(ARRIVAL_MASK_OFFSET) & ((1 << (index % GROUP_SIZE)) - 1);
      return earlierMask == 0
          ? bytes.getInt(PRIOR_ARRIVAL_OFFSET)
          : groupIndex * GROUP_SIZE + Integer.SIZE - 1 - Integer.numberOfLeadingZeros(earlierMask);
    }

    /** See {@link MerkleTree#getPath}. */
    public List<Hash> getPath(int index) {
      int treeHeight = outline.getTreeHeight();
      List<Hash> path = new ArrayList<>(treeHeight);
      for (int nodeHeight = 0; nodeHeight < treeHeight; nodeHeight++) {
        int sibling = (index >> nodeHeight) ^ 1;
        if (outline.hasNode(nodeHeight, sibling)) {
          path.add(getNode(nodeHeight, sibling));
        }
      }
      return path;
    }

    /** From the height of the group's root on, {@code index} must be on the group's path. */
    private Hash getNode(int nodeHeight, int index) {
      int count = outline.countEntries(groupIndex);
      if (nodeHeight >= GROUP_HEIGHT) {
        return getHash(count + countStoredNodes(count) + nodeHeight - GROUP_HEIGHT);
      }
      if (nodeHeight % STORED_NODE_HEIGHT == 0) {
        return getHash((nodeHeight == 0 ? 0 : count) + index % (GROUP_SIZE >> nodeHeight));
      }
      Hash left = getNode(nodeHeight - 1, 2 * index);
      return outline.hasNode(nodeHeight - 1, 2 * index + 1)
          ? MerkleTree.hashPair(left, getNode(nodeHeight - 1, 2 * index + 1))
          : left;
    }

    private Hash getHash(int hashIndex) {
      int offset = getLeavesOffset(outline.countEntries(groupIndex)) + hashIndex * Hash.BYTES;
      return new Hash(
          bytes.getLong(offset),
          bytes.getLong(offset + Long.BYTES),
          bytes.getLong(offset + 2 * Long.BYTES),
          bytes.getLong(offset + 3 * Long.BYTES));
    }

    private static int locateEntry(int index) {
      return ENTRIES_OFFSET + index % GROUP_SIZE * ENTRY_BYTES;
    }
  }
}
