package io.nereid.watchtower.store;

import io.nereid.crypto.Ed25519;
import io.nereid.ledger.LedgerNode;
import io.nereid.peer.watchtower.BlockReleaser;
import io.nereid.peer.watchtower.WatchtowerClient;
import io.nereid.protocol.block.BlockHeader;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.ledger.WatchtowerCredentials;
import io.nereid.runtime.Environment;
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
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Releases prepared blocks at a fixed rate through three watchtowers in this process, on real
 * threads and disks but without sockets. Arguments: an empty directory, the zone count, blocks per
 * second per zone, payments per block, and seconds, of which the first half is warm-up.
 */
final class StoreBenchmark {
  private static final int CHANNEL_COUNT = 260_000;
  private static final double CROSS_ZONE_SHARE = 0.7;

  private record PreparedBlock(BlockHeader header, Bytes payload) {}

  private record Subscription(NodeId node, int topicId) {}

  private final Map<Subscription, BiConsumer<NodeId, byte[]>> receivers = new ConcurrentHashMap<>();
  private final Map<NodeId, NettyEventLoop> loops = new ConcurrentHashMap<>();
  private final RandomGenerator random = new SplittableRandom(1);
  private final List<PreparedBlock> blocks = new ArrayList<>();
  private final List<ZoneArchive> archives = new ArrayList<>();
  private final Path directory;
  private final int zoneCount;

  private StoreBenchmark(Path directory, int zoneCount) {
    this.directory = directory;
    this.zoneCount = zoneCount;
  }

  public static void main(String[] arguments) {
    Ed25519.startBatchWarmUp();
    new StoreBenchmark(Path.of(arguments[0]), Integer.parseInt(arguments[1]))
        .run(
            Integer.parseInt(arguments[2]),
            Integer.parseInt(arguments[3]),
            Integer.parseInt(arguments[4]));
  }

  private void run(int blockRate, int paymentsPerBlock, int seconds) {
    SigningKey ledgerKey = SigningKey.generate(random);
    List<SigningKey> keys =
        Stream.generate(() -> SigningKey.generate(random)).limit(zoneCount).toList();
    Genesis genesis = StoreFixture.createGenesis(ledgerKey, ledgerKey, keys);
    prepareBlocks(genesis, keys, blockRate * seconds, paymentsPerBlock);
    Topology topology = Topologies.create(zoneCount, 3);
    startNode(
        NodeId.LEDGER, environment -> LedgerNode.start(environment, genesis, topology, ledgerKey));
    for (NodeId node : topology.getWatchtowers(0)) {
      startNode(
          node,
          environment ->
              archives.add(
                  WatchtowerNode.start(
                          environment,
                          genesis,
                          topology,
                          StoreOptions.DEFAULT,
                          WatchtowerCredentials.create(
                              genesis.computeNetworkId(),
                              ledgerKey,
                              topology.getSlots(node),
                              1,
                              new SplittableRandom(node.index())))
                      .listArchives()
                      .getFirst()));
    }
    long[] releaseNanos = new long[blocks.size()];
    List<BlockReleaser> releasers = new ArrayList<>();
    List<CompletableFuture<Void>> completions = new ArrayList<>();
    for (int index = 0; index < zoneCount; index++) {
      int zone = index;
      CompletableFuture<Void> completion = new CompletableFuture<>();
      completions.add(completion);
      LongConsumer onReleased =
          height -> {
            for (int i = (int) (height - 1) * zoneCount + zone;
                i >= 0 && releaseNanos[i] == 0;
                i -= zoneCount) {
              releaseNanos[i] = System.nanoTime();
            }
            if (height == (long) blockRate * seconds) {
              completion.complete(null);
            }
          };
      startNode(
          NodeId.ofReplica(zone, 0),
          environment ->
              releasers.add(
                  new WatchtowerClient(environment, topology)
                      .startReleasing(zone, 0, 0, onReleased, _ -> {})));
    }
    LockSupport.parkNanos(Duration.ofSeconds(2).toNanos());

    int warmUpCount = blocks.size() / 2;
    long intervalNanos = Duration.ofSeconds(seconds).toNanos() / blocks.size();
    long startNanos = System.nanoTime();
    Map<String, Long> startCpu = Map.of();
    for (int i = 0; i < blocks.size(); i++) {
      LockSupport.parkNanos(startNanos + i * intervalNanos - System.nanoTime());
      startCpu = i == warmUpCount ? measureCpuNanos() : startCpu;
      PreparedBlock block = blocks.get(i);
      BlockReleaser releaser = releasers.get(block.header.zone());
      getLoop(NodeId.ofReplica(block.header.zone(), 0))
          .execute(() -> releaser.append(block.header, block.payload.array()));
    }
    completions.forEach(CompletableFuture::join);
    long[] latencies =
        IntStream.range(warmUpCount, blocks.size())
            .mapToLong(i -> releaseNanos[i] - startNanos - i * intervalNanos)
            .sorted()
            .toArray();
    System.out.printf(
        "%d payments/s, %d bytes each; release p50 %.1f ms, p99 %.1f ms%n",
        zoneCount * blockRate * paymentsPerBlock,
        blocks.stream().mapToLong(block -> block.payload.size()).sum()
            / blocks.size()
            / paymentsPerBlock,
        latencies[latencies.length / 2] / 1e6,
        latencies[latencies.length * 99 / 100] / 1e6);
    for (Map.Entry<String, Long> cpu : measureCpuNanos().entrySet()) {
      double micros = (cpu.getValue() - startCpu.getOrDefault(cpu.getKey(), 0L)) / 1e3;
      System.out.printf(
          "  %s: %.2f us per payment%n",
          cpu.getKey(), micros / latencies.length / paymentsPerBlock);
    }
    measureEvidenceReads();
  }

