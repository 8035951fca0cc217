package io.nereid.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.FileIdentity;
import io.nereid.runtime.disk.RecordLog;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An irreplaceable log rebuilds a damaged header only if that can lose no record. */
class SegmentHeaderRepairTest {
  private static final int HEADER_BYTES = 76;
  private static final int FRAME_BYTES = 25;

  private final Host host = new Simulation(1).addClient("host", _ -> {});
  private final SimulatedDrive drive = host.getDrive();
  private final Map<Long, byte[]> records = new LinkedHashMap<>();
  private List<String> paths = List.of();

  /** Writes three segments of four records. */
  @BeforeEach
  void writeRecords() {
    RecordLog log = RecordLog.open(host.getLoop(), host.getDisk(), 4 * FRAME_BYTES);
    for (int index = 0; index < 12; index++) {
      byte[] record = new byte[FRAME_BYTES - 8];
      Arrays.fill(record, (byte) (index + 1));
      records.put(log.append(record), record);
      log.sync();
    }
    paths = drive.listPaths();
    assertThat(paths).hasSize(3);
  }

  @Test
  void keepsEveryRecordAfterAFlipOfAnyByteOfAnyHeader() {
    DiskImage intact = drive.copyImage();
    for (String path : paths) {
      for (int offset = 0; offset < HEADER_BYTES; offset++) {
        drive.restoreImage(intact);
        drive.corruptByte(path, offset);

        RecordLog log = openLog();

        assertThat(log.getEndPosition()).isEqualTo(12L * FRAME_BYTES);
        records.forEach((position, record) -> assertThat(log.read(position)).isEqualTo(record));
        assertThat(readFile(path).array())
            .startsWith(Arrays.copyOf(intact.files().get(path).array(), HEADER_BYTES));
      }
    }
  }

  @Test
  void refusesALastSegmentThatHasADamagedRecordToo() {
    DiskImage intact = drive.copyImage();
    for (int offset = 0; offset < 4 * FRAME_BYTES; offset++) {
      drive.restoreImage(intact);
      drive.corruptByte(paths.getLast(), 10);
      drive.corruptByte(paths.getLast(), HEADER_BYTES + offset);

      assertRefusalChangesNothing();
    }
  }

  @Test
  void refusesALastSegmentOfZerosAlsoBesideABackup() {
    Bytes content = readFile(paths.getLast());
    drive.writeFile(paths.getLast(), new Bytes(new byte[content.size()]));
    assertRefusalChangesNothing();

    drive.writeFile(paths.getLast() + ".backup", content);
    assertRefusalChangesNothing();
  }

  private void assertRefusalChangesNothing() {
    Bytes damaged = readFile(paths.getLast());
    assertThatThrownBy(this::openLog)
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining(paths.getLast());
    assertThat(readFile(paths.getLast())).isEqualTo(damaged);
  }

  private RecordLog openLog() {
    return RecordLog.openIrreplaceable(host.getLoop(), host.getDisk(), FileIdentity.NONE);
  }

  private Bytes readFile(String path) {
    return drive.copyImage().files().get(path);
  }
}
