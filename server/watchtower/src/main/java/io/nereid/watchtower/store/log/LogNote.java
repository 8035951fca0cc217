package io.nereid.watchtower.store.log;

import io.nereid.peer.watchtower.BlockId;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Variant;
import io.nereid.watchtower.index.RecordArray;

/**
 * A record of the block log that is not a block. A block is stored as it arrived, starting with its
 * format version; the format versions of notes start at 129.
 */
public sealed interface LogNote {
  int FORMAT_VERSION = 129;

  /** The chain up to {@code block} is actionable. */
  @Variant(1)
  record Released(int zone, BlockId block) implements LogNote {}

  /** The books after an actionable block, from which those of later blocks are folded. */
  @Variant(2)
  record BooksAt(int zone, long height, Books books) implements LogNote {}

  /** A peer's copy of an actionable block whose record is corrupt. */
  @Variant(3)
  record Replacement(int zone, long height, Bytes payload) implements LogNote {}

  /** Follows each large block. The block is readable without it, but only as a whole. */
  @Variant(4)
  record Outline(BlockOutline outline) implements LogNote {}

  static boolean isNote(byte[] record) {
    return record[0] < 0;
  }

  static LogNote decode(byte[] record) {
    return Codec.of(LogNote.class).withVersion(FORMAT_VERSION).decode(record);
  }

  default byte[] encode() {
    return Codec.of(LogNote.class).withVersion(FORMAT_VERSION).encode(this);
  }

  /** Returns the index records of this note, which is at {@code position}. */
  default RecordArray indexAt(IndexKeys keys, long position) {
    RecordArray records = new RecordArray(1);
    switch (this) {
      case BooksAt(int zone, long height, _) ->
          records.add(keys.getZoneKey(IndexKeys.Kind.BOOKS, zone, height), position, position, 0);
      case Replacement(int zone, long height, _) ->
          records.add(
              keys.getZoneKey(IndexKeys.Kind.REPLACEMENTS, zone, height), position, position, 0);
      case Released _, Outline _ -> {}
    }
    return records;
  }
}
