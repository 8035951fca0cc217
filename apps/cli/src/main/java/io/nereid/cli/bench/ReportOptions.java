package io.nereid.cli.bench;

import io.nereid.cli.CommandException;
import io.nereid.cli.Output;
import io.nereid.cli.wallet.Terminal;
import io.nereid.testkit.bench.BenchReport;
import io.nereid.testkit.load.ProgressPrinter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The output files of a benchmark, and the summary for people. */
public final class ReportOptions {
  @Option(names = "--report", paramLabel = "FILE", description = "Write the report as JSON.")
  @Nullable Path reportFile;

  @Option(
      names = "--balances",
      paramLabel = "FILE",
      description = "Write every account's balance, as read back from the cluster, as CSV.")
  @Nullable Path balancesFile;

  /** Fails now, rather than after the run, if a file cannot be written. */
  void checkFiles() {
    requireWritable("--report", reportFile);
    requireWritable("--balances", balancesFile);
  }

  public static void requireWritable(String option, @Nullable Path file) {
    if (file != null
        && (Files.isDirectory(file)
            || !Files.isWritable(
                Files.exists(file) ? file : file.toAbsolutePath().resolveSibling("")))) {
      throw new CommandException(option + " is '" + file + "', which cannot be written");
    }
  }

  static ProgressPrinter createProgressPrinter(Output output) {
    return new ProgressPrinter(output.getErr(), Terminal.findConsole().isPresent());
  }

  /** Writes and prints {@code report}, and returns the exit code. */
  int publishReport(BenchReport report, Output output) throws IOException {
    if (reportFile != null) {
      report.write(reportFile);
    }
    output.printResult(report.toJson(), ReportText.formatReport(report));
    return report.violations().isEmpty() ? 0 : 1;
  }
}
