package io.nereid.watchtower.history;

import io.nereid.crypto.Ed25519;
import io.nereid.ledger.LedgerNode;
import io.nereid.peer.api.PageQuery;
import io.nereid.peer.watchtower.BlockReleaser;
import io.nereid.peer.watchtower.KnownHead;
import io.nereid.peer.watchtower.ReadPriority;
import io.nereid.peer.watchtower.ReleaseTopics;
import io.nereid.peer.watchtower.WatchtowerClient;
import io.nereid.protocol.api.Permissions;
import io.nereid.protocol.api.SupportAgents;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.block.SignedBlock;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.ledger.WatchtowerCredentials;
import io.nereid.runtime.Environment;
import io.nereid.runtime.EventLoop;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.disk.Disk;
import io.nereid.runtime.disk.LocalDisk;
import io.nereid.runtime.http.Router;
import io.nereid.runtime.metrics.PrometheusMetrics;
import io.nereid.runtime.net.Network;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.netty.NettyEventLoop;
import io.nereid.simulator.Topologies;
import io.nereid.watchtower.WatchtowerNode;
import io.nereid.watchtower.acceptor.AcceptorEnvironment;
import io.nereid.watchtower.archive.DirectoryObjectStore;
import io.nereid.watchtower.history.log.StoreOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Releases recorded blocks at a fixed rate through three watchtowers in this process, on real
 * threads and disks but without sockets, and reads payers' history. Arguments: an empty directory,
 * the recording (created if absent), the zone count, the group count, blocks per second per zone,
 * payments per second, history pages per second, seconds (the first half is warm-up), and channels
 * per zone. With the property {@code archives}, a short log moves to a shared archive. The property
 * {@code outageSeconds} disconnects the last watchtower for that long before the warm-up ends.
 */
final class StoreBenchmark {
  private static final int WATCHTOWER_COUNT = 3;
  private static final int PAGE_LIMIT = 10;

  /** As in a zone's leader. Latency still counts from the scheduled time. */
  private static final int MAX_UNRELEASED_BLOCKS = 16;

  private static final boolean ARCHIVES = Boolean.getBoolean("archives");
  private static final int OUTAGE_SECONDS = Integer.getInteger("outageSeconds", 0);
  private static final int BLOCKS_PER_SNAPSHOT = 256;

  private record Subscription(NodeId node, int topicId) {}

  private record Load(
      int zoneCount,
      int groupCount,
      int blockRate,
      int paymentRate,
      int pageRate,
      int seconds,
      int channelCount) {}

  private final Map<Subscription, BiConsumer<NodeId, byte[]>> receivers = new ConcurrentHashMap<>();
  private final Map<NodeId, NettyEventLoop> loops = new ConcurrentHashMap<>();
  private final RandomGenerator random = new SplittableRandom(1);
  private final List<ZoneDriver> drivers = new ArrayList<>();
  private final Histogram releaseMicros = new ConcurrentHistogram(60_000_000, 2);
  private final Histogram pageMicros = new ConcurrentHistogram(60_000_000, 2);
  private final LongAdder recordCount = new LongAdder();
  private final LongAdder failedPageCount = new LongAdder();
  private final Map<NodeId, PrometheusMetrics> metrics = new ConcurrentHashMap<>();
  private final Path directory;
  private final Load load;
  private volatile @Nullable NodeId disconnectedNode;

  private StoreBenchmark(Path directory, Load load) {
    this.directory = directory;
    this.load = load;
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Ed25519.awaitBatchWarmUp();
    int[] values = Stream.of(arguments).skip(2).mapToInt(Integer::parseInt).toArray();
    Load load =
        new Load(values[0], values[1], values[2], values[3], values[4], values[5], values[6]);
    new StoreBenchmark(Path.of(arguments[0]), load).run(Path.of(arguments[1]));
  }

