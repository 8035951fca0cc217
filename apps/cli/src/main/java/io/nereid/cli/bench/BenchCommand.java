package io.nereid.cli.bench;

import io.nereid.cli.CommandException;
import io.nereid.cli.Output;
import io.nereid.cli.OutputFile;
import io.nereid.cli.ServerOptions;
import io.nereid.client.submit.SubmitterOptions;
import io.nereid.client.submit.WireFormat;
import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.cluster.deploy.GroupLayout;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.net.NodeId;
import io.nereid.runtime.netty.Descriptors;
import io.nereid.testkit.bench.BenchOptions;
import io.nereid.testkit.bench.BenchOptions.Clients;
import io.nereid.testkit.bench.BenchReport;
import io.nereid.testkit.bench.BenchTarget;
import io.nereid.testkit.bench.Benchmark;
import io.nereid.testkit.load.GeneratedWorkload;
import io.nereid.testkit.load.LaunchWorkload;
import io.nereid.testkit.load.ProgressPrinter;
import io.nereid.testkit.load.Shard;
import io.nereid.testkit.load.SurgeWorkload;
import io.nereid.testkit.load.Workload;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nereid bench}. */
@Command(
    name = "bench",
    description = {
      "Measures a cluster under open-loop load, and checks every receipt and balance.",
      "It starts its own cluster with production defaults unless it is given one."
    },
    sortOptions = false,
    subcommands = {
      BenchCallsCommand.class,
      BenchMerchantCommand.class,
      BenchMergeCommand.class,
      BenchSubscriptionsCommand.class
    })
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
public final class BenchCommand implements Callable<Integer> {
  private static final String KILL_LEADER = "kill-leader";

  private static final int ZONES_PER_LOOP = 12;
  private static final int PROCESSORS_PER_LOOP = 4;
  private static final int MAX_LIGHT_RATE = 500;

  /** What three servers carry at full size, with some margin. */
  private static final int VISITS_PER_SECOND_PER_TRIPLE = 12_000;

  /** One loop would slow the funding of more accounts. */
  private static final int MAX_LIGHT_ACCOUNTS = 100_000;

  @Mixin private WorkloadOptions workloadOptions;
  @Mixin private ServerOptions serverOptions;
  @Mixin private TargetOptions targetOptions;
  @Mixin private ReportOptions reportOptions;
  @Mixin private Output output;

  @Option(
      names = "--results",
      paramLabel = "FILE",
      description = "Write each payment's outcome and latency as CSV.")
  private @Nullable Path resultsFile;

  @Option(
      names = "--balances",
      paramLabel = "FILE",
      description = "Write every account's balance, as read back from the cluster, as CSV.")
  private @Nullable Path balancesFile;

  @Option(
      names = "--key-seed",
      paramLabel = "N",
      description = "Selects the accounts, so that another --seed reuses them (default: --seed).")
  private @Nullable Long keySeed;

  @Option(
      names = "--keep-balances",
      description = "Fund only the accounts that hold less than half of their initial balance.")
  private boolean keepsBalances;

  @Option(
      names = "--fault",
      paramLabel = "NAME",
      description = "kill-leader: kill the busiest zone's leader halfway. It stays down.")
  private @Nullable String fault;

  @Option(
      names = "--watchtowers",
      paramLabel = "N",
      description = "Watchtowers of a new cluster (default: 3).")
  private @Nullable Integer watchtowerCount;

  @Option(
      names = "--gateways",
      paramLabel = "N",
      description = "Gateways of a new cluster (default: enough for the clients).")
  private @Nullable Integer gatewayCount;

