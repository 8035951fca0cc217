package io.nereid.zone.replica;

import io.nereid.peer.watchtower.ZoneSnapshot;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Variant;
import io.nereid.zone.state.BatchV1;
import io.nereid.zone.state.BatchV2;
import io.nereid.zone.state.ZoneBatch;
import java.util.List;

/** An entry of a group's replicated log. A new layout is a new variant. */
sealed interface Command {
  static Codec<Command> getCodec() {
    return Codec.of(Command.class).withVersion(1);
  }

  /** Of the first release, whose logs had one zone and one key generation each. */
  @Variant(1)
  record ExecuteV1(BatchV1 batch) implements Command {}

  @Variant(2)
  record LoadChunkV1(int index, int count, Bytes chunk) implements Command {}

  @Variant(3)
  record ExecuteV2(List<BatchV2> batches) implements Command {}

  /** At most one batch for each zone. */
  @Variant(6)
  record Execute(List<ZoneBatch> batches) implements Command {}

  /**
   * One chunk of the {@link ZoneSnapshot} at the cut from which {@code generation} starts. Index 0
   * discards the zone's state, and starts over if a leader died halfway.
   */
  @Variant(4)
  record LoadChunk(int zone, int generation, int index, int count, Bytes chunk)
      implements Command {}

  /** The encoding of an {@link Execute}. */
  @Variant(5)
  record CompressedExecute(Compressed execute) implements Command {}

  /** A step of the move {@code number} of {@code zone}. */
  @Variant(7)
  record Move(int zone, long number, MoveStep step) implements Command {}
}
