package io.nereid.zone.replica;

import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Variant;
import io.nereid.zone.state.Batch;
import io.nereid.zone.state.BatchV1;

/** An entry of a zone's replicated log. A new layout is a new variant. */
sealed interface Command {
  static Codec<Command> getCodec() {
    return Codec.of(Command.class).withVersion(1);
  }

  @Variant(1)
  record ExecuteV1(BatchV1 batch) implements Command {}

  /**
   * One chunk of the {@link ZoneSnapshot} with which a rebuilt zone's log starts. Index 0 starts
   * over, since a leader may have died halfway.
   */
  @Variant(2)
  record LoadChunk(int index, int count, Bytes chunk) implements Command {}

  @Variant(3)
  record Execute(Batch batch) implements Command {}
}
