package io.nereid.ledger.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.DiskFile;
import io.nereid.runtime.disk.LocalDisk;
import io.nereid.runtime.net.NodeId;
import io.nereid.simulator.Host;
import io.nereid.simulator.Simulation;
import io.nereid.simulator.Topologies;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Tables that are many times larger than their cache. */
class PageCacheTest {
  private static final int CACHE_BYTES = 8 * Page.BYTES;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<DiskFile> openedFiles = new ArrayList<>();

  /** The same keys in a table of rows and in a map of blobs. */
  private record Tables(TableSet set, RowTable rows, BlobMap blobs) {
    static Tables open(TableSet.Snapshot snapshot) {
      TableSet set = new TableSet(snapshot);
      return new Tables(set, set.openRowTable(2, 1), new BlobMap(set));
    }

    /** A blob's length depends on {@code value}, so its page both grows and shrinks. */
    void putValue(long key, long value) {
      rows.putRow(key, -key, value);
      VarintWriter blob = new VarintWriter().writeLong(value);
      for (int count = 0; count < value % 13; count++) {
        blob.writeLong(value);
      }
      blobs.putBlob(key, blob);
    }

    void verifyValues(Map<Long, Long> expected) {
      assertThat(rows.size()).isEqualTo(expected.size());
      expected.forEach(
          (key, value) -> {
            assertThat(rows.getValue(rows.findRow(key, -key), 0)).isEqualTo(value);
            assertThat(rows.findRow(key, key + 1)).isEqualTo(-1);
            assertThat(blobs.findBlob(key)).extracting(VarintReader::readLong).isEqualTo(value);
          });
    }
  }

  @Test
  void snapshotThatIsReadDuringWritesRestoresItsOwnValues(@TempDir Path directory) {
    PageCache cache = new PageCache(new LocalDisk(directory), CACHE_BYTES);
    Tables tables = Tables.open(TableSet.Snapshot.createEmpty(cache));
    Map<Long, Long> expected = new LinkedHashMap<>();
    for (int round = 0; round < 4; round++) {
      putValues(tables, expected, 10_000);
      Map<Long, Long> expectedInSnapshot = new LinkedHashMap<>(expected);
      TableSet.Snapshot snapshot = tables.set.takeSnapshot();
      CompletableFuture<List<byte[]>> pages =
          CompletableFuture.supplyAsync(() -> readPages(snapshot));
      putValues(tables, expected, 5_000);

      TableSet.Snapshot loaded = loadPages(cache, snapshot, pages.join().iterator());
      snapshot.releasePages();
      Tables restored = Tables.open(loaded);
      loaded.releasePages();
      putValues(restored, expectedInSnapshot, 1_000);

      restored.verifyValues(expectedInSnapshot);
      tables.verifyValues(expected);
    }
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void reusesThePagesOfReleasedSnapshots(@TempDir Path directory) {
    Tables tables = openTables(new LocalDisk(directory));
    List<Long> fileSizes = new ArrayList<>();
    for (int round = 0; round < 6; round++) {
      TableSet.Snapshot snapshot = tables.set.takeSnapshot();
      for (long key = 0; key < 5_000; key++) {
        tables.putValue(key, 13L * round);
      }
      snapshot.releasePages();
      fileSizes.add(openedFiles.getFirst().size());
    }

    assertThat(fileSizes.getLast()).isLessThanOrEqualTo(fileSizes.get(1) + CACHE_BYTES);
  }

  @Test
  void refusesADamagedPage(@TempDir Path directory) {
    Tables tables = openTables(new LocalDisk(directory));
    Map<Long, Long> expected = new LinkedHashMap<>();
    putValues(tables, expected, 5_000);
    DiskFile file = openedFiles.getFirst();
    for (long offset = 0; offset < file.size(); offset += Page.BYTES) {
      file.write(offset, ByteBuffer.wrap(new byte[] {1, 2, 3}));
    }

    assertThatThrownBy(() -> tables.verifyValues(expected))
        .isInstanceOf(PageFileException.class)
        .hasMessageContaining("wrong checksum");
  }

  @Test
  void reportsAFullDiskAndKeepsTheSnapshot() {
    Host host = new Simulation(1).addNode(Topologies.create(1, 3).getNode(NodeId.LEDGER), _ -> {});
    Tables tables = openTables(host.getEnvironment().disk());
    Map<Long, Long> expected = new LinkedHashMap<>();
    putValues(tables, expected, 2_000);
    TableSet.Snapshot snapshot = tables.set.takeSnapshot();
    host.getDrive().setFull(true);

    assertThatThrownBy(() -> putValues(tables, new LinkedHashMap<>(), 2_000))
        .isInstanceOf(PageFileException.class)
        .hasMessageContaining("no space left");

    Tables.open(loadPages(PageStore.HEAP, snapshot, readPages(snapshot).iterator()))
        .verifyValues(expected);
  }

  /** Records the cache's file, which has no name. */
  private Tables openTables(Disk disk) {
    Object recordingDisk =
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (_, method, arguments) -> {
              Object result = method.invoke(disk, arguments);
              if (result instanceof DiskFile file) {
                openedFiles.add(file);
              }
              return result;
            });
    return Tables.open(
        TableSet.Snapshot.createEmpty(new PageCache((Disk) recordingDisk, CACHE_BYTES)));
  }

  private void putValues(Tables tables, Map<Long, Long> expected, int count) {
    for (int index = 0; index < count; index++) {
      long key = random.nextLong(30_000);
      long value = random.nextLong(1L << random.nextInt(63));
      tables.putValue(key, value);
      expected.put(key, value);
    }
  }

  private static List<byte[]> readPages(TableSet.Snapshot snapshot) {
    return Stream.concat(
            snapshot.rowTables().stream().flatMap(RowTable.Snapshot::readPages),
            snapshot.blobLists().stream().flatMap(BlobList.Snapshot::readPages))
        .toList();
  }

  private static TableSet.Snapshot loadPages(
      PageStore store, TableSet.Snapshot shapes, Iterator<byte[]> pages) {
    return new TableSet.Snapshot(
        store,
        shapes.rowTables().stream()
            .map(
                it ->
                    RowTable.Snapshot.loadPages(
                        store, it.getRowCount(), it.getPageWords(), pages::next))
            .toList(),
        shapes.blobLists().stream()
            .map(it -> BlobList.Snapshot.loadPages(store, it.getBlobCount(), pages::next))
            .toList());
  }
}
