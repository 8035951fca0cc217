package io.nereid.zone.state;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.merkle.MerkleTree;
import java.util.List;

/** A committed block before it is signed, with the books after it. */
public record Block(BlockHeader header, List<Entry> entries, Books books, MerkleTree tree) {
  public ProvenBlock sign(SigningKey key) {
    return new ProvenBlock(new SignedBlock(header.sign(key), entries), tree);
  }
}