  private void run(Path recordingFile) throws IOException {
    SigningKey ledgerKey = SigningKey.generate(random);
    List<SigningKey> keys =
        Stream.generate(() -> SigningKey.generate(random)).limit(load.zoneCount).toList();
    Genesis genesis = StoreFixture.createGenesis(ledgerKey, ledgerKey, keys);
    int roundCount = load.blockRate * load.seconds;
    if (!Files.exists(recordingFile)) {
      double paymentsPerBlock = (double) load.paymentRate / load.zoneCount / load.blockRate;
      BlockRecording.writeFile(
          recordingFile, genesis, keys, load.channelCount, roundCount, paymentsPerBlock);
    }
    startNodes(genesis, ledgerKey);
    LockSupport.parkNanos(Duration.ofSeconds(2).toNanos());

    BlockRecording recording = new BlockRecording(recordingFile);
    long intervalNanos = Duration.ofSeconds(1).toNanos() / load.blockRate / load.groupCount;
    long scheduledNanos = System.nanoTime();
    Map<String, Long> initialCosts = Map.of();
    for (int round = 0; round < roundCount; round++) {
      if (round <= roundCount / 2) {
        scheduledNanos = Math.max(scheduledNanos, System.nanoTime() - intervalNanos);
      }
      if (round == roundCount / 2 - OUTAGE_SECONDS * load.blockRate) {
        disconnectedNode = NodeId.ofWatchtower(WATCHTOWER_COUNT - 1);
      }
      if (OUTAGE_SECONDS > 0 && round > roundCount / 2 && round % load.blockRate == 0) {
        printCatchUp(round);
      }
      if (round == roundCount / 2) {
        disconnectedNode = null;
        System.out.println("measuring");
        initialCosts = measureCosts();
        releaseMicros.reset();
        pageMicros.reset();
        recordCount.reset();
        failedPageCount.reset();
      }
      for (int group = 0; group < load.groupCount; group++) {
        scheduledNanos += intervalNanos;
        sendGroupBlocks(group, recording, scheduledNanos);
      }
    }
    printResults(initialCosts);
  }

  private void printCatchUp(int round) {
    NodeId node = NodeId.ofWatchtower(WATCHTOWER_COUNT - 1);
    System.out.printf(
        "behind by %.1f s; history lags %d MB; heap %d MB; release p99 so far %.1f ms%n",
        (round - (double) sumMetric(node, "released_height") / load.zoneCount) / load.blockRate,
        sumMetric(node, "history_lag_bytes") >> 20,
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20,
        releaseMicros.getValueAtPercentile(99) / 1e3);
  }

  private long sumMetric(NodeId node, String name) {
    StringBuilder text = new StringBuilder();
    getLoop(node).runAndWait(() -> text.append(Objects.requireNonNull(metrics.get(node)).render()));
    return text.toString()
        .lines()
        .filter(line -> line.startsWith("nereid_watchtower_" + name))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
        .sum();
  }

  private StoreOptions createOptions() {
    return ARCHIVES
        ? new StoreOptions(1 << 20, 2 << 20, 192 << 20, 16 << 20, 8, 80L << 30)
            .withSharedArchive(new DirectoryObjectStore(new LocalDisk(directory.resolve("bucket"))))
        : StoreOptions.DEFAULT;
  }

  private void startNodes(Genesis genesis, SigningKey ledgerKey) {
    Topology topology = Topologies.create(load.zoneCount, WATCHTOWER_COUNT);
    startNode(
        NodeId.LEDGER, environment -> LedgerNode.start(environment, genesis, topology, ledgerKey));
    for (NodeId node : topology.getWatchtowers(0)) {
      startNode(
          node,
          environment ->
              WatchtowerNode.start(
                  environment,
                  createAcceptorEnvironment(node),
                  genesis,
                  topology,
                  createOptions(),
                  WatchtowerCredentials.create(
                      genesis.computeNetworkId(),
                      ledgerKey,
                      topology.getSlots(node),
                      1,
                      new SplittableRandom(node.index())),
                  () -> SupportAgents.NONE,
                  () -> Permissions.NONE));
    }
    for (int index = 0; index < load.zoneCount; index++) {
      NodeId node = NodeId.ofReplica(index, 0);
      if (index > 0 && getGroup(index) == getGroup(index - 1)) {
        loops.put(node, getLoop(NodeId.ofReplica(index - 1, 0)));
      }
      startNode(node, environment -> drivers.add(new ZoneDriver(environment, topology)));
    }
  }

