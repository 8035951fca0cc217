package io.nereid.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.LocalDisk;
import io.nereid.runtime.disk.RecordLog;
import java.io.UncheckedIOException;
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
  private static final String FIRST_SEGMENT = "0000000000000000.log";

  private final Simulation simulation = new Simulation(1);
  private final Host host = simulation.addClient("host", _ -> {});

  @Test
  void storedFormatIsFrozen() {
    RecordLog log = openLog();
    log.append(new byte[] {1, 2, 3});
    log.sync();

    byte[] stored = host.getDrive().copyImage().files().get("/" + FIRST_SEGMENT).array();
    assertThat(HexFormat.of().formatHex(stored, 0, 40))
        .isEqualTo(
            "4e524c47000000010000000000000000000000000000000b07245508"
                + "0000000b3b85e79c01020300");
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
      for (int offset = 0; offset < 28 + 4 * 25; offset++) {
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
    host.getDisk().open(FIRST_SEGMENT).truncate(28 + 2 * 25);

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
