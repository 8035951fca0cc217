package io.nereid.zone.state;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.merkle.MerkleTree;
import java.util.List;

/**
 * A committed block before it is signed, with the books after it.
 *
 * @param creditHashes see {@link ProvenBlock#ProvenBlock(SignedBlock, MerkleTree, List)}
 */
public record Block(
    BlockHeader header,
    List<Entry> entries,
    Books books,
    MerkleTree tree,
    List<Hash> creditHashes) {
  public ProvenBlock sign(SigningKey key) {
    return new ProvenBlock(new SignedBlock(header.sign(key), entries), tree, creditHashes);
  }
}
