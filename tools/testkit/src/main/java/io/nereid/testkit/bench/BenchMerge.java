package io.nereid.testkit.bench;

import io.nereid.client.submit.SubmitterOptions;
import io.nereid.testkit.load.ExpectedAccounts;
import io.nereid.testkit.load.LoadEngine;
import io.nereid.testkit.load.LoadRuntime;
import io.nereid.testkit.load.ProgressPrinter;
import io.nereid.testkit.load.Shard;
import io.nereid.testkit.load.TraceWorkload;
import io.nereid.testkit.load.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Adds up the reports of a run's shards, and checks every account against their sum. */
public final class BenchMerge {
  private BenchMerge() {}

  /** The cluster must be as the shards left it. */
  public static BenchReport mergeReports(
      List<Path> files, BenchTarget target, @Nullable Path balancesFile, ProgressPrinter progress)
      throws IOException {
    List<BenchReport> reports = readShards(files);
    BenchReport first = reports.getFirst();
    BenchReport.Settings settings = first.settings();
    String networkId = target.config().genesis().computeNetworkId().toString();
    if (!settings.networkId().equals(networkId)) {
      throw new IllegalArgumentException(
          "the reports are of network " + settings.networkId() + ", expected " + networkId);
    }

    LoadRuntime.reserveHeap(settings.accounts());
    BenchRecorder recorder = new BenchRecorder(settings.zones(), null, progress);
    ExpectedAccounts expected = new ExpectedAccounts(settings.accounts());
    List<WalletRecorder.Encoded> wallets = new ArrayList<>();
    for (BenchReport report : reports) {
      BenchReport.ShardState state = Objects.requireNonNull(report.shardState());
      recorder.tally.add(state.tally());
      expected.add(state.accounts());
      report.violations().forEach(recorder.violations::add);
      if (state.wallets() != null) {
        wallets.add(state.wallets());
      }
    }
    BenchReport.WalletLatencies walletLatencies =
        wallets.isEmpty() ? null : WalletRecorder.join(wallets, recorder);
    try (LoadRuntime runtime =
        new LoadRuntime(target.getDirectConfig(), 1, SubmitterOptions.DEFAULT, recorder)) {
      Workload accountsOnly = new TraceWorkload(List.of(), settings.zones(), settings.accounts());
      LoadEngine engine =
          new LoadEngine(
              runtime.getSubmitters(),
              accountsOnly,
              Shard.ALL,
              target.treasuryKey(),
              settings.seed(),
              recorder);
      runtime.run(engine::deriveKeys);
      Benchmark.checkAccounts(runtime, engine, expected, recorder.violations, balancesFile);
    }
    return BenchReport.of(
        recorder.tally,
        new BenchReport.Details(
            settings,
            first.signatureVerifyUs(),
            recorder.violations.toList(),
            reports.stream().flatMap(report -> report.faults().stream()).toList(),
            first.audit(),
            null,
            reports.stream().flatMap(report -> report.generators().stream()).toList(),
            walletLatencies,
            null));
  }

  /** Returns one report for each shard of one run, in the order of the shards. */
  private static List<BenchReport> readShards(List<Path> files) throws IOException {
    Map<Integer, BenchReport> reports = new TreeMap<>();
    BenchReport first = null;
    for (Path file : files) {
      BenchReport report = BenchReport.read(file);
      BenchReport.ShardState state = report.shardState();
      if (state == null) {
        throw new IllegalArgumentException(file + " is not the report of a run with --shard");
      }
      first = first == null ? report : first;
      if (!report.settings().equals(first.settings())
          || state.startAtMillis() != Objects.requireNonNull(first.shardState()).startAtMillis()) {
        throw new IllegalArgumentException(
            file + " and " + files.getFirst() + " differ in their settings or their start time");
      }
      if (reports.put(state.shard(), report) != null) {
        throw new IllegalArgumentException(file + " repeats shard " + state.shard());
      }
    }
    List<Integer> missing =
        IntStream.range(0, Objects.requireNonNull(first).settings().shardCount())
            .filter(shard -> !reports.containsKey(shard))
            .boxed()
            .toList();
    if (!missing.isEmpty()) {
      throw new IllegalArgumentException("the reports of shards " + missing + " are missing");
    }
    return List.copyOf(reports.values());
  }
}