  @Option(
      names = "--node-jvm-option",
      paramLabel = "OPTION",
      description = "Add a JVM option to the nodes of a new cluster. Repeatable.")
  private List<String> nodeJvmOptions = new ArrayList<>();

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Keep the new cluster's files here (default: a temporary directory).")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--clients",
      paramLabel = "KIND",
      description =
          "batch (default); stream: the same, with the hot merchant listening; or wallets: each"
              + " payment on a new connection, and every merchant listening on its own.")
  private Clients clients = Clients.BATCH;

  @Option(
      names = "--api",
      paramLabel = "NAME",
      description = "batch (default), or json for one JSON request a payment.")
  private WireFormat api = WireFormat.BATCH;

  @Option(
      names = "--surge-rate",
      paramLabel = "N",
      description =
          "Payments a second in the middle half of --seconds, from clients that obey backpressure.")
  private @Nullable Double surgeRate;

  @Option(
      names = "--history-rate",
      paramLabel = "N",
      description = "Cold pages of history to read a second, in the middle half of --seconds.")
  private @Nullable Double historyRate;

  @Option(
      names = "--launch-rate",
      paramLabel = "N",
      description =
          "First payments of new wallets a second, beside --rate. One float channel tops up 2.5"
              + " times as many.")
  private @Nullable Double launchRate;

  @Option(names = "--no-backoff", description = "Retry and poll without delay, to test overload.")
  private boolean noBackoff;

  @Option(
      names = "--event-loops",
      paramLabel = "N",
      description = "The generator's event loops (default: by load, zones and processors).")
  private @Nullable Integer loopCount;

  @Option(
      names = "--shard",
      paramLabel = "I/N",
      description = "Offer part I (from 0) of N of the load. Needs --coordinator and --report.")
  private String shardText = "0/1";

  @Option(
      names = "--coordinator",
      paramLabel = "HOST:PORT",
      description = "Where shard 0 listens for the other shards.")
  private @Nullable String coordinatorText;

  @Option(
      names = "--start-at",
      paramLabel = "TIME",
      description = "Start no earlier than: Unix seconds, or like 2027-01-31T12:00:00Z.")
  private @Nullable String startAtText;

  @Override
  public Integer call() throws IOException, InterruptedException {
    reportOptions.checkFiles();
    OutputFile.checkIfGiven("--results", resultsFile, OutputFile.Kind.RESULT_TABLE);
    OutputFile.checkIfGiven("--balances", balancesFile, OutputFile.Kind.BALANCE_TABLE);
    ProgressPrinter progress = ReportOptions.createProgressPrinter(output);
    BenchTarget target = targetOptions.openTarget();
    BenchReport report;
    if (target == null) {
      report = runOnNewCluster(createOptions(null), progress);
    } else {
      try (LocalCluster _ = target.cluster()) {
        report = new Benchmark(target, createOptions(target), progress).run();
      }
    }
    return reportOptions.publishReport(report, output);
  }

  private BenchReport runOnNewCluster(BenchOptions options, ProgressPrinter progress)
      throws IOException, InterruptedException {
    int zoneCount = workloadOptions.getZoneCount();
    ClusterOptions clusterOptions =
        serverOptions
            .applyTo(
                ClusterOptions.ofZones(zoneCount), chooseServerCount(zoneCount, options.workload()))
            .withJvmOptions(_ -> nodeJvmOptions)
            .withTls(clients != Clients.BATCH);
    clusterOptions =
        clusterOptions.withGateways(
            Objects.requireNonNullElse(gatewayCount, chooseGatewayCount(options.workload())));
    if (watchtowerCount != null) {
      clusterOptions = clusterOptions.withWatchtowers(watchtowerCount);
    }
    try (ScratchDirectory directory = ScratchDirectory.open(dataDirectory, "nereid-bench-")) {
      progress.printLine("Starting a cluster in " + directory.getPath());
      try (LocalCluster cluster = directory.startCluster(clusterOptions)) {
        BenchTarget target = BenchTarget.of(cluster);
        if (target.getZoneCount() != clusterOptions.zoneCount()) {
          throw new CommandException(
              "--zones is %d, but the cluster in --data-dir has %d"
                  .formatted(clusterOptions.zoneCount(), target.getZoneCount()));
        }
        return new Benchmark(target, options, progress).run();
      }
    }
  }

  /** {@code target} is null if the command starts its own cluster. */
  private BenchOptions createOptions(@Nullable BenchTarget target) throws IOException {
    if (fault != null && !fault.equals(KILL_LEADER)) {
      throw new CommandException("--fault is '" + fault + "', expected " + KILL_LEADER);
    }
    if (fault != null && target != null && target.cluster() == null) {
      throw new CommandException("--fault needs a cluster on this machine, not --client");
    }
    if (target != null
        && (watchtowerCount != null
            || gatewayCount != null
            || dataDirectory != null
            || serverOptions.isGiven())) {
      throw new CommandException(
          "--servers, --hot-zone, --watchtowers, --gateways and --data-dir apply only to a new cluster");
    }
    if (keepsBalances && workloadOptions.isTrace()) {
      throw new CommandException(
          "--keep-balances excludes --trace, whose outcomes need exact ones");
    }
    Shard shard = Shard.parse(shardText);
    if (shard.count() > 1) {
      checkShardOptions(target);
    }
    int zoneCount = target == null ? workloadOptions.getZoneCount() : target.getZoneCount();
    Workload workload = extendWorkload(workloadOptions.createWorkload(zoneCount));
    int loops = Objects.requireNonNullElse(loopCount, chooseLoopCount(zoneCount, workload));
    SubmitterOptions submitter = SubmitterOptions.DEFAULT.withFormat(api);
    return new BenchOptions(
        workload,
        workloadOptions.getSeed(),
        Objects.requireNonNullElse(keySeed, workloadOptions.getSeed()),
        keepsBalances,
        noBackoff ? submitter.withoutBackoff() : submitter,
        shard,
        coordinatorText == null ? null : parseCoordinator(coordinatorText),
        startAtText == null ? null : parseStartTime(startAtText),
        (int) Ranges.require("--event-loops", loops, 1, zoneCount + 1L),
        clients,
        clients == Clients.BATCH ? 0 : workloadOptions.getShopperCount(),
        historyRate,
        fault != null,
        resultsFile,
        balancesFile);
  }

  private Workload extendWorkload(Workload workload) {
    if (surgeRate == null && historyRate == null && launchRate == null) {
      return workload;
    }
    if (!(workload instanceof GeneratedWorkload generated)) {
      throw new CommandException("--surge-rate, --history-rate and --launch-rate exclude --trace");
    }
    if (historyRate != null) {
      GeneratedWorkload.requireRate("history-rate", historyRate, 1, 1_000_000);
    }
    if (launchRate == null) {
      return surgeRate == null ? generated : new SurgeWorkload(generated, surgeRate);
    }
    if (clients != Clients.WALLETS || surgeRate != null || historyRate != null) {
      throw new CommandException(
          "--launch-rate needs --clients wallets, and excludes --surge-rate and --history-rate");
    }
    return new LaunchWorkload(generated, launchRate);
  }

  /**
   * Each group's rounds cost CPU time whatever they carry, and on one machine the gateways and the
   * wallets need it (journal/one-machine.md).
   */
  private int chooseServerCount(int zoneCount, Workload workload) {
    int recommended = GroupLayout.getDefaultServerCount(zoneCount);
    int tripleCount = (int) Math.ceil(workload.computeMeanRate() / VISITS_PER_SECOND_PER_TRIPLE);
    return clients == Clients.WALLETS
        ? Math.min(recommended, NodeId.REPLICAS_PER_ZONE * tripleCount)
        : recommended;
  }

  /**
   * Each visit holds a connection for over half a second, and wallets choose gateways at random.
   */
  private int chooseGatewayCount(Workload workload) {
    double connectionCount = workloadOptions.getMerchantCount() + workload.computeMeanRate();
    double capacity = 0.85 * Math.min(50_000, Descriptors.ofProcess().getMaxHttpConnections());
    return switch (clients) {
      case BATCH -> 0;
      case STREAM -> 1;
      case WALLETS -> (int) Math.ceil(connectionCount / capacity);
    };
  }

  /** One loop keeps the accounts, and the others carry the zones' requests. */
  private static int chooseLoopCount(int zoneCount, Workload workload) {
    if (isLight(workload)) {
      return 1;
    }
    return Math.clamp(
        Runtime.getRuntime().availableProcessors() / PROCESSORS_PER_LOOP,
        1,
        1 + Math.ceilDiv(zoneCount, ZONES_PER_LOOP));
  }

  /** Returns whether a second loop would only add two thread wake-ups to each payment. */
  private static boolean isLight(Workload workload) {
    return workload.computeMeanRate() <= MAX_LIGHT_RATE
        && workload.getAccountCount() <= MAX_LIGHT_ACCOUNTS;
  }

  private void checkShardOptions(@Nullable BenchTarget target) {
    if (target == null || coordinatorText == null || reportOptions.reportFile == null) {
      throw new CommandException(
          "--shard needs --coordinator, --report, and --client or --cluster");
    }
    if (workloadOptions.isTrace() || resultsFile != null) {
      throw new CommandException("--shard excludes --trace and --results");
    }
  }

  private static InetSocketAddress parseCoordinator(String text) {
    if (!text.matches(".+:\\d{1,5}")) {
      throw new CommandException("--coordinator is '" + text + "', expected HOST:PORT");
    }
    int separator = text.lastIndexOf(':');
    long port = Long.parseLong(text.substring(separator + 1));
    return InetSocketAddress.createUnresolved(
        text.substring(0, separator),
        (int) Ranges.require("--coordinator's port", port, 1, 65_535));
  }

  private static Instant parseStartTime(String text) {
    try {
      return text.matches("\\d{1,12}")
          ? Instant.ofEpochSecond(Long.parseLong(text))
          : Instant.parse(text);
    } catch (DateTimeParseException e) {
      throw new CommandException(
          "--start-at is '" + text + "', expected Unix seconds or like 2027-01-31T12:00:00Z");
    }
  }
}
