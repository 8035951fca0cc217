package io.nereid.watchtower.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.peer.watchtower.BlockReleaser;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.watchtower.block.BlockRecord;
import io.nereid.watchtower.block.DecodedBlock;
import java.util.List;
import org.junit.jupiter.api.Test;

class BlockRecordTest {
  private final ScriptedZone zone = new StoreFixture(1).zones.getFirst();

  @Test
  void checkpointIsRestoredOnlyFromItsOwnBase() {
    DecodedBlock base = decodeBlock(zone.signCheckpoint(1));
    DecodedBlock payments = decodeBlock(zone.signPayments(5));
    DecodedBlock checkpoint = decodeBlock(zone.signCheckpoint(2));
    byte[] record = BlockRecord.encodeCheckpoint(checkpoint, base, 7);

    assertThat(BlockRecord.decodePayload(record, _ -> base.record().array()))
        .isEqualTo(checkpoint.payload().array());
    for (byte[] other :
        List.of(
            payments.record().array(), checkpoint.record().array(), record, new byte[] {-125})) {
      assertThatThrownBy(() -> BlockRecord.decodePayload(record, _ -> other))
          .isInstanceOf(CorruptDataException.class)
          .hasMessageContaining("position 7");
    }
  }

  private static DecodedBlock decodeBlock(ProvenBlock block) {
    return DecodedBlock.decode(BlockReleaser.encodeBlock(block.getBlock()));
  }
}
