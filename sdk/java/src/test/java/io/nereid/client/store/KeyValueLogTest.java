package io.nereid.client.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.client.store.KeyValueLog.TrieKey;
import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.disk.CorruptDataException;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyValueLogTest {
  private KeyValueLog log;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void recoversExactlyOneCommitAfterPowerLoss(long seed) {
    Simulation simulation = new Simulation(seed);
    RandomGenerator random = simulation.getRandom();
    Host host =
        simulation.addClient(
            "wallet", started -> log = new KeyValueLog(started.getLoop(), started.getDisk()));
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
  void opensWithoutReadingOldRecords() {
    Simulation simulation = new Simulation(1);
    Host host =
        simulation.addClient(
            "wallet", started -> log = new KeyValueLog(started.getLoop(), started.getDisk()));
    for (int i = 0; i < 100; i++) {
      log.put(createKey(i), Bytes.class, new Bytes(new byte[20_000]));
      log.commit(() -> {});
      simulation.runFor(Duration.ofMillis(100));
    }
    host.crash();
    String segment =
        host.getDrive().listPaths().stream()
            .filter(path -> path.contains("log/"))
            .findFirst()
            .orElseThrow();
    host.getDrive().corruptByte(segment, 15_000);
    host.start();

    assertThat(log.get(createKey(99), Bytes.class).size()).isEqualTo(20_000);
    assertThatThrownBy(() -> log.get(createKey(0), Bytes.class))
        .isInstanceOf(CorruptDataException.class);
  }

  /** Returns a name, or a sequence in one of two tables. */
  private static TrieKey createKey(int index) {
    return index % 3 == 0
        ? TrieKey.ofName("key" + index)
        : TrieKey.ofSequence(index % 3, index / 3);
  }
}