  private int getGroup(int zone) {
    return zone * load.groupCount / load.zoneCount;
  }

  private void sendGroupBlocks(int group, BlockRecording recording, long scheduledNanos)
      throws IOException {
    List<Runnable> sends = new ArrayList<>();
    EventLoop loop = null;
    for (ZoneDriver driver : drivers) {
      if (getGroup(driver.zone) == group) {
        driver.blockPermits.acquireUninterruptibly();
        byte[] payload = recording.readPayload();
        sends.add(() -> driver.sendBlock(payload, scheduledNanos));
        loop = driver.loop;
      }
    }
    LockSupport.parkNanos(scheduledNanos - System.nanoTime());
    Objects.requireNonNull(loop).execute(() -> sends.forEach(Runnable::run));
  }

  private void printResults(Map<String, Long> initialCosts) {
    for (int index = 0; ARCHIVES && index < WATCHTOWER_COUNT; index++) {
      NodeId node = NodeId.ofWatchtower(index);
      System.out.printf(
          "%s has trimmed %d of %d MB%n",
          node, sumMetric(node, "trimmed_log_bytes") >> 20, sumMetric(node, "log_bytes") >> 20);
    }
    System.out.printf(
        "release p50 %.1f ms, p99 %.1f ms, max %.1f ms%n"
            + "history p50 %.1f ms, p99 %.1f ms; %d pages with %d records, %d failed%n"
            + "per payment and watchtower:%n",
        releaseMicros.getValueAtPercentile(50) / 1e3,
        releaseMicros.getValueAtPercentile(99) / 1e3,
        releaseMicros.getMaxValue() / 1e3,
        pageMicros.getValueAtPercentile(50) / 1e3,
        pageMicros.getValueAtPercentile(99) / 1e3,
        pageMicros.getTotalCount(),
        recordCount.sum(),
        failedPageCount.sum());
    double divisor = (double) WATCHTOWER_COUNT * load.paymentRate * load.seconds / 2;
    measureCosts()
        .forEach(
            (name, value) ->
                System.out.printf(
                    "  %s: %.1f%n", name, (value - initialCosts.getOrDefault(name, 0L)) / divisor));
  }

