package io.nereid.protocol.audit;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Books;
import io.nereid.protocol.block.SignedHeader;
import io.nereid.protocol.codec.Variant;
import io.nereid.protocol.evidence.CheckpointEvidence;
import org.jspecify.annotations.Nullable;

/** The block at which a cut crosses one zone's chain. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
public sealed interface ZonePosition {
  /** The checkpoint that closed the cut's epoch. */
  @Variant(1)
  @JsonTypeName("checkpoint")
  record Checkpoint(CheckpointEvidence evidence) implements ZonePosition {}

  /** The latest block of a zone that has not closed the epoch. It has no sum tree. */
  @Variant(2)
  @JsonTypeName("latest_block")
  record LatestBlock(SignedHeader block, Books books) implements ZonePosition {}

  /** A zone that has released no block. */
  @Variant(3)
  @JsonTypeName("no_block")
  record NoBlock() implements ZonePosition {}

  /**
   * A zone of which the server has no books that fit the cut, such as one lost with its
   * watchtowers.
   */
  @Variant(4)
  @JsonTypeName("unavailable")
  record Unavailable() implements ZonePosition {}

  default @Nullable BlockHeader findHeader() {
    if (this instanceof Checkpoint checkpoint) {
      return checkpoint.evidence().block().header();
    }
    return this instanceof LatestBlock latest ? latest.block().header() : null;
  }

  default long getHeight() {
    BlockHeader header = findHeader();
    return header == null ? 0 : header.height();
  }

  default Books getBooks(int zoneCount) {
    if (this instanceof Checkpoint checkpoint) {
      return checkpoint.evidence().checkpoint().books();
    }
    return this instanceof LatestBlock latest ? latest.books() : Books.createEmpty(zoneCount);
  }
}
