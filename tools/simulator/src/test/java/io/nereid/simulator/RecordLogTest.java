package io.nereid.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.FileIdentity;
import io.nereid.runtime.disk.ForeignDataException;
import io.nereid.runtime.disk.LocalDisk;
import io.nereid.runtime.disk.RecordLog;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordLogTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final int HEADER_BYTES = 76;
  private static final String FIRST_SEGMENT = "0000000000000000.log";

  private final Simulation simulation = new Simulation(1);
  private final Host host = simulation.addClient("host", _ -> {});

  @Test
  void storedFormatIsFrozen() {
    RecordLog log = openLog();
    log.append(new byte[] {1, 2, 3});
    log.sync();

    byte[] stored = host.getDrive().copyImage().files().get("/" + FIRST_SEGMENT).array();
    assertThat(HexFormat.of().formatHex(stored, 0, HEADER_BYTES + 12))
        .isEqualTo(
            "4e524c47000000020000000000000000000000000000000000000000000000000000000000000000"
                + "e3b0c44298fc1c140000000000000000000000000000000b7eebb2bd16214bbbcade50d4"
                + "0000000b6e13e3e801020300");
  }

  @Test
  void logOfFormatVersion1IsReadAndContinued() {
    String stored =
        "4e524c47000000010000000000000000000000000000000b07245508" + "0000000b3b85e79c01020300";
    host.getDrive().writeFile("/" + FIRST_SEGMENT, new Bytes(HexFormat.of().parseHex(stored)));
    long logId = writeRecords(1).getId();

    RecordLog log = openLog();

    assertThat(log.getId()).isEqualTo(logId);
    assertThat(log.read(0)).containsExactly(1, 2, 3);
    assertThat(log.read(11)).hasSize(17);
  }

  @Test
  void detectsASegmentAndFramesOfAnEarlierLog() {
    writeRecords(12);
    byte[] earlier = host.getDrive().copyImage().files().get("/" + FIRST_SEGMENT).array();
    host.getDrive().wipe();
    writeRecords(12);
    byte[] mixed = host.getDrive().copyImage().files().get("/" + FIRST_SEGMENT).array();
    System.arraycopy(earlier, HEADER_BYTES, mixed, HEADER_BYTES, 100);

    for (byte[] content : List.of(earlier, mixed)) {
      host.getDrive().writeFile("/" + FIRST_SEGMENT, new Bytes(content));
      assertThatThrownBy(() -> openLog().read(0))
          .isInstanceOf(CorruptDataException.class)
          .hasMessageContaining(FIRST_SEGMENT);
    }
  }

  @Test
  void refusesASegmentOfAnotherNetwork() {
    writeRecords(1);
    FileIdentity identity = new FileIdentity(new Hash(1, 0, 0, 0), "");

    assertThatThrownBy(() -> RecordLog.openTolerant(host.getLoop(), host.getDisk(), identity, 100))
        .isInstanceOf(ForeignDataException.class)
        .hasMessageContaining(FIRST_SEGMENT);
  }

  @Test
  void tolerantLogLosesOnlyTheRecordWithACorruptByte() {
    writeRecords(12);
    DiskImage image = host.getDrive().copyImage();

    for (String path : image.files().keySet()) {
      for (int offset = 0; offset < HEADER_BYTES + 4 * 25; offset++) {
        host.getDrive().restoreImage(image);
        host.getDrive().corruptByte(path, offset);
        assertThat(countReadableRecords())
            .as("%s at %d", path, offset)
            .isEqualTo(offset < HEADER_BYTES ? 12 : 11);
      }
    }
  }

  @Test
  void tolerantLogLosesOnlyTheRecordsOfAMissingSegment() {
    writeRecords(12);
    DiskImage image = host.getDrive().copyImage();

    for (String path : image.files().keySet()) {
      host.getDrive().restoreImage(image);
      host.getDrive().deleteFile(path);
      assertThat(countReadableRecords()).as(path).isEqualTo(8);
    }
  }

  private int countReadableRecords() {
    RecordLog log = RecordLog.openTolerant(host.getLoop(), host.getDisk(), FileIdentity.NONE, 100);
    int recordCount = 0;
    for (long position = 0; position < log.getEndPosition(); ) {
      try {
        position = RecordLog.getNextPosition(position, log.read(position));
        recordCount++;
      } catch (CorruptDataException e) {
        position = log.findNextRecord(position);
      }
    }
    return recordCount;
  }

  @Test
  void flushesDuringOneSyncShareTheNext() {
    RecordLog log = openLog();
    List<Long> durablePositions = new ArrayList<>();
    for (int i = 0; i < 50; i++) {
      log.append(new byte[2]);
      log.flush(() -> durablePositions.add(log.getDurablePosition()));
    }
    assertThat(log.isDurable()).isFalse();
    assertThat(log.getUnsyncedBytes()).isEqualTo(500);

    simulation.runUntil(() -> durablePositions.size() == 50, TIMEOUT);

    assertThat(durablePositions).containsOnly(500L);
    assertThat(log.isDurable()).isTrue();
  }

  @Test
  void flushOfADurableLogCallsBackInALaterTask() {
    AtomicBoolean called = new AtomicBoolean();
    openLog().flush(() -> called.set(true));
    assertThat(called).isFalse();

    simulation.runUntil(called::get, TIMEOUT);
  }

  @Test
  void detectsEveryCorruptByteOfSyncedData() {
    writeRecords(12);
    DiskImage image = host.getDrive().copyImage();
    assertThat(image.files()).hasSize(3);
    for (String path : image.files().keySet()) {
      for (int offset = 0; offset < HEADER_BYTES + 4 * 25; offset++) {
        host.getDrive().restoreImage(image);
        host.getDrive().corruptByte(path, offset);

        assertThatThrownBy(() -> openLog().replay(0, (_, _) -> {}), "%s at %d", path, offset)
            .isInstanceOf(CorruptDataException.class);
      }
    }
  }

  @Test
  void detectsAShortenedSegment() {
    writeRecords(3);
    host.getDisk().open(FIRST_SEGMENT).truncate(HEADER_BYTES + 2 * 25);

    assertThatThrownBy(this::openLog).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void detectsAMissingMiddleSegment() {
    writeRecords(12);
    host.getDisk().delete(host.getDisk().listFiles().get(1));

    assertThatThrownBy(this::openLog).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void deletesOnlyWholeSegments() {
    RecordLog log = writeRecords(12);
    log.deleteBefore(175);
    simulation.runFor(TIMEOUT);
    assertThat(log.getStartPosition()).isEqualTo(100);
    assertThatThrownBy(() -> log.read(75)).hasMessage("position is 75, expected 100 to 299");
    assertThatThrownBy(() -> log.truncateFrom(150)).isInstanceOf(IllegalArgumentException.class);

    log.deleteBefore(300);
    simulation.runFor(TIMEOUT);
    assertThat(host.getDisk().listFiles()).hasSize(1);
    assertThat(openLog().getEndPosition()).isEqualTo(300);
  }

  @Test
  void neverSyncsAgainAfterAFailure() {
    RecordLog log = openLog();
    log.append(new byte[1]);
    host.getDrive().setFull(true);
    assertThatThrownBy(log::sync).isInstanceOf(UncheckedIOException.class);

    host.getDrive().setFull(false);
    assertThatThrownBy(log::sync).isInstanceOf(UncheckedIOException.class);
    assertThat(log.isDurable()).isFalse();
  }

  @Test
  void largeWritesAreNotPadded() {
    RecordLog log = RecordLog.open(host.getLoop(), host.getDisk());
    syncLargeRecords(log);

    assertThat(host.getDisk().open(FIRST_SEGMENT).size())
        .isEqualTo(HEADER_BYTES + log.getEndPosition());
  }

  @Test
  void standaloneLogDetectsDamageToItsLastLargeWrite() {
    RecordLog log = RecordLog.open(host.getLoop(), host.getDisk());
    syncLargeRecords(log);
    host.getDisk().open(FIRST_SEGMENT).truncate(log.getEndPosition());

    assertThatThrownBy(this::openLog).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void replicatedLogKeepsSyncedRecordsAboveItsWatermark() {
    RecordLog log = openReplicatedLog();
    syncLargeRecords(log);
    byte[] stored = host.getDrive().copyImage().files().get("/" + FIRST_SEGMENT).array();
    long watermark = ByteBuffer.wrap(stored).getLong(HEADER_BYTES - 20);

    assertThat(log.getEndPosition() - watermark).isBetween(1L, 256L << 10);
    assertThat(openReplicatedLog().getEndPosition()).isEqualTo(log.getEndPosition());
  }

  private RecordLog openReplicatedLog() {
    return RecordLog.openReplicated(host.getLoop(), host.getDisk(), FileIdentity.NONE, 1 << 20);
  }

  private static void syncLargeRecords(RecordLog log) {
    for (int i = 0; i < 50; i++) {
      log.append(new byte[10_000]);
      log.sync();
    }
  }

  @Test
  void anIdleLogStaysSmall() {
    writeRecords(1);

    assertThat(host.getDrive().getUsedBytes()).isLessThan(8 << 10);
  }

  @Test
  void appendsTruncationsAndReadsRaceWithSyncsOnARealDisk(@TempDir Path directory) {
    NavigableMap<Long, Bytes> expected = new TreeMap<>();
    try (RecordLog log = RecordLog.open(host.getLoop(), new LocalDisk(directory), 20_000)) {
      Random random = new Random(1);
      CompletableFuture<Void> sync = CompletableFuture.runAsync(log::sync);
      for (int i = 0; i < 5_000; i++) {
        byte[] record = new byte[random.nextInt(200)];
        random.nextBytes(record);
        expected.put(log.append(record), new Bytes(record));
        long position = expected.floorKey(Math.max(0, expected.lastKey() - random.nextInt(3000)));
        assertThat(log.read(position)).isEqualTo(expected.get(position).array());
        if (random.nextInt(40) == 0) {
          log.truncateFrom(position);
          expected.tailMap(position).clear();
        }
        if (i % 25 == 0) {
          sync.join();
          sync = CompletableFuture.runAsync(log::sync);
        }
      }
      sync.join();
      log.sync();
    }

    Map<Long, Bytes> recovered = new TreeMap<>();
    try (RecordLog log = RecordLog.open(host.getLoop(), new LocalDisk(directory))) {
      log.replay(0, (position, record) -> recovered.put(position, new Bytes(record)));
    }
    assertThat(recovered).isEqualTo(expected);
  }

  private RecordLog openLog() {
    return RecordLog.open(host.getLoop(), host.getDisk(), 100);
  }

  /** Writes frames of 25 bytes, four to a segment. */
  private RecordLog writeRecords(int recordCount) {
    RecordLog log = openLog();
    for (int i = 0; i < recordCount; i++) {
      log.append(new byte[17]);
    }
    log.sync();
    return log;
  }
}