  private void measureEvidenceReads() {
    int readCount = 2_000;
    for (String cacheState : List.of("cold", "warm")) {
      CompletableFuture<@Nullable Long> result = new CompletableFuture<>();
      Function<ZoneHistory, @Nullable Long> query =
          history -> {
            long startNanos = System.nanoTime();
            for (int i = 0; i < readCount; i++) {
              history.readEvidence(ScriptedZone.getChannel(0, random.nextInt(CHANNEL_COUNT)));
            }
            return (System.nanoTime() - startNanos) / readCount / 1_000;
          };
      getLoop(NodeId.ofWatchtower(0))
          .execute(() -> archives.getFirst().read(query, result::complete));
      System.out.printf("  evidence of a random channel, %s: %d us%n", cacheState, result.join());
    }
  }

  /** Each block also carries the arrivals and confirmations that the previous round produced. */
  private void prepareBlocks(
      Genesis genesis, List<SigningKey> keys, int roundCount, int paymentsPerBlock) {
    List<ScriptedZone> zones =
        IntStream.range(0, zoneCount)
            .mapToObj(
                zone -> new ScriptedZone(genesis, zone, keys.get(zone), CHANNEL_COUNT, random))
            .toList();
    for (int round = 0; round < roundCount; round++) {
      for (ScriptedZone zone : zones) {
        for (int i = 0; i < paymentsPerBlock; i++) {
          int offset = random.nextDouble() < CROSS_ZONE_SHARE ? random.nextInt(1, zoneCount) : 0;
          zone.addPayment((zone.zone + offset) % zoneCount, "");
        }
        ProvenBlock block = zone.signBlock();
        block
            .extractDebitSegments()
            .forEach((peer, segment) -> zones.get(peer).addArrival(segment));
        block
            .extractCreditSegments()
            .forEach((peer, segment) -> zones.get(peer).addEntry(new Entry.Confirmation(segment)));
        blocks.add(
            new PreparedBlock(
                block.getHeader(), new Bytes(BlockReleaser.encodeBlock(block.getBlock()))));
      }
    }
  }

  /** Returns the CPU time of the threads of watchtower 0, by pool. */
  private static Map<String, Long> measureCpuNanos() {
    Map<String, Long> nanos = new TreeMap<>();
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread.getName().startsWith("watchtower-0")) {
        long cpuNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
        nanos.merge(thread.getName().replaceAll("-\\d+$", ""), cpuNanos, Long::sum);
      }
    }
    return nanos;
  }

  private NettyEventLoop getLoop(NodeId node) {
    return Objects.requireNonNull(loops.get(node));
  }

  private void startNode(NodeId node, Consumer<Environment> factory) {
    NettyEventLoop loop =
        NettyEventLoop.start(
            node.toString(),
            4,
            failure -> {
              LoggerFactory.getLogger(StoreBenchmark.class).error("{} failed", node, failure);
              Runtime.getRuntime().halt(1);
            });
    loops.put(node, loop);
    Network network =
        new Network() {
          @Override
          public NodeId getLocalNode() {
            return node;
          }

          @Override
          public void sendBytes(NodeId destination, int topicId, byte[] payload) {
            BiConsumer<NodeId, byte[]> receiver =
                receivers.get(new Subscription(destination, topicId));
            if (receiver != null) {
              getLoop(destination).execute(() -> receiver.accept(node, payload.clone()));
            }
          }

          @Override
          public void subscribeBytes(int topicId, BiConsumer<NodeId, byte[]> receiver) {
            receivers.put(new Subscription(node, topicId), receiver);
          }
        };
    Disk disk = new LocalDisk(directory.resolve(node.toString()));
    loop.runAndWait(
        () ->
            factory.accept(
                new Environment(loop, network, disk, new Router(), new PrometheusMetrics())));
  }
}
