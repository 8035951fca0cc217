package io.nereid.zone.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Hash;
import io.nereid.replication.ReplicatedLog;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class RefusalTableTest {
  /** A rebuild writes the whole table as one chunk of a snapshot. */
  @Test
  void fullTableFitsOneLogCommand() {
    Entry.Refusal refusal = new Entry.Refusal(Hash.ZERO, 1, RefusalReason.EXPIRED);
    byte[] chunk =
        Codec.of(Entry.Refusal.class)
            .toListCodec()
            .encode(Collections.nCopies(RefusalTable.MAX_SIZE, refusal));

    assertThat(chunk.length).isLessThan(ReplicatedLog.MAX_COMMAND_BYTES - 64);
  }
}
