package io.nereid.watchtower.history;

import io.nereid.peer.api.PageQuery;
import io.nereid.peer.watchtower.QueryTopics;
import io.nereid.protocol.api.StatePage;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.runtime.Environment;
import io.nereid.runtime.disk.LocalDisk;
import io.nereid.runtime.netty.NettyEventLoop;
import io.nereid.watchtower.block.DecodedBlock;
import io.nereid.watchtower.block.LogNote;
import io.nereid.watchtower.history.cache.StateCache;
import io.nereid.watchtower.history.log.HistoryStore;
import io.nereid.watchtower.history.log.StoreOptions;
import io.nereid.watchtower.history.read.HistoryReader;
import io.nereid.watchtower.history.read.ReadPool;
import io.nereid.watchtower.history.read.StoreContext;
import io.nereid.watchtower.index.IndexView;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads and encodes random channels' last states on one thread, from the page cache and from the
 * disk, first from the log and then through the state cache. Arguments: the store's directory
 * (filled if absent), the recording (created if absent), the zone count, payments per block, blocks
 * per zone, and channels per zone. Needs Linux and dd.
 */
final class PageBenchmark {
  private static final int WARM_PAGE_SIZE = 10;
  private static final int COLD_PAGE_SIZE = 50;
  private static final int COLD_PAGE_COUNT = 30;
  private static final int PASS_COUNT = 4;
  private static final int PASS_PAGE_COUNT = 15_000;

  private final RandomGenerator random = new SplittableRandom(1);
  private final NettyEventLoop loop =
      NettyEventLoop.start(
          "watchtower",
          1,
          failure -> {
            failure.printStackTrace();
            Runtime.getRuntime().halt(1);
          });
  private final Path directory;
  private final int zoneCount;
  private final int channelCount;
  private final List<SigningKey> keys;
  private final Genesis genesis;
  private final OfflineStore files;
  private final HistoryStore store;
  private final ReadPool reads;
  private final StateCache cache;

  private PageBenchmark(Path directory, int zoneCount, int channelCount) {
    this.directory = directory;
    this.zoneCount = zoneCount;
    this.channelCount = channelCount;
    SigningKey ledgerKey = SigningKey.generate(random);
    this.keys = Stream.generate(() -> SigningKey.generate(random)).limit(zoneCount).toList();
    this.genesis = StoreFixture.createGenesis(ledgerKey, ledgerKey, keys);
    StoreOptions options = StoreOptions.DEFAULT;
    this.files =
        loop.call(() -> new OfflineStore(loop, new LocalDisk(directory), genesis, options));
    this.store = files.store;
    this.reads = new ReadPool(loop, store, options.cacheBytes(), (_, _) -> {});
    this.cache =
        new StateCache(
            loop,
            new LocalDisk(directory.resolve("states")),
            256 << 20,
            256,
            IntStream.range(0, zoneCount).boxed().collect(Collectors.toSet()));
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    int[] values = Stream.of(arguments).skip(2).mapToInt(Integer::parseInt).toArray();
    boolean isEmpty = !Files.exists(Path.of(arguments[0]));
    PageBenchmark benchmark = new PageBenchmark(Path.of(arguments[0]), values[0], values[3]);
    if (isEmpty) {
      benchmark.fillStore(Path.of(arguments[1]), values[1], values[2]);
    }
    benchmark.measurePages();
    benchmark.fillCache(Path.of(arguments[1]), values[1], values[2]);
    benchmark.measurePages();
    System.exit(0);
  }

  private void fillStore(Path recordingFile, int paymentsPerBlock, int roundCount)
      throws IOException, InterruptedException {
    if (!Files.exists(recordingFile)) {
      BlockRecording.writeFile(
          recordingFile, genesis, keys, channelCount, roundCount, paymentsPerBlock);
    }
    BlockRecording recording = new BlockRecording(recordingFile);
    for (int round = 0; round < roundCount; round++) {
      for (int zone = 0; zone < zoneCount; zone++) {
        DecodedBlock block = DecodedBlock.decode(recording.readPayload());
        loop.runAndWait(() -> files.releaseBlock(block));
      }
      store.getLog().sync();
    }
    loop.runAndWait(
        () ->
            files.chains.forEach(
                chain ->
                    store.appendNote(
                        new LogNote.Released(chain.getZone(), chain.getReleasedId()))));
    loop.runAndWait(() -> {}); // The notes are appended in tasks of their own.
    store.getLog().sync();
    Thread.sleep(3_000); // The index finishes its merges.
    System.out.printf(
        "log: %d bytes a payment%n",
        store.getLog().getEndPosition() / ((long) roundCount * zoneCount * paymentsPerBlock));
  }

