package io.nereid.watchtower.index;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.disk.FileIdentity;
import io.nereid.runtime.disk.LocalDisk;
import io.nereid.runtime.netty.NettyEventLoop;
import io.nereid.watchtower.archive.DirectoryObjectStore;
import io.nereid.watchtower.history.log.StoreOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Adds 30 million records, a third of them to one key, then times lookups. Argument: an empty
 * directory.
 */
final class IndexBenchmark {
  private static final int RECORD_COUNT = 30_000_000;
  private static final int BATCH_RECORDS = 300;
  private static final int CHANNEL_COUNT = 12_000_000;
  private static final int LOOKUP_COUNT = 20_000;

  private IndexBenchmark() {}

  public static void main(String[] arguments) throws InterruptedException {
    RandomGenerator random = new SplittableRandom(1);
    try (NettyEventLoop loop =
        NettyEventLoop.start("index", 1, _ -> Runtime.getRuntime().halt(1))) {
      LocalDisk disk = new LocalDisk(Path.of(arguments[0]));
      IndexStorage storage =
          new IndexStorage(
              disk,
              StoreOptions.DEFAULT.localIndexBytes(),
              new DirectoryObjectStore(disk),
              "archive",
              FileIdentity.NONE);
      HistoryIndex index = loop.call(() -> new HistoryIndex(loop, storage));
      Duration startCpu = measureCpu();
      for (int first = 0; first < RECORD_COUNT; first += 100 * BATCH_RECORDS) {
        int firstSequence = first;
        while (!loop.call(() -> tryAddBatches(index, firstSequence, random))) {
          Thread.sleep(1);
        }
      }
      Thread.sleep(5_000);
      System.out.printf(
          "%d ns of process CPU per record, merges included; %d runs%n",
          measureCpu().minus(startCpu).toNanos() / RECORD_COUNT, loop.call(index::getRunCount));
      IndexView view = loop.call(index::openView);
      for (int pass = 0; pass < 2; pass++) {
        timeLookups(
            "last entry of a random key",
            () -> view.findLast(createKey(random.nextInt(CHANNEL_COUNT))));
        timeLookups(
            "100 entries deep in the busy key",
            () -> view.listEntries(createKey(-1), random.nextInt(RECORD_COUNT), 100));
      }
    }
  }

  private static boolean tryAddBatches(
      HistoryIndex index, int firstSequence, RandomGenerator random) {
    if (index.getUnflushedCount() >= StoreOptions.DEFAULT.flushRecords()) {
      if (index.isFlushing()) {
        return false;
      }
      index.startFlush(Bytes.EMPTY, Bytes.EMPTY, Runnable::run);
    }
    for (int sequence = firstSequence; sequence < firstSequence + 100 * BATCH_RECORDS; ) {
      RecordArray batch = new RecordArray(BATCH_RECORDS);
      for (int i = 0; i < BATCH_RECORDS; i++) {
        batch.add(createKey(i % 3 == 0 ? -1 : random.nextInt(CHANNEL_COUNT)), sequence++, 0, i);
      }
      index.addAll(batch);
    }
    return true;
  }

  private static IndexKey createKey(int channel) {
    SplittableRandom bits = new SplittableRandom(channel);
    return new IndexKey(bits.nextLong(), bits.nextInt());
  }

  private static void timeLookups(String name, Runnable lookup) {
    long startNanos = System.nanoTime();
    for (int i = 0; i < LOOKUP_COUNT; i++) {
      lookup.run();
    }
    System.out.printf("%s: %.1f us%n", name, (System.nanoTime() - startNanos) / 1e3 / LOOKUP_COUNT);
  }

  private static Duration measureCpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
