package io.nereid.watchtower.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.DiskFile;
import io.nereid.runtime.disk.FileIdentity;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import io.nereid.watchtower.archive.DirectoryObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The index against a sorted map, through flushes, merges and power losses. */
class HistoryIndexTest {
  private static final Codec<Integer> CHECKPOINT_CODEC = Codec.of(Integer.class);

  private record Insertion(IndexKey key, IndexEntry entry) {}

  @ParameterizedTest
  @CsvSource({"1, 1000000000", "2, 0", "3, 200000", "4, 400000", "5, 600000"})
  void agreesWithSortedMapWithinItsLocalSpace(long seed, long maxLocalBytes) {
    Simulation simulation = new Simulation(seed);
    RandomGenerator random = simulation.getRandom();
    List<HistoryIndex> opened = new ArrayList<>();
    Host host =
        simulation.addClient("index", started -> opened.add(openIndex(started, maxLocalBytes)));
    // Keys share prefixes and hash slots, and the first one is far busier than the rest. Every
    // other one has a local suffix.
    List<IndexKey> keys =
        IntStream.range(0, 300)
            .mapToObj(
                i ->
                    new IndexKey((i % 50 - 25L) << 50 | i % 4, (i / 100) << 20 | (i + 1) % 2 << 30))
            .toList();
    List<Insertion> insertions = new ArrayList<>();
    for (int round = 0; round < 200; round++) {
      HistoryIndex index = opened.getLast();
      RecordArray batch = new RecordArray(1);
      for (int i = random.nextInt(1, 600); i > 0; i--) {
        IndexKey key = keys.get(random.nextBoolean() ? 0 : random.nextInt(keys.size()));
        IndexEntry entry = new IndexEntry(2L * insertions.size() + 1, random.nextLong(), i);
        batch.add(key, entry.sequence(), entry.location(), entry.offset());
        insertions.add(new Insertion(key, entry));
      }
      index.addAll(batch);
      if (!index.isFlushing() && random.nextInt(4) > 0) {
        index.startFlush(
            new Bytes(CHECKPOINT_CODEC.encode(insertions.size())), Bytes.EMPTY, Runnable::run);
      }
      simulation.runFor(host.getDrive().getLatency().multipliedBy(random.nextInt(5)));
      if (random.nextInt(20) == 0) {
        host.losePower();
        host.start();
        Bytes checkpoint = opened.getLast().getCheckpoint();
        insertions
            .subList(
                checkpoint.size() == 0 ? 0 : CHECKPOINT_CODEC.decode(checkpoint.array()),
                insertions.size())
            .clear();
      }
      simulation.runFor(Duration.ofMillis(random.nextInt(8) == 0 ? 1_000 : 0));
      try (IndexView view = opened.getLast().openView()) {
        assertKey(view, keys.getFirst(), insertions, random);
        assertKey(view, keys.get(random.nextInt(keys.size())), insertions, random);
      }
    }
    simulation.runFor(Duration.ofSeconds(5));
    HistoryIndex index = opened.getLast();
    Disk archive = host.getDisk().openDirectory("archive");
    assertThat(index.getRunCount()).isLessThan(maxLocalBytes == 0 ? 24 : 64);
    assertThat(host.getDisk().listFiles().size() + archive.listFiles().size())
        .isEqualTo(index.getRunCount() + 2);
    assertThat(index.countBytes(false))
        .isEqualTo(measureRuns(host.getDisk()))
        .isLessThanOrEqualTo(Math.max(maxLocalBytes, 2 * LocalRun.PAGE_BYTES));
    assertThat(index.countBytes(true)).isEqualTo(measureRuns(archive));
    assertThat(index.countBytes(true) > 0).isEqualTo(maxLocalBytes < 1_000_000_000);
  }

  /** The rebuild sorts 64 tables and merges them twice. The disk is measured at every sync. */
  @Test
  void rebuildOfTheArchivedRunsTakesOnlyTheSummarysLocalSpace() {
    Simulation simulation = new Simulation(1);
    Host host = simulation.addClient("index", _ -> {});
    HistoryIndex index = openIndex(host, 0);
    LongSummaryStatistics samples = new LongSummaryStatistics();
    host.getDrive().addSyncObserver(_ -> samples.accept(measureRuns(host.getDisk())));
    index.resetToArchive(Bytes.EMPTY, Bytes.EMPTY);
    RunBuilder builder = Objects.requireNonNull(index.startRebuild(100));
    IndexKey key = IndexKey.of(Hash.ZERO, IndexKey.Retention.LAST_IS_LOCAL);
    for (int sequence = 1; sequence <= 6_400; sequence++) {
      RecordArray batch = new RecordArray(1);
      batch.add(key, sequence, sequence, 0);
      builder.addAll(batch);
    }
    index.finishRebuild(builder);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(samples.getMax()).isEqualTo(LocalRun.PAGE_BYTES);
    assertThat(host.getDisk().openDirectory("archive").listFiles()).hasSize(1);
    try (IndexView view = index.openView()) {
      assertThat(view.listEntries(key, 1, 10_000))
          .extracting(IndexEntry::location)
          .isEqualTo(LongStream.rangeClosed(1, 6_400).boxed().toList());
    }
  }

