package io.nereid.client.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.client.store.KeyValueLog.TrieKey;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.disk.AtomicFile;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.RecordLog;
import io.nereid.simulator.DiskImage;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyValueLogTest {
  private static final int SEGMENT_BYTES = 32 << 10;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private KeyValueLog log;
  private Compactor compactor;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void recoversExactlyOneCommitAfterPowerLoss(long seed) {
    Simulation simulation = new Simulation(seed);
    RandomGenerator random = simulation.getRandom();
    Host host =
        simulation.addClient(
            "wallet",
            started ->
                log =
                    new KeyValueLog(
                        started.getLoop(), started.getDisk(), KeyValueLog.DEFAULT_SEGMENT_BYTES));
    Map<TrieKey, Long> expected = new HashMap<>();
    TrieKey roundKey = TrieKey.ofName("round");

    for (long round = 1; round <= 40; round++) {
      Map<TrieKey, Long> changes = new LinkedHashMap<>(Map.of(roundKey, round));
      for (int i = 0; i < 300; i++) {
        changes.put(createKey(random.nextInt(3_000)), random.nextLong(1_000));
      }
      changes.forEach((key, value) -> log.put(key, Long.class, value));
      boolean[] durable = new boolean[1];
      host.injectDiskFault(random.nextInt(8), Host::losePower);
      log.commit(() -> durable[0] = true);
      simulation.runFor(Duration.ofSeconds(1));
      host.injectDiskFault(Integer.MAX_VALUE, Host::losePower);
      host.restart();

      boolean committed = Objects.equals(log.get(roundKey, Long.class), round);
      assertThat(committed || !durable[0]).as("a reported commit survives").isTrue();
      if (committed) {
        expected.putAll(changes);
      }
      for (int i = 0; i < 3_000; i++) {
        assertThat(log.get(createKey(i), Long.class)).isEqualTo(expected.get(createKey(i)));
      }
    }
    assertThat(expected).hasSizeGreaterThan(1_000);
  }

  @Test
  void rangesListEachNamedValueOnce() {
    Simulation simulation = new Simulation(1);
    simulation.addClient("wallet", this::openLog);
    Map<TrieKey, Long> expected = new HashMap<>();
    for (int round = 0; round < 2; round++) {
      for (int i = 0; i < 20_000; i++) {
        TrieKey key = TrieKey.ofName("key" + simulation.getRandom().nextInt(20_000));
        expected.put(key, simulation.getRandom().nextLong(Long.MAX_VALUE));
        log.put(key, Long.class, expected.get(key));
        log.put(TrieKey.ofSequence(2, i), Long.class, 0L);
      }
      log.startPass();
      log.movePrefix(log.readPrefix(_ -> false));
    }

    assertThat(
            IntStream.range(0, KeyValueLog.NAME_RANGE_COUNT)
                .boxed()
                .flatMap(range -> log.listNamedValues(range).stream())
                .map(value -> Codec.of(Long.class).decode(value.array()))
                .sorted())
        .isEqualTo(expected.values().stream().sorted().toList());
  }

  @Test
  void opensWithoutReadingOldRecords() {
    Simulation simulation = new Simulation(1);
    Host host =
        simulation.addClient(
            "wallet",
            started ->
                log =
                    new KeyValueLog(
                        started.getLoop(), started.getDisk(), KeyValueLog.DEFAULT_SEGMENT_BYTES));
    for (int i = 0; i < 100; i++) {
      log.put(createKey(i), Bytes.class, new Bytes(new byte[20_000]));
      log.commit(() -> {});
      simulation.runFor(Duration.ofMillis(100));
    }
    host.crash();
    host.getDrive().corruptByte(findFirstSegment(host), 15_000);
    host.start();

    assertThat(log.get(createKey(99), Bytes.class).size()).isEqualTo(20_000);
    assertThatThrownBy(() -> log.get(createKey(0), Bytes.class))
        .isInstanceOf(CorruptDataException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void compactionSurvivesStopAtEveryDiskOperation(boolean losePower) {
    Simulation simulation = new Simulation(1);
    Host host = simulation.addClient("wallet", this::openLog);
    Map<TrieKey, Long> expected = writeRandomEntries(simulation, 10_000);
    expected.keySet().removeIf(KeyValueLogTest::isObsolete);
    host.crash();
    DiskImage image = host.getDrive().copyImage();
    long initialBytes = host.getDrive().getUsedBytes();

    int operationCount = 0;
    for (boolean stopped = true; stopped; operationCount++) {
      host.getDrive().restoreImage(image);
      host.start();
      host.injectDiskFault(operationCount, losePower ? Host::losePower : Host::crash);
      CompletableFuture<Void> pass = compactor.runFullPass();
      simulation.runUntil(() -> pass.isDone() || !host.isRunning(), TIMEOUT);
      stopped = !host.isRunning();
      host.injectDiskFault(Integer.MAX_VALUE, Host::crash);
      host.restart();
      assertEntries(expected);

      simulation.runUntil(compactor.runFullPass()::isDone, TIMEOUT);
      host.losePower();
      host.start();
      assertEntries(expected);
      assertThat(log.get(createKey(1), Long.class)).isNull();
      assertThat(host.getDrive().getUsedBytes()).isLessThan(initialBytes / 5);
      host.crash();
    }
    assertThat(operationCount).isGreaterThan(50);
  }

  @Test
  void backgroundCompactionBoundsTheSizeDuringWrites() {
    Simulation simulation = new Simulation(1);
    Host host = simulation.addClient("wallet", this::openLog);
    Map<TrieKey, Long> expected = new HashMap<>();
    for (int round = 0; round < 6_000; round++) {
      expected.putAll(writeRandomEntries(simulation, 4));
      compactor.schedulePass();
      simulation.runFor(Duration.ofMillis(20));
      if (round < 3_000 && log.isCompacting() && simulation.getRandom().nextInt(8) == 0) {
        host.losePower();
        host.start();
      } else if (round > 4_000) {
        assertThat(log.getSizeBytes()).isLessThan(400_000);
      }
    }
    expected.keySet().removeIf(KeyValueLogTest::isObsolete);
    assertEntries(expected);
  }

  @Test
  void fullPassCoversEntriesAfterAnUnfinishedPass() {
    Simulation simulation = new Simulation(1);
    simulation.addClient("wallet", this::openLog);
    writeRandomEntries(simulation, 1_000);
    compactor.schedulePass();
    writeRandomEntries(simulation, 10_000);
    assertThat(log.isCompacting()).isTrue();
    long initialBytes = log.getSizeBytes();

    simulation.runUntil(compactor.runFullPass()::isDone, TIMEOUT);

    assertThat(log.getSizeBytes()).isLessThan(initialBytes / 5);
  }

  @Test
  void backgroundPassWaitsForTheEndOfABurst() {
    Simulation simulation = new Simulation(1);
    simulation.addClient("wallet", this::openLog);
    for (int i = 0; i < 800; i++) {
      log.put(createKey(0), Bytes.class, new Bytes(new byte[50_000]));
      log.commit(compactor::schedulePass);
      simulation.runFor(Duration.ofMillis(10));
    }
    assertThat(log.getSizeBytes()).isGreaterThan(40_000_000);

    simulation.runFor(Duration.ofSeconds(3));
    log.commit(compactor::schedulePass);
    simulation.runFor(TIMEOUT);
    assertThat(log.getSizeBytes()).isLessThan(100_000);
  }

  @Test
  void damagedRecordStopsOnlyTheCompaction() {
    Simulation simulation = new Simulation(1);
    Host host = simulation.addClient("wallet", this::openLog);
    Map<TrieKey, Long> expected = writeRandomEntries(simulation, 10_000);
    host.getDrive().corruptByte(findFirstSegment(host), 15_000);

    CompletableFuture<Void> pass = compactor.runFullPass();
    simulation.runUntil(pass::isDone, TIMEOUT);

    assertThat(pass.exceptionNow()).isInstanceOf(CorruptDataException.class);
    assertEntries(expected);
  }

  @Test
  void missingSegmentIsNotTakenForCompacted() {
    Simulation simulation = new Simulation(1);
    Host host = simulation.addClient("wallet", _ -> {});
    openLog(host);
    writeRandomEntries(simulation, 10_000);
    simulation.runUntil(compactor.runFullPass()::isDone, TIMEOUT);
    host.crash();
    host.getDrive().deleteFile(findFirstSegment(host));
    host.start();

    assertThatThrownBy(() -> openLog(host)).hasMessageContaining("lacks the segment");
  }

  @Test
  void compactionKeepsEveryEntryOfTheFirstRelease() throws IOException {
    Simulation simulation = new Simulation(1);
    Host host = simulation.addClient("wallet", _ -> {});
    String segment = "0000000000000000.log";
    Disk directory = host.getDisk().openDirectory("log");
    try (FileSystem zip =
        FileSystems.newFileSystem(Path.of("../../test-vectors/released/pending-transfer.zip"))) {
      AtomicFile.replaceFile(
          directory, segment, Files.readAllBytes(zip.getPath("wallets/alice/store/log", segment)));
    }
    openLog(host);
    long initialBytes = log.getSizeBytes();

    Map<Hash, Bytes> expected = new HashMap<>();
    try (RecordLog records = RecordLog.open(host.getLoop(), directory)) {
      records.replay(
          0,
          (_, bytes) -> {
            if (Codec.of(KeyValueLog.LogRecord.class).withVersion(2).decode(bytes)
                instanceof KeyValueLog.Put put) {
              expected.put(put.node().keyBits(), put.value());
            }
          });
    }
    assertThat(expected).hasSizeGreaterThan(100);

    for (int pass = 0; pass < 3; pass++) {
      Map<Hash, Bytes> entries = new HashMap<>();
      log.startPass();
      do {
        KeyValueLog.Prefix prefix = log.readPrefix(_ -> false);
        entries.putAll(prefix.entries());
        log.movePrefix(prefix);
      } while (log.isCompacting());
      assertThat(entries).isEqualTo(expected);
      log.commit(() -> log.writeCheckpoint(() -> {}));
      simulation.runFor(TIMEOUT);
      host.restart();
      openLog(host);
      assertThat(log.getSizeBytes()).isLessThan(initialBytes);
    }
  }

  private void openLog(Host host) {
    log = new KeyValueLog(host.getLoop(), host.getDisk(), SEGMENT_BYTES);
    compactor = new Compactor(host.getLoop(), log, KeyValueLogTest::isObsolete, log::commit);
  }

  private static boolean isObsolete(TrieKey key) {
    return key.isSequenceAtMost(1, 100);
  }

  private Map<TrieKey, Long> writeRandomEntries(Simulation simulation, int count) {
    Map<TrieKey, Long> entries = new HashMap<>();
    for (int i = 1; i <= count; i++) {
      TrieKey key = createKey(simulation.getRandom().nextInt(600));
      long value = simulation.getRandom().nextLong(1_000_000);
      entries.put(key, value);
      log.put(key, Long.class, value);
      if (i % 100 == 0 || i == count) {
        CompletableFuture<Void> durable = new CompletableFuture<>();
        log.commit(() -> durable.complete(null));
        simulation.runUntil(durable::isDone, TIMEOUT);
      }
    }
    return entries;
  }

  private void assertEntries(Map<TrieKey, Long> expected) {
    expected.forEach((key, value) -> assertThat(log.get(key, Long.class)).isEqualTo(value));
  }

  private static String findFirstSegment(Host host) {
    return host.getDrive().listPaths().stream()
        .filter(path -> path.contains("log/"))
        .findFirst()
        .orElseThrow();
  }

  /** Returns a name, or a sequence in one of two tables. */
  private static TrieKey createKey(int index) {
    return index % 3 == 0
        ? TrieKey.ofName("key" + index)
        : TrieKey.ofSequence(index % 3, index / 3);
  }
}
