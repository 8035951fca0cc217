package io.nereid.watchtower.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Hash;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.FileIdentity;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import io.nereid.watchtower.archive.DirectoryObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rebuild of an earlier release's run, beside merges, archiving and repairs. */
class OutdatedRunTest {
  private static final IndexKey KEY = IndexKey.of(Hash.ZERO, IndexKey.Retention.LAST_IS_LOCAL);

  private final Simulation simulation = new Simulation(1);
  private final Host host = simulation.addClient("index", _ -> {});
  private final Disk disk = host.getDisk();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runThatReplacesAnOutdatedOneDuringItsRebuildIsOutdated(boolean isArchived) {
    HistoryIndex index = openOutdatedIndex(isArchived ? 0 : 1 << 20);
    RunBuilder builder = Objects.requireNonNull(index.startRebuild(1));
    builder.addAll(createRecord(1));
    int lastSequence = isArchived ? 1 : HistoryIndex.MERGE_WIDTH;
    for (int sequence = 2; sequence <= lastSequence; sequence++) {
      index.addAll(createRecord(sequence));
      index.flushBlocking(Bytes.EMPTY, Bytes.EMPTY, true);
    }
    index.startMerges();
    var _ = new IndexArchiver(host.getLoop(), index, _ -> true, _ -> Map.of());
    simulation.runFor(Duration.ofSeconds(3));

    index.finishRebuild(builder);
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(index.listRuns(isArchived)).hasSize(1);
    assertThat(disk.listFiles()).hasSize(Manifest.FILE_NAMES.size() + 1);
    try (IndexView view = index.openView()) {
      assertThat(view.findLastOutdatedSequence(KEY, 1)).isEqualTo(lastSequence);
      assertThat(view.listEntries(KEY, 1, 100)).hasSize(lastSequence);
    }
    assertThat(index.startRebuild(1)).isNotNull();
  }

  @Test
  void repairDoesNotWaitForTheRebuildOfAnOutdatedRun() {
    HistoryIndex index = openOutdatedIndex(1 << 20);
    assertThat(index.startRebuild(1)).isNotNull();
    assertThat(index.startRebuild(1)).isNull();

    index.flushBlocking(Bytes.EMPTY, Bytes.EMPTY, false);

    assertThat(Objects.requireNonNull(index.startRebuild(1)).getDamagedRun().isDamaged()).isTrue();
  }

  @Test
  void lostBlockKeepsARunOutdatedOnlyForItsOwnZone() {
    HistoryIndex index = openOutdatedIndex(1 << 20);
    RunBuilder builder = Objects.requireNonNull(index.startRebuild(1));
    LostBlock lostBlock = new LostBlock(1, 7);
    builder.addAll(createRecord(1));
    builder.omitZone(lostBlock);
    index.finishRebuild(builder);
    simulation.runFor(Duration.ofSeconds(3));

    try (IndexView view = index.openView()) {
      assertThat(view.selectZone(0).findLastOutdatedSequence(KEY, 1)).isZero();
      assertThat(view.selectZone(0).selectZone(1).findLastOutdatedSequence(KEY, 1)).isOne();
    }
    assertThat(index.startRebuild(1)).isNull();
    index.markAvailable(lostBlock);
    assertThat(index.startRebuild(1)).isNotNull();
  }

  private HistoryIndex openOutdatedIndex(long maxLocalBytes) {
    IndexStorage storage =
        new IndexStorage(
            disk, maxLocalBytes, new DirectoryObjectStore(disk), "archive", FileIdentity.NONE);
    Run run =
        storage.writeRun(
            new Run.Descriptor(1, 0, 0, 0, 0, false, Bytes.EMPTY, true, List.of()),
            sink -> sink.addRecord(createRecord(1), 0));
    new Manifest(1, Hash.ZERO, List.of(run.getDescriptor()), null, Bytes.EMPTY, List.of())
        .write(storage);
    return new HistoryIndex(host.getLoop(), storage);
  }

  private static RecordArray createRecord(long sequence) {
    RecordArray records = new RecordArray(1);
    records.add(KEY, sequence, sequence, 0);
    return records;
  }
}
