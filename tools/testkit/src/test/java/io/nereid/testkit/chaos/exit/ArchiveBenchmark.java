package io.nereid.testkit.chaos.exit;

import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.ReadCredentials;
import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.cluster.deploy.Deployment;
import io.nereid.cluster.deploy.Placement;
import io.nereid.protocol.block.Entry;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.evidence.ProvenBlock;
import io.nereid.protocol.ledger.KeyRegistry;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.chaos.ChaosOptions;
import io.nereid.testkit.chaos.ChaosReport;
import io.nereid.testkit.chaos.ChaosRun;
import io.nereid.testkit.chaos.Clients;
import io.nereid.testkit.chaos.MaintenanceIT;
import io.nereid.testkit.chaos.Scenario;
import io.nereid.testkit.chaos.Waits;
import io.nereid.testkit.load.GeneratedWorkload;
import io.nereid.testkit.load.Workload;
import io.nereid.watchtower.archive.BlockArchive;
import io.nereid.watchtower.archive.EncodedBlock;
import io.nereid.watchtower.archive.GuardedObjectStore;
import io.nereid.watchtower.archive.S3ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * Measures the size of the archive and the latency of archived pages, with a local cluster and
 * SeaweedFS. Arguments: an empty directory, the zone count, the shopper count, payments per second,
 * and seconds.
 */
final class ArchiveBenchmark implements Scenario {
  private static final int PAGE_COUNT = 400;
  private static final int ENTRIES_PER_UPLOAD_OF_ALL_ZONES = 80_000;
  private static final Map<String, Number> STORE_SETTINGS =
      Map.of(
          "flush_log_bytes",
          8 << 20,
          "segment_bytes",
          32 << 20,
          "local_segments",
          1,
          "local_index_bytes",
          0);

  private final SeaweedFs server;
  private final int shopperCount;
  private final Duration duration;

  private ArchiveBenchmark(SeaweedFs server, int shopperCount, Duration duration) {
    this.server = server;
    this.shopperCount = shopperCount;
    this.duration = duration;
  }

  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    int[] values = Stream.of(arguments).skip(1).mapToInt(Integer::parseInt).toArray();
    Workload workload =
        new GeneratedWorkload(
            values[0],
            values[1],
            values[1] / 32,
            values[2],
            0,
            0,
            GeneratedWorkload.DEFAULT_SKEW,
            Duration.ZERO,
            Duration.ofSeconds(1),
            1);
    try (SeaweedFs server = new SeaweedFs(directory.resolve("bucket"))) {
      ChaosReport report =
          ChaosRun.execute(
              "archive",
              new ArchiveBenchmark(server, values[1], Duration.ofSeconds(values[3])),
              new ChaosOptions(values[0], workload, 1, false),
              directory.resolve("cluster"),
              options -> startCluster(directory.resolve("cluster"), options, server),
              System.out::println);
      System.out.println("violations: " + report.violations());
    }
  }

  private static LocalCluster startCluster(
      Path directory, ClusterOptions options, SeaweedFs server) {
    try {
      ArchiveOutage.writeSettings(
          Deployment.create(directory, options.createSpec(), Placement.Isolation.SHARED_HOST),
          STORE_SETTINGS,
          ENTRIES_PER_UPLOAD_OF_ALL_ZONES / options.zoneCount(),
          server::configureNode);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return LocalCluster.start(directory, options);
  }

  @Override
  public ClusterOptions configureCluster(ClusterOptions options, Path directory) {
    return options.withServers(3, List.of());
  }

  @Override
  public boolean endsIdle() {
    return false;
  }

  @Override
  public void run(ChaosRun run) {
    List<NodeId> watchtowers = Zones.listWatchtowers(run, 0);
    Waits.sleep(duration);
    run.getClients().setSpeed(0.01);
    Waits.sleep(Duration.ofSeconds(15));
    printSizes(run, watchtowers);
    // Each watchtower starts with no archived block in its caches.
    timePages(run, watchtowers.get(0), "10 states of a shopper", Chain.STATES, 0, 10);
    timePages(
        run, watchtowers.get(1), "100 credits of a merchant", Chain.CREDITS, shopperCount, 100);
  }

  private void printSizes(ChaosRun run, List<NodeId> watchtowers) {
    Genesis genesis = run.getCluster().getClientConfig().genesis();
    BlockArchive archive =
        new BlockArchive(
            new GuardedObjectStore(
                new S3ObjectStore(server.createSettings("secret")), genesis.computeNetworkId()),
            0);
    archive.setRegistry(KeyRegistry.fromGenesis(genesis));
    long paymentCount = 0;
    long blockCount = 0;
    long logBytes = 0;
    for (int zone = 0; zone < genesis.zones().size(); zone++) {
      long height = 1;
      for (ProvenBlock block; (block = archive.findBlock(zone, height++)) != null; blockCount++) {
        paymentCount +=
            block.getBlock().entries().stream().filter(Entry.Debit.class::isInstance).count();
        logBytes += EncodedBlock.encode(block.getBlock()).payload().size();
      }
    }
    long packBytes = 0;
    double indexBytes = 0;
    for (NodeId node : watchtowers) {
      String metrics = MaintenanceIT.fetchMetrics(run.getCluster(), node);
      packBytes += MaintenanceIT.findValue(metrics, "nereid_watchtower_archived_block_bytes_total");
      // Scaled to the whole archive, since each watchtower has deleted another share of it.
      indexBytes +=
          (double)
                  MaintenanceIT.findValue(
                      metrics, "nereid_watchtower_index_bytes{tier=\"archive\"}")
              / MaintenanceIT.findValue(metrics, "nereid_watchtower_trimmed_log_bytes")
              * logBytes;
    }
    System.out.printf(
        "%d archived payments, %.1f a block. Bytes a payment: %d in one log, %d in packs, %.0f in all indexes%n",
        paymentCount,
        (double) paymentCount / blockCount,
        logBytes / paymentCount,
        packBytes / paymentCount,
        indexBytes / paymentCount);
  }

  private void timePages(
      ChaosRun run, NodeId watchtower, String name, Chain<?> chain, int firstAccount, int limit) {
    Clients clients = run.getClients();
    Histogram millis = new Histogram(3);
    long recordCount = 0;
    for (int account = firstAccount;
        account < firstAccount + Math.min(PAGE_COUNT, shopperCount / 32);
        account++) {
      Address channel = clients.getEngine().getKeys().getAddress(account);
      ReadCredentials owner = ReadCredentials.ofOwner(channel.zone(), clients.getKey(channel));
      long startNanos = System.nanoTime();
      recordCount +=
          clients
              .call(
                  network ->
                      network
                          .createReader(owner, network.getServer(watchtower))
                          .readPage(chain, 1, limit, Waits.RECOVERY_TIMEOUT))
              .records()
              .size();
      millis.recordValue(Waits.measureMillis(startNanos));
    }
    System.out.printf(
        "Up to %s, %.1f on average, verified: p50 %d ms, p99 %d ms, maximum %d ms%n",
        name,
        (double) recordCount / millis.getTotalCount(),
        millis.getValueAtPercentile(50),
        millis.getValueAtPercentile(99),
        millis.getMaxValue());
  }
}
