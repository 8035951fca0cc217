package io.nereid.watchtower.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The index against a sorted map, through flushes, merges and power losses. */
class HistoryIndexTest {
  private static final Codec<Integer> CHECKPOINT_CODEC = Codec.of(Integer.class);

  private record Insertion(IndexKey key, IndexEntry entry) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void agreesWithSortedMap(long seed) {
    Simulation simulation = new Simulation(seed);
    RandomGenerator random = simulation.getRandom();
    List<HistoryIndex> opened = new ArrayList<>();
    Host host =
        simulation.addClient(
            "index", started -> opened.add(new HistoryIndex(started.getLoop(), started.getDisk())));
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
        index.startFlush(new Bytes(CHECKPOINT_CODEC.encode(insertions.size())), Runnable::run);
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
      try (IndexView view = opened.getLast().openView()) {
        assertKey(view, keys.getFirst(), insertions, random);
        assertKey(view, keys.get(random.nextInt(keys.size())), insertions, random);
      }
    }
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(opened.getLast().getRunCount()).isLessThan(24);
    assertThat(host.getDisk().listFiles()).hasSize(opened.getLast().getRunCount() + 1);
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
