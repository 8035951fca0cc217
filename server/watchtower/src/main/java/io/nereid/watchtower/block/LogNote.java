package io.nereid.watchtower.block;

import io.nereid.peer.watchtower.BlockId;
import io.nereid.peer.watchtower.QueryTopics.StoredRevocation;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Variant;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.CreditRecord;
import io.nereid.protocol.evidence.Inclusion;
import io.nereid.protocol.evidence.StateRecord;
import java.util.List;
import java.util.Map;

/**
 * A record of the block log that is not a block. Like a {@link BlockRecord}, it starts with its
 * format version; those of notes start at 129.
 */
public sealed interface LogNote {
  int FORMAT_VERSION = 131;

  /** Where the bytes of an outline start in its note: after the version, variant and length. */
  int OUTLINE_OFFSET = 2 + Integer.BYTES;

  /** The chain up to {@code block} is actionable. */
  @Variant(1)
  record Released(int zone, BlockId block) implements LogNote {}

  /** The books after an actionable block, at which a replay can resume its chain. */
  @Variant(2)
  record BooksAt(int zone, long height, Books books) implements LogNote {}

  /** A copy of an actionable block whose record is corrupt, or was deleted with its segment. */
  @Variant(3)
  record Replacement(int zone, long height, Bytes payload) implements LogNote {}

  /** Followed each large block up to format version 130. A scan of the log skips it. */
  @Variant(4)
  record OutlineV1(SignedHeader header, List<GroupV1> groups, List<Integer> arrivalIndices)
      implements LogNote {}

  record GroupV1(int offset, int length, boolean hasPriorEntry, long checksum, Hash root) {}

  /** The {@link BlockOutline} of a block that an earlier release stored. */
  @Variant(7)
  record ConvertedOutline(Bytes outline, int zone, long height) implements LogNote {}

  /** A revocation in a sealed zone, which signs no block for it. It never leaves the log. */
  @Variant(5)
  record SealedRevocation(StoredRevocation stored) implements LogNote {}

  /** The last element of a channel's chain, retained when its block left the log. */
  sealed interface Evidence {
    Inclusion getInclusion();
  }

  /** The {@link Evidence} of a state chain. */
  @Variant(10)
  record LatestState(StateRecord state) implements LogNote, Evidence {
    @Override
    public Inclusion getInclusion() {
      return state.state().debit().inclusion();
    }
  }

  /** The {@link Evidence} of a credit chain. */
  @Variant(11)
  record LatestCredit(CreditRecord credit) implements LogNote, Evidence {
    @Override
    public Inclusion getInclusion() {
      return credit.credit().inclusion();
    }
  }

  static boolean isNote(byte[] record) {
    return record[0] < 0;
  }

  static LogNote decode(byte[] record) {
    // The earlier versions only lack some variants.
    Codec<LogNote> codec = Codec.of(LogNote.class);
    return codec
        .withVersion(FORMAT_VERSION, Map.of(129, codec::read, 130, codec::read))
        .decode(record);
  }

  default byte[] encode() {
    return Codec.of(LogNote.class).withVersion(FORMAT_VERSION).encode(this);
  }
}
