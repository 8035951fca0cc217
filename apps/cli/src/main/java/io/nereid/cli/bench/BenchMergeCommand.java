package io.nereid.cli.bench;

import io.nereid.cli.CommandException;
import io.nereid.cli.Output;
import io.nereid.cluster.LocalCluster;
import io.nereid.testkit.bench.BenchMerge;
import io.nereid.testkit.bench.BenchReport;
import io.nereid.testkit.bench.BenchTarget;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code nereid bench merge}. */
@Command(
    name = "merge",
    description = "Merges the reports of a run's shards, and checks every balance on the cluster.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class BenchMergeCommand implements Callable<Integer> {
  @Mixin private TargetOptions targetOptions;
  @Mixin private ReportOptions reportOptions;
  @Mixin private Output output;

  @Parameters(arity = "1..*", paramLabel = "REPORT", description = "One report for each shard.")
  private List<Path> shardReports;

  @Override
  public Integer call() throws IOException {
    reportOptions.checkFiles();
    BenchTarget target = targetOptions.openTarget();
    if (target == null) {
      throw new CommandException("merge needs --cluster, or --client and --treasury-key");
    }
    try (LocalCluster _ = target.cluster()) {
      BenchReport report =
          BenchMerge.mergeReports(
              shardReports,
              target,
              reportOptions.balancesFile,
              ReportOptions.createProgressPrinter(output));
      return reportOptions.publishReport(report, output);
    }
  }
}