  @Test
  void archivedRunOfSeveralObjectsIsSearchedAndItsLastEntriesStayLocal() {
    Simulation simulation = new Simulation(1);
    RandomGenerator random = simulation.getRandom();
    Host host = simulation.addClient("index", _ -> {});
    HistoryIndex index = openIndex(host, 0);
    List<IndexKey> keys =
        Stream.generate(() -> IndexKey.of(Hash.generate(random), IndexKey.Retention.LAST_IS_LOCAL))
            .limit(7)
            .toList();
    IndexKey droppedKey = IndexKey.of(Hash.generate(random), IndexKey.Retention.NONE);
    int lastSequence = 2 * ArchivedRun.PART_PAGES * ArchivedRun.PAGE_RECORDS / keys.size() + 1;
    RecordArray records = new RecordArray(1);
    records.add(droppedKey, 1, 1, 0);
    for (int sequence = 1; sequence <= lastSequence; sequence++) {
      for (IndexKey key : keys) {
        records.add(key, sequence, key.high() + sequence, sequence % 100);
      }
    }
    index.addAll(records);
    index.flushBlocking(Bytes.EMPTY, Bytes.EMPTY, true);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(host.getDisk().openDirectory("archive").listFiles()).hasSize(4);

    try (IndexView view = index.openView()) {
      host.getDrive().setOutOfDescriptors(true);
      assertThat(view.findLast(droppedKey)).isNull();
      assertThat(keys)
          .allMatch(key -> Objects.requireNonNull(view.findLast(key)).sequence() == lastSequence);
      host.getDrive().setOutOfDescriptors(false);
      for (IndexKey key : keys) {
        int from = random.nextInt(1, lastSequence / 2);
        assertThat(view.listEntries(key, from, lastSequence))
            .isEqualTo(
                IntStream.rangeClosed(from, lastSequence)
                    .mapToObj(
                        sequence -> new IndexEntry(sequence, key.high() + sequence, sequence % 100))
                    .toList());
      }
    }
  }

  @Test
  void emptyArchivedRunIsSkippedAndNotMarkedAsDamaged() {
    Simulation simulation = new Simulation(1);
    RandomGenerator random = simulation.getRandom();
    HistoryIndex index = openIndex(simulation.addClient("index", _ -> {}), 0);
    IndexKey droppedKey = IndexKey.of(Hash.generate(random), IndexKey.Retention.NONE);
    IndexKey archivedKey = IndexKey.of(Hash.generate(random), IndexKey.Retention.ARCHIVED);
    for (IndexKey key : List.of(droppedKey, archivedKey)) {
      RecordArray records = new RecordArray(1);
      records.add(key, 1, 7, 0);
      index.addAll(records);
      index.flushBlocking(Bytes.EMPTY, Bytes.EMPTY, true);
    }
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(index.listRuns(true)).extracting(Run::getPageCount).containsExactly(0L, 1L);

    IndexEntry expected = new IndexEntry(1, 7, 0);
    try (IndexView view = index.openView()) {
      assertThat(view.listEntries(archivedKey, 0, 10)).containsExactly(expected);
      assertThat(view.listEntriesAt(archivedKey, 1)).containsOnly(expected);
    }
    assertThat(index.findDamagedFile()).isNull();
  }

  private static HistoryIndex openIndex(Host host, long maxLocalBytes) {
    Disk disk = host.getDisk();
    HistoryIndex index =
        new HistoryIndex(
            host.getLoop(),
            new IndexStorage(
                disk, maxLocalBytes, new DirectoryObjectStore(disk), "archive", FileIdentity.NONE));
    var _ = new IndexArchiver(host.getLoop(), index, _ -> true, _ -> Map.of());
    return index;
  }

  private static long measureRuns(Disk directory) {
    long byteCount = 0;
    for (String name : directory.listFiles()) {
      try (DiskFile file = directory.open(name)) {
        byteCount += name.startsWith("manifest") ? 0 : file.size();
      }
    }
    return byteCount;
  }

  private static void assertKey(
      IndexView view, IndexKey key, List<Insertion> insertions, RandomGenerator random) {
    NavigableMap<Long, IndexEntry> expected = new TreeMap<>();
    insertions.stream()
        .filter(insertion -> insertion.key.equals(key))
        .forEach(insertion -> expected.put(insertion.entry.sequence(), insertion.entry));
    for (int i = 0; i < 5; i++) {
      long sequence = random.nextLong(2L * insertions.size() + 3);
      int limit = random.nextInt(1, 400);
      assertThat(view.listEntries(key, sequence, limit))
          .isEqualTo(expected.tailMap(sequence, true).values().stream().limit(limit).toList());
      Map.Entry<Long, IndexEntry> floor = expected.floorEntry(sequence);
      assertThat(view.findFloor(key, sequence)).isEqualTo(floor == null ? null : floor.getValue());
    }
  }
}
