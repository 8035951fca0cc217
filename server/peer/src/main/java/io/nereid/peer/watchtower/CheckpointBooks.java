package io.nereid.peer.watchtower;

import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.codec.MalformedException;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Omits the books of a checkpoint's block for a watchtower that has the block before it, whose
 * books are the same. They take 48 bytes a zone, and would be most of an idle network's traffic.
 * The watchtower verifies the restored block like any other.
 */
public final class CheckpointBooks {
  /** Stands for books that the receiver has. */
  public static final Books OMITTED = Books.createEmpty(1);

  private CheckpointBooks() {}

  /** Returns the encoded block, with {@link #OMITTED} as its books if it is a checkpoint. */
  static byte[] omitBooks(BlockHeader header, byte[] payload) {
    return replaceBooks(header, payload, _ -> OMITTED);
  }

  /** Reverses {@link #omitBooks}, given the books after the previous block. */
  public static byte[] restoreBooks(BlockHeader header, byte[] payload, Books priorBooks) {
    return replaceBooks(header, payload, books -> books.equals(OMITTED) ? priorBooks : books);
  }

  public static Entry.Checkpoint withBooks(Entry.Checkpoint checkpoint, Books books) {
    return new Entry.Checkpoint(checkpoint.nextEpoch(), checkpoint.titlesRoot(), books);
  }

  private static byte[] replaceBooks(
      BlockHeader header, byte[] payload, UnaryOperator<Books> replacer) {
    if (header.entryCount() != 1) {
      return payload;
    }
    try {
      SignedBlock block = ReleaseTopics.BLOCKS.codec().decode(payload);
      if (block.entries().size() == 1
          && block.entries().getFirst() instanceof Entry.Checkpoint checkpoint) {
        Entry replaced = withBooks(checkpoint, replacer.apply(checkpoint.books()));
        return BlockReleaser.encodeBlock(new SignedBlock(block.signedHeader(), List.of(replaced)));
      }
      return payload;
    } catch (MalformedException e) {
      return payload; // The watchtower's verification rejects it.
    }
  }
}
