package io.nereid.zone.replica;

import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Variant;

/** One log entry of a zone's move; see {@link MoveRecord}. A step out of turn changes nothing. */
sealed interface MoveStep {
  /** Starts the copy, or starts it again, with a state at {@code height}. */
  @Variant(1)
  record StartCopy(int generation, long height, int chunkCount) implements MoveStep {}

  @Variant(2)
  record StateChunk(Bytes chunk) implements MoveStep {}

  /** A piece of the encoded blocks up to {@code lastHeight}. Index 0 discards earlier pieces. */
  @Variant(3)
  record BlockPart(long lastHeight, int index, int count, Bytes part) implements MoveStep {}

  @Variant(4)
  record Adopt(MoveRecord.Handover handover) implements MoveStep {}

  @Variant(5)
  record HandOver(int generation, int targetGroup) implements MoveStep {}

  @Variant(6)
  record Finish() implements MoveStep {}

  /** Deletes a copy, or the state of a key generation below {@code generation}. */
  @Variant(7)
  record Discard(int generation) implements MoveStep {}
}
