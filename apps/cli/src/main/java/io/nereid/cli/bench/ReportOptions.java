package io.nereid.cli.bench;

import io.nereid.cli.Output;
import io.nereid.cli.OutputFile;
import io.nereid.cli.wallet.Terminal;
import io.nereid.testkit.bench.BenchReport;
import io.nereid.testkit.load.ProgressPrinter;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The report file of a benchmark, and the summary for people. */
final class ReportOptions {
  @Option(names = "--report", paramLabel = "FILE", description = "Write the report as JSON.")
  @Nullable Path reportFile;

  /** Fails now, rather than after the run, if the file cannot be written. */
  void checkFiles() throws IOException {
    OutputFile.checkIfGiven("--report", reportFile, OutputFile.Kind.BENCH_REPORT);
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
