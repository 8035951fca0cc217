package io.nereid.watchtower.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.DiskFile;
import io.nereid.runtime.disk.FileIdentity;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The index against a sorted map, through flushes, merges and power losses. */
class HistoryIndexTest {
  private static final Codec<Integer> CHECKPOINT_CODEC = Codec.of(Integer.class);

  private record Insertion(IndexKey key, IndexEntry entry) {}

  @ParameterizedTest
  @CsvSource({"1, 1000000000", "2, 0", "3, 200000", "4, 400000", "5, 3000000"})
  void agreesWithSortedMapWithinItsLocalSpace(long seed, long maxLocalBytes) {
    Simulation simulation = new Simulation(seed);
    RandomGenerator random = simulation.getRandom();
    List<HistoryIndex> opened = new ArrayList<>();
    Host host =
        simulation.addClient("index", started -> opened.add(openIndex(started, maxLocalBytes)));
    // Keys share prefixes and hash slots, and the first one is far busier than the rest.
    List<IndexKey> keys =
        IntStream.range(0, 300)
            .mapToObj(i -> new IndexKey((i % 50 - 25L) << 50 | i % 4, (i / 100 - 1) << 20))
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
      assertThat(measureRuns(host.getDisk())).isLessThanOrEqualTo(maxLocalBytes);
      try (IndexView view = opened.getLast().openView()) {
        assertKey(view, keys.getFirst(), insertions, random);
        assertKey(view, keys.get(random.nextInt(keys.size())), insertions, random);
      }
    }
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(opened.getLast().getRunCount()).isLessThan(24);
    HistoryIndex index = opened.getLast();
    Disk archive = host.getDisk().openDirectory("archive");
    assertThat(host.getDisk().listFiles().size() + archive.listFiles().size())
        .isEqualTo(index.getRunCount() + 2);
    assertThat(index.getLocalBytes()).isEqualTo(measureRuns(host.getDisk()));
    assertThat(index.countArchivedBytes()).isEqualTo(measureRuns(archive));
    assertThat(index.countArchivedBytes() > 0).isEqualTo(maxLocalBytes < 1_000_000_000);
  }

  /** A rebuild writes all its runs before the first merge. */
  @Test
  void rebuildStaysWithinTheLocalSpaceAndMergesFreeIt() {
    long maxLocalBytes = 20 * SortedRun.PAGE_BYTES;
    Simulation simulation = new Simulation(1);
    Host host = simulation.addClient("index", _ -> {});
    HistoryIndex index = openIndex(host, maxLocalBytes);
    IndexKey key = new IndexKey(1, 1);
    for (int sequence = 1; sequence <= 6_400; sequence++) {
      RecordArray batch = new RecordArray(1);
      batch.add(key, sequence, sequence, 0);
      index.addAll(batch);
      if (sequence % 100 == 0) {
        index.flushBlocking(Bytes.EMPTY, Bytes.EMPTY, true);
      }
    }
    assertThat(measureRuns(host.getDisk())).isEqualTo(maxLocalBytes);

    index.startMerges();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(measureRuns(host.getDisk())).isZero();
    try (IndexView view = index.openView()) {
      assertThat(view.listEntries(key, 1, 10_000))
          .extracting(IndexEntry::location)
          .isEqualTo(LongStream.rangeClosed(1, 6_400).boxed().toList());
    }
  }

  private static HistoryIndex openIndex(Host host, long maxLocalBytes) {
    Disk disk = host.getDisk();
    return new HistoryIndex(
        host.getLoop(),
        new IndexStorage(disk, disk.openDirectory("archive"), maxLocalBytes, FileIdentity.NONE));
  }

  private static long measureRuns(Disk directory) {
    long byteCount = 0;
    for (String name : directory.listFiles()) {
      try (DiskFile file = directory.open(name)) {
        byteCount += name.endsWith(".run") ? file.size() : 0;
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
