package io.nereid.watchtower.block;

import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.EntryListCodec;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.merkle.MerkleTree;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * What it takes to read and prove one entry of a stored block without reading the rest: for each
 * group of {@link #GROUP_SIZE} entries, its byte range and the root of its Merkle subtree.
 *
 * @param arrivalIndices the indices of the {@link Entry.Arrival} entries, ascending
 */
public record BlockOutline(SignedHeader header, List<Group> groups, List<Integer> arrivalIndices) {
  private static final int GROUP_HEIGHT = 4;
  public static final int GROUP_SIZE = 1 << GROUP_HEIGHT;

  /** A smaller block is read as a whole, since the header would double its outline's size. */
  static final int MIN_ENTRY_COUNT = 4 * GROUP_SIZE;

  /**
   * The byte range and the Merkle root of one group of entries.
   *
   * @param hasPriorEntry the range starts one entry early, at the debit of a short credit
   * @param checksum of the range, since {@code root} does not cover signatures and openings
   */
  public record Group(int offset, int length, boolean hasPriorEntry, long checksum, Hash root) {}

  /** Outlines {@code block}, whose entries start at {@code offsets} of its {@code payload}. */
  static BlockOutline of(SignedBlock block, MerkleTree tree, byte[] payload, int[] offsets) {
    List<Group> groups = new ArrayList<>();
    for (int first = 0; first < offsets.length; first += GROUP_SIZE) {
      boolean hasPriorEntry = EntryListCodec.isShortCredit(new Decoder(payload, offsets[first], 1));
      int offset = offsets[hasPriorEntry ? first - 1 : first];
      int end = first + GROUP_SIZE < offsets.length ? offsets[first + GROUP_SIZE] : payload.length;
      groups.add(
          new Group(
              offset,
              end - offset,
              hasPriorEntry,
              computeChecksum(payload, offset, end - offset),
              tree.getNode(GROUP_HEIGHT, groups.size())));
    }
    List<Integer> arrivalIndices = new ArrayList<>();
    for (int index = 0; index < offsets.length; index++) {
      if (block.entries().get(index) instanceof Entry.Arrival) {
        arrivalIndices.add(index);
      }
    }
    return new BlockOutline(block.signedHeader(), groups, arrivalIndices);
  }

  public static long computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return checksum.getValue();
  }
}