  /** Returns the CPU time of the watchtowers' threads by pool, and the process's disk writes. */
  private static Map<String, Long> measureCosts() {
    Map<String, Long> costs = new TreeMap<>();
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread.getName().startsWith("watchtower-")) {
        long cpuNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
        costs.merge(thread.getName().replaceAll("-\\d+", "") + ", us", cpuNanos / 1_000, Long::sum);
      }
    }
    try (Stream<String> lines = Files.lines(Path.of("/proc/self/io"))) {
      lines
          .filter(line -> line.startsWith("write_bytes"))
          .forEach(line -> costs.put("written, bytes", Long.parseLong(line.replaceAll("\\D", ""))));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return costs;
  }

  /** The leader of one zone. Owned by its group's event loop. */
  private final class ZoneDriver {
    final int zone;
    final EventLoop loop;
    final Semaphore blockPermits = new Semaphore(MAX_UNRELEASED_BLOCKS);
    private final WatchtowerClient client;
    private final BlockReleaser releaser;
    private final Deque<Long> unreleasedNanos = new ArrayDeque<>();
    private int[] payerIndices = new int[1_024];
    private int payerCount;
    private long releasedHeight;

    ZoneDriver(Environment environment, Topology topology) {
      this.zone = environment.network().getLocalNode().zone();
      this.loop = environment.loop();
      this.client = new WatchtowerClient(environment, topology);
      this.releaser = client.startReleasing(zone, 0, 0, this::recordRelease, _ -> {});
    }

    void sendBlock(byte[] payload, long scheduledNanos) {
      SignedBlock block = ReleaseTopics.BLOCKS.codec().decode(payload);
      unreleasedNanos.add(scheduledNanos);
      releaser.append(block.header(), payload);
      double pagesPerBlock = (double) load.pageRate / load.zoneCount / load.blockRate;
      for (int i = (int) (pagesPerBlock + loop.getRandom().nextDouble()); i > 0; i--) {
        if (payerCount > 0) {
          readHistory(payerIndices[loop.getRandom().nextInt(payerCount)], scheduledNanos);
        }
      }
      for (Entry entry : block.entries()) {
        if (entry instanceof Entry.Debit debit) {
          if (payerCount == payerIndices.length) {
            payerIndices = Arrays.copyOf(payerIndices, 2 * payerCount);
          }
          payerIndices[payerCount++] =
              (int) debit.transfer().terms().sender().key().value().word1();
        }
      }
    }

    private void readHistory(int channelIndex, long scheduledNanos) {
      releaser.confirmChain(_ -> {});
      client.queryStates(
          new PageQuery(ScriptedZone.getChannel(zone, channelIndex), 1, PAGE_LIMIT, null),
          new KnownHead(0, 0),
          ReadPriority.HISTORY,
          page -> {
            pageMicros.recordValue(Math.max(0, System.nanoTime() - scheduledNanos) / 1_000);
            failedPageCount.add(page == null ? 1 : 0);
            recordCount.add(page == null ? 0 : page.states().size());
          });
    }

    private void recordRelease(long height) {
      for (; releasedHeight < height; releasedHeight++) {
        blockPermits.release();
        if (ARCHIVES && (releasedHeight + 1) % BLOCKS_PER_SNAPSHOT == 0) {
          client.uploadSnapshot(zone, releasedHeight + 1, List.of(new byte[1]), () -> {});
        }
        releaseMicros.recordValue(
            Math.max(0, System.nanoTime() - unreleasedNanos.remove()) / 1_000);
      }
    }
  }

  private NettyEventLoop getLoop(NodeId node) {
    return Objects.requireNonNull(loops.get(node));
  }

  private void startNode(NodeId node, Consumer<Environment> factory) {
    NettyEventLoop loop = loops.computeIfAbsent(node, _ -> startLoop(node.toString()));
    Disk disk = new LocalDisk(directory.resolve(node.toString()));
    PrometheusMetrics ownMetrics = metrics.computeIfAbsent(node, _ -> new PrometheusMetrics());
    loop.runAndWait(
        () ->
            factory.accept(
                new Environment(loop, createNetwork(node, loop), disk, new Router(), ownMetrics)));
  }

  private AcceptorEnvironment createAcceptorEnvironment(NodeId node) {
    NettyEventLoop loop = startLoop(node + "-acceptor");
    return new AcceptorEnvironment(loop, createNetwork(node, loop), getLoop(node));
  }

  private static NettyEventLoop startLoop(String name) {
    return NettyEventLoop.start(
        name,
        4,
        failure -> {
          LoggerFactory.getLogger(StoreBenchmark.class).error("{} failed", name, failure);
          Runtime.getRuntime().halt(1);
        });
  }

  private Network createNetwork(NodeId node, EventLoop loop) {
    return new Network() {
      @Override
      public NodeId getLocalNode() {
        return node;
      }

      @Override
      public void sendBytes(NodeId destination, int topicId, byte[] payload) {
        BiConsumer<NodeId, byte[]> receiver = receivers.get(new Subscription(destination, topicId));
        if (receiver != null
            && !node.equals(disconnectedNode)
            && !destination.equals(disconnectedNode)) {
          receiver.accept(node, payload);
        }
      }

      @Override
      public void subscribeBytes(int topicId, BiConsumer<NodeId, byte[]> receiver) {
        receivers.put(
            new Subscription(node, topicId),
            (sender, payload) -> loop.execute(() -> receiver.accept(sender, payload.clone())));
      }
    };
  }
}
