package io.nereid.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.disk.AtomicFile;
import io.nereid.runtime.disk.FileIdentity;
import io.nereid.runtime.disk.RecordLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Runs random operations on a log through crashes, and compares each recovery with a model. */
class RecordLogCrashTest {
  private static final int SEED_COUNT = 1_000;
  private static final int FAULTS_PER_SEED = 12;

  @Test
  void recoversWhatWasSyncedAndNothingStale() {
    int tornRecoveryCount = 0;
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      tornRecoveryCount += new Scenario(seed, false).run();
    }
    assertThat(tornRecoveryCount).as("recoveries of part of a batch").isGreaterThan(100);
  }

  @Test
  void recoversLargeWritesWithoutPaddingOrACurrentWatermark() {
    for (long seed = 0; seed < SEED_COUNT / 20; seed++) {
      new Scenario(seed, true).run();
    }
  }

  @Test
  void atomicFileHoldsTheOldOrTheNewContent() {
    Set<Integer> recoveredLengths = new TreeSet<>();
    for (int seed = 0; seed < 500; seed++) {
      Simulation simulation = new Simulation(seed);
      Host host = simulation.addClient("host", _ -> {});
      AtomicFile file = new AtomicFile(host.getDisk(), "file");
      file.write(new byte[1000]);
      host.injectDiskFault(seed % 6, Host::losePower);
      host.getLoop().execute(() -> file.write(new byte[2000]));
      simulation.runFor(Duration.ofMillis(1));
      boolean completed = host.isRunning();
      host.losePower();

      int length = new AtomicFile(host.getDisk(), "file").read().orElseThrow().length;
      assertThat(length).isIn(2000, completed ? 2000 : 1000);
      recoveredLengths.add(length);
    }
    assertThat(recoveredLengths).containsExactly(1000, 2000);
  }

  private record Entry(long position, Bytes record) {}

  private static final class Scenario {
    private final Simulation simulation;
    private final RandomGenerator random;
    private final int segmentBytes;
    private final boolean hasLargeWrites;

    /**
     * The log's content after each change; those from durableIndex on are possible after a crash.
     */
    private final List<List<Entry>> states = new ArrayList<>(List.of(List.of()));

    private int durableIndex;
    private long retainedPosition;
    private int tornRecoveryCount;

    Scenario(long seed, boolean hasLargeWrites) {
      this.hasLargeWrites = hasLargeWrites;
      simulation = new Simulation(seed);
      random = simulation.getRandom();
      segmentBytes = random.nextBoolean() ? 2_000 : 1 << 20;
    }

    int run() {
      Host host = simulation.addClient("host", this::startProcess);
      for (int i = 0; i < FAULTS_PER_SEED; i++) {
        Consumer<Host> fault = random.nextInt(4) == 0 ? Host::crash : Host::losePower;
        host.injectDiskFault(random.nextInt(hasLargeWrites ? 400 : 40), fault);
        host.start(); // The fault may interrupt the recovery.
        host.getDrive().setFull(random.nextInt(10) == 0);
        simulation.tryRunUntil(
            () -> !host.isRunning(),
            Duration.ofMillis(random.nextInt(1, hasLargeWrites ? 60 : 20)));
        fault.accept(host);
        host.getDrive().setFull(false);
      }
      host.start();
      assertThat(host.listIoFailures())
          .as("seed %d", simulation.getSeed())
          .allMatch(failure -> failure.getMessage().contains("no space left"));
      return tornRecoveryCount;
    }

    private void startProcess(Host host) {
      RecordLog log =
          hasLargeWrites
              ? RecordLog.openReplicated(host.getLoop(), host.getDisk(), FileIdentity.NONE, 1 << 20)
              : RecordLog.open(host.getLoop(), host.getDisk(), segmentBytes);
      assertThat(log.getStartPosition()).isLessThanOrEqualTo(retainedPosition);
      List<Entry> recovered = new ArrayList<>(getEntriesBefore(log.getStartPosition()));
      log.replay(
          log.getStartPosition(),
          (position, record) -> recovered.add(new Entry(position, new Bytes(record))));
      checkRecovery(recovered);
      states.add(recovered);
      durableIndex = states.size() - 1;
      host.getLoop().scheduleRepeating(Duration.ofNanos(150_000), () -> runOperation(log));
    }

    private List<Entry> getEntriesBefore(long position) {
      return states.getLast().stream().filter(entry -> entry.position() < position).toList();
    }

    private void checkRecovery(List<Entry> recovered) {
      List<List<Entry>> candidates = states.subList(durableIndex, states.size());
      int minimumSize = candidates.stream().mapToInt(List::size).min().orElseThrow();
      assertThat(recovered.size()).as("record count").isGreaterThanOrEqualTo(minimumSize);
      assertThat(candidates.stream().anyMatch(state -> isPrefix(recovered, state)))
          .as("the recovered log is a prefix of a state since the last flush")
          .isTrue();
      if (recovered.size() > candidates.getFirst().size() && !recovered.equals(states.getLast())) {
        tornRecoveryCount++;
      }
    }

    private static boolean isPrefix(List<Entry> prefix, List<Entry> entries) {
      return prefix.size() <= entries.size() && entries.subList(0, prefix.size()).equals(prefix);
    }

    private void runOperation(RecordLog log) {
      List<Entry> entries = new ArrayList<>(states.getLast());
      int index = entries.size() - 1 - random.nextInt(8);
      Entry entry = index < 0 ? null : entries.get(index);
      int choice = random.nextInt(20);
      if (choice < 11 || entry == null || entry.position() < retainedPosition) {
        // Equal lengths align new frames with stale ones, which would then pass their checksums.
        int byteCount = random.nextInt(5) > 0 ? 504 : random.nextInt(1500);
        byte[] record = new byte[byteCount + (hasLargeWrites ? 8 << 10 : 0)];
        random.nextBytes(record);
        entries.add(new Entry(log.append(record), new Bytes(record)));
        states.add(entries);
      } else if (choice < 14) {
        int stateIndex = states.size() - 1;
        log.flush(
            () -> {
              assertThat(stateIndex).as("callback order").isGreaterThanOrEqualTo(durableIndex);
              durableIndex = stateIndex;
            });
      } else if (choice < 16) {
        log.truncateFrom(entry.position());
        states.add(entries.subList(0, index));
      } else if (choice < 17) {
        retainedPosition = entry.position();
        log.deleteBefore(retainedPosition);
      } else {
        assertThat(log.read(entry.position())).isEqualTo(entry.record().array());
      }
    }
  }
}
