package io.nereid.testkit.bench;

import io.nereid.cluster.LocalCluster;
import io.nereid.crypto.Ed25519;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import io.nereid.testkit.bench.BenchOptions.Clients;
import io.nereid.testkit.load.ExpectedAccounts;
import io.nereid.testkit.load.GeneratedWorkload;
import io.nereid.testkit.load.LaunchWorkload;
import io.nereid.testkit.load.LoadEngine;
import io.nereid.testkit.load.LoadRuntime;
import io.nereid.testkit.load.ProgressPrinter;
import io.nereid.testkit.load.Shard;
import io.nereid.testkit.load.SurgeWorkload;
import io.nereid.testkit.load.WalletVisits;
import io.nereid.testkit.load.Workload;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One run: funds the accounts, offers the load, checks the balances and reports. */
public final class Benchmark {
  private static final long SAMPLE_PERIOD_NANOS = Duration.ofSeconds(1).toNanos();
  private static final Duration START_DELAY = Duration.ofMillis(50);

  private final BenchTarget target;
  private final BenchOptions options;
  private final Workload workload;
  private final ProgressPrinter progress;
  private final @Nullable ResultTable results;
  private final BenchReport.Settings settings;
  private final BenchRecorder recorder;
  private final List<String> faults = new ArrayList<>();

  public Benchmark(BenchTarget target, BenchOptions options, ProgressPrinter progress) {
    this.target = target;
    this.options = options;
    this.workload = options.workload();
    this.progress = progress;
    this.settings = describeSettings();
    this.results = options.resultsFile() == null ? null : new ResultTable();
    this.recorder =
        new BenchRecorder(
            target.getZoneCount(),
            Objects.requireNonNullElse(settings.shoppers(), -1),
            results,
            progress);
    recorder.recordLaunch(workload.getLaunchAccounts());
    if (settings.hasOverload()) {
      recorder.recordOverload(workload.getDuration());
    }
  }

  /** What the measured interval yields. */
  private record Measurement(
      long startedAtMillis,
      ExpectedAccounts expected,
      @Nullable ServerUsage servers,
      List<Map<String, Long>> rssMibByMinute,
      BenchReport.@Nullable Audit audit,
      BenchReport.Generator generator) {}

  /** What a shard tells another after its load. {@code accounts} is null if that is itself. */
  private record Summary(long finalCount, ExpectedAccounts.@Nullable Part accounts) {}

  public BenchReport run() throws IOException, InterruptedException {
    Ed25519.startBatchWarmUp();
    LoadRuntime.reserveHeap(
        workload.getAccountCount(), workload.computeMeanRate() / options.shard().count());
    try (ShardExchange shards =
            ShardExchange.join(options.shard(), options.coordinator(), settings.toString());
        LoadRuntime runtime =
            new LoadRuntime(
                options.clients() == Clients.BATCH ? target.config() : target.getDirectConfig(),
                options.loopCount(),
                options.submitter(),
                recorder)) {
      String proposedId = UUID.randomUUID().toString();
      String runId = shards.exchange(_ -> proposedId, String.class).get(0);
      shards.waitForShards();
      long fundingStartTime = System.nanoTime();
      LoadEngine engine =
          new LoadEngine(
              runtime.getSubmitters(),
              workload,
              options.shard(),
              target.treasuryKey(),
              options.keySeed(),
              recorder);
      runtime.run(engine::deriveKeys);
      runtime.run(() -> engine.fundAccounts(options.keepsBalances()));
      double fundingSeconds = (System.nanoTime() - fundingStartTime) / 1e9;
      Ed25519.awaitBatchWarmUp();

      Measurement measurement;
      try (WalletClients wallets = startWallets(runtime, engine)) {
        shards.waitForShards();
        measurement = measureLoad(runtime, engine, wallets, fundingSeconds);
        if (wallets != null) {
          wallets.recorder().joinMerchants(shards);
        }
      }
      if (results != null) {
        results.write(Objects.requireNonNull(options.resultsFile()));
      }
      long finalCount = exchangeSummaries(shards, measurement.expected);
      IOException failure = shards.getFailure();
      if (failure == null) {
        checkAccounts(runtime, engine, measurement.expected);
      } else {
        recorder.violations.add("the balances were not checked: " + failure.getMessage());
      }
      return createReport(measurement, finalCount, Objects.requireNonNull(runId));
    }
  }

  /** Adds the other shards' parts to {@code expected}, and returns all shards' final payments. */
  private long exchangeSummaries(ShardExchange shards, ExpectedAccounts expected) {
    Function<Shard, Summary> createSummary =
        shard ->
            new Summary(
                recorder.getFinalCount(),
                shard.equals(options.shard()) ? null : expected.getPart(shard));
    long finalCount = 0;
    for (Summary summary : shards.exchange(createSummary, Summary.class).values()) {
      finalCount += summary.finalCount;
      if (summary.accounts != null) {
        expected.add(summary.accounts);
      }
    }
    return finalCount;
  }

