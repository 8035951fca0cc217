package io.nereid.testkit.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Adds up the reports of a run's shards. */
public final class BenchMerge {
  private BenchMerge() {}

  public static BenchReport mergeReports(List<Path> files) throws IOException {
    List<BenchReport> reports = readShards(files);
    BenchReport first = reports.getFirst();
    Tally tally = new Tally(first.settings().zones(), -1);
    Violations violations = new Violations();
    for (BenchReport report : reports) {
      tally.add(Objects.requireNonNull(report.shardState()).tally());
      report.violations().forEach(violations::add);
    }
    return BenchReport.of(
        tally,
        new BenchReport.Details(
            first.settings(),
            first.signatureVerifyUs(),
            violations.toList(),
            reports.stream().flatMap(report -> report.faults().stream()).toList(),
            first.audit(),
            first.servers(),
            first.minutes().stream().map(BenchReport.Minute::rssMib).toList(),
            reports.stream().flatMap(report -> report.generators().stream()).toList(),
            first.startedAtMillis(),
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
      if (!state.runId().equals(Objects.requireNonNull(first.shardState()).runId())) {
        throw new IllegalArgumentException(
            file + " and " + files.getFirst() + " are reports of different runs");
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
