package io.nereid.watchtower.store;

import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.EntryListCodec;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.merkle.MerkleTree;
import java.util.AbstractList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * A block's Merkle tree and the byte offsets of its entries. With it, evidence for one entry needs
 * neither the other entries decoded nor anything hashed. Immutable.
 */
final class BlockOutline {
  /** Two tree nodes with their references and indices, and an offset. */
  private static final int HEAP_BYTES_PER_ENTRY = 112;

  private static final int FIXED_HEAP_BYTES = 1_024;

  private final SignedHeader header;
  private final int[] offsets;
  private final MerkleTree tree;

  /** Outlines {@code payload}, which was verified before it was stored. */
  BlockOutline(byte[] payload) {
    Decoder in = new Decoder(payload);
    this.header = DecodedBlock.HEADER_CODEC.read(in);
    this.offsets = new int[in.readLength()];
    Hash[] leaves = new Hash[offsets.length];
    Entry entry = null;
    for (int i = 0; i < leaves.length; i++) {
      offsets[i] = in.position();
      entry = EntryListCodec.readEntry(in, entry);
      leaves[i] = entry.computeLeaf();
    }
    this.tree = MerkleTree.fromLeaves(leaves);
  }

  long estimateHeapBytes() {
    return FIXED_HEAP_BYTES + (long) HEAP_BYTES_PER_ENTRY * offsets.length;
  }

  /** Returns the block of {@code payload}, whose entries are decoded on first use. */
  ProvenBlock openBlock(byte[] payload) {
    AtomicReferenceArray<Entry> decoded = new AtomicReferenceArray<>(offsets.length);
    List<Entry> entries =
        new AbstractList<>() {
          @Override
          public Entry get(int index) {
            Entry entry = decoded.get(index);
            if (entry == null) {
              int offset = offsets[index];
              Decoder in = new Decoder(payload, offset, payload.length - offset);
              entry =
                  EntryListCodec.readEntry(
                      in, EntryListCodec.isShortCredit(in) ? get(index - 1) : null);
              decoded.set(index, entry);
            }
            return entry;
          }

          @Override
          public int size() {
            return offsets.length;
          }
        };
    return new ProvenBlock(new SignedBlock(header, entries), tree);
  }
}