  /** Accounts that cannot be read are a violation, so that the rest of the report survives. */
  private void checkAccounts(LoadRuntime runtime, LoadEngine engine, ExpectedAccounts expected)
      throws IOException {
    long[] balances;
    try {
      balances = runtime.run(() -> engine.checkAccounts(expected));
    } catch (ApiException | MalformedException e) {
      recorder.violations.add("the accounts could not be read back: " + e.getMessage());
      return;
    }
    if (options.balancesFile() != null) {
      try (BufferedWriter out = Files.newBufferedWriter(options.balancesFile())) {
        out.write("account,balance\n");
        for (int ordinal = 0; ordinal < balances.length; ordinal++) {
          out.write(options.shard().getAccount(ordinal) + "," + balances[ordinal] + "\n");
        }
      }
    }
  }

  private @Nullable WalletClients startWallets(LoadRuntime runtime, LoadEngine engine)
      throws IOException, InterruptedException {
    return options.clients() == Clients.BATCH
        ? null
        : WalletClients.start(target, options, runtime, engine, recorder);
  }

  private Measurement measureLoad(
      LoadRuntime runtime,
      LoadEngine engine,
      @Nullable WalletClients wallets,
      double fundingSeconds)
      throws IOException, InterruptedException {
    // One shard's requests are enough for the whole network.
    AuditPoller auditPoller =
        options.shard().index() == 0
            ? new AuditPoller(runtime.startClient("audit"), recorder.violations)
            : null;
    HistoryFlood flood = createFlood(runtime, engine);
    Duration leadTime = wallets == null ? Duration.ZERO : WalletVisits.LEAD_TIME;
    long startTime =
        System.nanoTime() + computeStartDelay().plus(leadTime).plus(workload.getWarmUp()).toNanos();
    Instant startedAt = Instant.now().plusNanos(startTime - System.nanoTime());
    progress.printLine("The measured interval starts at " + startedAt);
    CompletableFuture<ExpectedAccounts> load =
        runtime.start(
            () ->
                wallets == null
                    ? engine.offerLoad(startTime, LoadEngine.PAYMENT_TIMEOUT)
                    : wallets.offerLoad(engine, startTime));

    long quarterNanos = workload.getDuration().toNanos() / 4;
    CompletableFuture<Void> reads =
        flood == null
            ? CompletableFuture.completedFuture(null)
            : flood.start(startTime + quarterNanos, startTime + 3 * quarterNanos);
    runtime.waitUntil(load, startTime - workload.getWarmUp().toNanos());
    if (auditPoller != null) {
      auditPoller.start(startTime);
    }
    runtime.waitUntil(load, startTime);
    Duration initialCpuTime = getOwnCpuTime(wallets);
    ServerMonitor monitor = options.shard().index() == 0 ? startMonitor(runtime) : null;
    MemoryTimeline memory = monitor == null ? null : new MemoryTimeline(monitor, startTime);
    if (options.killLeader()) {
      superviseLoad(
          runtime, load, monitor, memory, startTime + workload.getDuration().toNanos() / 2);
      killLeader(Objects.requireNonNull(target.cluster()), startTime);
    }
    superviseLoad(runtime, load, monitor, memory, startTime + Long.MAX_VALUE / 2);

    ExpectedAccounts expected = runtime.await(load);
    runtime.await(reads);
    if (flood != null) {
      flood.addTo(recorder.tally);
    }
    double cpuNanos = (double) getOwnCpuTime(wallets).minus(initialCpuTime).toNanos();
    BenchReport.Generator generator =
        new BenchReport.Generator(
            options.shard().index(),
            Runtime.getRuntime().availableProcessors(),
            options.loopCount(),
            BenchReport.round(cpuNanos / 1e9),
            BenchReport.round(cpuNanos / (System.nanoTime() - startTime)),
            BenchReport.round(cpuNanos / 1e3 / Math.max(1, recorder.getFinalCount())),
            ResourceMonitor.readPeakRssMib(ProcessHandle.current().pid()).orElse(null),
            Histograms.summarize(recorder.lateness),
            recorder.getRequestCount(),
            recorder.countResubmissions(),
            recorder.countRetryCauses(),
            wallets == null ? 0 : wallets.merchants().getReconnectionCount(),
            BenchReport.round(fundingSeconds));
    return new Measurement(
        startedAt.toEpochMilli(),
        expected,
        monitor == null ? null : monitor.stop(),
        memory == null ? List.of() : memory.stop(),
        auditPoller == null ? null : runtime.await(auditPoller.stop()),
        generator);
  }

