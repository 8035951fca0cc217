package io.nereid.cli.bench;

import io.nereid.cli.Output;
import io.nereid.testkit.bench.BenchMerge;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code nereid bench merge}. */
@Command(name = "merge", description = "Merges the reports of a run's shards.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class BenchMergeCommand implements Callable<Integer> {
  @Mixin private ReportOptions reportOptions;
  @Mixin private Output output;

  @Parameters(arity = "1..*", paramLabel = "REPORT", description = "One report for each shard.")
  private List<Path> shardReports;

  @Override
  public Integer call() throws IOException {
    reportOptions.checkFiles();
    return reportOptions.publishReport(BenchMerge.mergeReports(shardReports), output);
  }
}