  private void fillCache(Path recordingFile, int paymentsPerBlock, int roundCount)
      throws IOException {
    BlockRecording recording = new BlockRecording(recordingFile);
    AtomicLong cpuNanos = new AtomicLong();
    for (int round = 0; round < roundCount; round++) {
      for (int zone = 0; zone < zoneCount; zone++) {
        ProvenBlock block = DecodedBlock.decode(recording.readPayload()).proven();
        loop.runAndWait(
            () -> {
              cpuNanos.addAndGet(-ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime());
              cache.addBlock(block);
              cpuNanos.addAndGet(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime());
            });
      }
    }
    long paymentCount = (long) roundCount * zoneCount * paymentsPerBlock;
    try (Stream<Path> paths = Files.list(directory.resolve("states"))) {
      System.out.printf(
          "state cache: %d bytes and %d ns a payment%n",
          paths.mapToLong(path -> path.toFile().length()).sum() / paymentCount,
          cpuNanos.get() / paymentCount);
    }
  }

  private void measurePages() throws IOException, InterruptedException {
    CompletableFuture<IndexView> opened = new CompletableFuture<>();
    loop.runAndWait(() -> opened.complete(store.getIndex().openView()));
    IndexView view = opened.join();
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    for (int pass = 0; pass < PASS_COUNT; pass++) {
      List<Supplier<byte[]>> pages =
          Stream.generate(() -> prepareRead(view, WARM_PAGE_SIZE)).limit(PASS_PAGE_COUNT).toList();
      long initialCalls = readIoCounter("syscr");
      long initialHeapBytes = threads.getCurrentThreadAllocatedBytes();
      long initialCpuNanos = threads.getCurrentThreadCpuTime();
      long pageBytes = 0;
      for (Supplier<byte[]> page : pages) {
        pageBytes += page.get().length;
      }
      System.out.printf(
          "warm page of %d: %d us of CPU, %d read calls, %d KB allocated, %d bytes%n",
          WARM_PAGE_SIZE,
          (threads.getCurrentThreadCpuTime() - initialCpuNanos) / PASS_PAGE_COUNT / 1_000,
          (readIoCounter("syscr") - initialCalls) / PASS_PAGE_COUNT,
          (threads.getCurrentThreadAllocatedBytes() - initialHeapBytes) / PASS_PAGE_COUNT / 1_000,
          pageBytes / PASS_PAGE_COUNT);
    }
    long diskBytes = 0;
    long cpuNanos = 0;
    long elapsedNanos = 0;
    for (int page = 0; page < COLD_PAGE_COUNT; page++) {
      Supplier<byte[]> read = prepareRead(view, COLD_PAGE_SIZE);
      evictFiles();
      diskBytes -= readIoCounter("read_bytes");
      cpuNanos -= threads.getCurrentThreadCpuTime();
      elapsedNanos -= System.nanoTime();
      var _ = read.get();
      elapsedNanos += System.nanoTime();
      cpuNanos += threads.getCurrentThreadCpuTime();
      diskBytes += readIoCounter("read_bytes");
    }
    System.out.printf(
        "cold page of %d: %d KB from the disk, %d us of CPU, %d us elapsed%n",
        COLD_PAGE_SIZE,
        diskBytes / COLD_PAGE_COUNT / 1_000,
        cpuNanos / COLD_PAGE_COUNT / 1_000,
        elapsedNanos / COLD_PAGE_COUNT / 1_000);
  }

  /** Selects a page. Its head comes from the leader, so the lookup is not measured. */
  private Supplier<byte[]> prepareRead(IndexView view, int stateCount) {
    int zone = random.nextInt(zoneCount);
    Address channel = ScriptedZone.getChannel(zone, random.nextInt(channelCount));
    // The last debits of the recording have no confirmation, which the leader would resolve.
    long head = openHistory(zone, view).findStateHead(channel) - 1;
    long from = Math.max(1, head - stateCount + 1);
    int count = (int) (head - from + 1);
    StateCache.Lookup lookup = loop.call(() -> cache.startLookup(channel, from, count, head));
    return () -> {
      HistoryReader history = openHistory(zone, view);
      List<StateRecord> states =
          new ArrayList<>(
              history
                  .readStates(new PageQuery(channel, from, count, null), lookup.readStates())
                  .states());
      // A slow page ends early.
      while (states.size() < count) {
        states.addAll(
            history
                .readStates(
                    new PageQuery(channel, from + states.size(), count - states.size(), null))
                .states());
      }
      return QueryTopics.STATE_PAGE.encode(new StatePage(states, head));
    };
  }

  private HistoryReader openHistory(int zone, IndexView view) {
    return new HistoryReader(
        reads.openReader(zone, view),
        new StoreContext(
            new Environment(loop, null, null, null, null), null, store, reads, cache, null));
  }

  /** Removes the store's files, and no others, from the page cache. */
  private void evictFiles() throws IOException, InterruptedException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        new ProcessBuilder("dd", "if=" + file, "iflag=nocache", "count=0", "status=none")
            .inheritIO()
            .start()
            .waitFor();
      }
    }
  }

  private static long readIoCounter(String name) throws IOException {
    return Files.readAllLines(Path.of("/proc/thread-self/io")).stream()
        .filter(line -> line.startsWith(name))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .sum();
  }
}