  private @Nullable HistoryFlood createFlood(LoadRuntime runtime, LoadEngine engine) {
    return options.historyRate() == null
        ? null
        : new HistoryFlood(
            runtime.startClient("history", Runtime.getRuntime().availableProcessors()),
            target.config(),
            engine,
            options.shard(),
            settings,
            recorder.violations);
  }

  private ServerMonitor startMonitor(LoadRuntime runtime) throws IOException {
    LocalCluster cluster = target.cluster();
    return cluster == null
        ? new MetricsMonitor(runtime.startClient("metrics"), progress)
        : new ResourceMonitor(cluster);
  }

  private Duration computeStartDelay() {
    Instant startAt = options.startAt();
    Duration delay = startAt == null ? Duration.ZERO : Duration.between(Instant.now(), startAt);
    return delay.compareTo(START_DELAY) > 0 ? delay : START_DELAY;
  }

  /** Samples the processes until {@code load} is done or until {@code endTime}. */
  private static void superviseLoad(
      LoadRuntime runtime,
      CompletableFuture<?> load,
      @Nullable ServerMonitor monitor,
      @Nullable MemoryTimeline memory,
      long endTime) {
    for (long now = System.nanoTime();
        !load.isDone() && now - endTime < 0;
        now = System.nanoTime()) {
      runtime.waitUntil(load, now + Math.min(SAMPLE_PERIOD_NANOS, endTime - now));
      if (monitor != null && memory != null) {
        monitor.sampleProcesses();
        memory.sampleIfDue(System.nanoTime());
      }
    }
  }

  private void killLeader(LocalCluster cluster, long startTime) {
    NodeId leader = cluster.waitForLeader(workload.findBusiestZone());
    long offsetMillis = (System.nanoTime() - startTime) / 1_000_000;
    cluster.kill(leader);
    faults.add("kill-leader " + leader + " at " + offsetMillis + " ms");
    progress.printLine("Killed " + leader + ", the leader of the busiest zone");
  }

  /** {@code finalCount} is that of all shards. */
  private BenchReport createReport(Measurement measurement, long finalCount, String runId) {
    return BenchReport.of(
        recorder.tally,
        new BenchReport.Details(
            settings,
            SignatureTimer.measureVerifyMicros(),
            recorder.violations.toList(),
            faults,
            measurement.audit,
            measurement.servers == null ? null : measurement.servers.summarize(finalCount),
            measurement.rssMibByMinute,
            List.of(measurement.generator),
            measurement.startedAtMillis,
            options.shard().count() == 1
                ? null
                : new BenchReport.ShardState(
                    options.shard().index(), runId, recorder.tally.encode())));
  }

  private BenchReport.Settings describeSettings() {
    SurgeWorkload surge = workload instanceof SurgeWorkload value ? value : null;
    LaunchWorkload launch = workload instanceof LaunchWorkload value ? value : null;
    Workload base = surge != null ? surge.getBase() : launch != null ? launch.getBase() : workload;
    GeneratedWorkload generated = base instanceof GeneratedWorkload value ? value : null;
    Topology topology = target.config().topology();
    return new BenchReport.Settings(
        target.config().genesis().computeNetworkId().toString(),
        target.getZoneCount(),
        topology.listNames(NodeId.Role.WATCHTOWER).size(),
        workload.getAccountCount(),
        generated == null ? null : generated.shoppers(),
        generated == null ? null : generated.rate(),
        generated == null ? null : generated.hotRate(),
        generated == null ? null : generated.hotSendRate(),
        surge == null ? null : surge.getSurgeRate(),
        options.historyRate(),
        launch == null ? null : launch.getLaunchRate(),
        generated == null ? null : generated.skew(),
        workload.getDuration().toNanos() / 1e9,
        workload.getWarmUp().toNanos() / 1e9,
        workload.getInitialBalance(0),
        options.seed(),
        options.keySeed(),
        options.clients().name().toLowerCase(Locale.ROOT),
        topology.listNames(NodeId.Role.GATEWAY).size(),
        options.clients() == Clients.WALLETS
            ? "json"
            : options.submitter().format().name().toLowerCase(Locale.ROOT),
        options.submitter().backoff(),
        options.shard().count());
  }

  private static Duration getOwnCpuTime(@Nullable WalletClients wallets) {
    return ProcessHandle.current()
        .info()
        .totalCpuDuration()
        .orElse(Duration.ZERO)
        .plus(wallets == null ? Duration.ZERO : wallets.merchants().getCpuTime());
  }
}
