package io.nereid.cli.wallet;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.nereid.cli.CommandException;
import io.nereid.cli.Output;
import io.nereid.client.Amounts;
import io.nereid.client.Wallet;
import io.nereid.client.merchant.PayoutFile;
import io.nereid.client.merchant.PayoutPlan;
import io.nereid.client.merchant.PayoutRow;
import io.nereid.client.merchant.PayoutRun;
import io.nereid.client.merchant.PayoutRun.RowResult;
import io.nereid.client.wallet.PaymentResult.Status;
import java.io.IOException;
import java.io.Writer;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nereid wallet payouts}. */
@Command(description = "Pays each row of a CSV file once. Run it again to resume.")
@SuppressWarnings("NullAway.Init")
final class PayoutsCommand implements Callable<Integer> {
  private static final int MAX_LISTED_FAILURES = 10;

  private record Result(
      int rowCount,
      @JsonProperty("final") long finalCount,
      long alreadyPaid,
      long pending,
      long abandoned,
      long unknown,
      int notStarted) {}

  @Mixin Output output;
  @Mixin WalletOptions options;

  @Parameters(
      paramLabel = "FILE",
      description = "Its header names the columns recipient, amount and reference.")
  Path file;

  @Option(names = "--dry-run", description = "Check the file and the balance, and pay nothing.")
  boolean dryRun;

  @Option(
      names = "--batch",
      paramLabel = "NAME",
      description = "The reference of rows that have none, such as salaries-2027-01.")
  @Nullable String batchName;

  @Option(
      names = "--decimal-separator",
      paramLabel = "NAME",
      defaultValue = "unknown",
      description = "'point' or 'comma'. Without it, an amount such as 1,234 is rejected.")
  Amounts.DecimalSeparator decimalSeparator;

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      defaultValue = "UTF-8",
      description = "Such as windows-1252 or UTF-16. Default: ${DEFAULT-VALUE}.")
  Charset charset;

  @Option(
      names = "--results",
      paramLabel = "FILE",
      description = "Write each row's outcome as CSV.")
  @Nullable Path resultsFile;

  @Override
  public Integer call() throws IOException {
    Amounts amounts = options.readAmounts();
    List<PayoutRow> rows =
        PayoutFile.read(
            file, new PayoutFile.Options(amounts, decimalSeparator, charset, batchName));
    if (resultsFile != null && Files.exists(resultsFile) && Files.isSameFile(resultsFile, file)) {
      throw new CommandException("--results " + resultsFile + " would replace the payout file");
    }
    try (Wallet wallet = options.open()) {
      PayoutPlan plan = wallet.await(core -> PayoutPlan.compute(core, rows, options.timeout));
      String planText =
          "%d rows, %d already paid. The rest needs %s of %s."
              .formatted(
                  plan.rowCount(),
                  plan.alreadyPaidCount(),
                  amounts.format(plan.unpaidAmount()),
                  amounts.format(plan.balance()));
      if (dryRun || !plan.problems().isEmpty()) {
        output.printResult(
            plan,
            planText
                + plan.problems().stream()
                    .map(problem -> "\n" + Terminal.sanitize(problem))
                    .collect(Collectors.joining())
                + "\nNothing was paid.");
        return plan.problems().isEmpty() ? 0 : 1;
      }
      output.printProgress(planText);
      try (Writer out =
          resultsFile == null ? Writer.nullWriter() : Files.newBufferedWriter(resultsFile)) {
        ProgressBar bar = new ProgressBar(output.getErr(), "Paying", rows.size());
        List<RowResult> results =
            wallet.await(core -> PayoutRun.start(core, rows, plan, options.timeout, bar::update));
        bar.finish();
        if (resultsFile != null) {
          PayoutRun.writeCsv(results, amounts, out);
        }
        return printSummary(rows.size(), results);
      }
    }
  }

  private int printSummary(int rowCount, List<RowResult> results) {
    Function<Status, Long> count =
        status -> results.stream().filter(row -> row.status() == status).count();
    Result result =
        new Result(
            rowCount,
            count.apply(Status.FINAL),
            results.stream().filter(row -> row.duplicate() && row.status() == Status.FINAL).count(),
            count.apply(Status.PENDING),
            count.apply(Status.ABANDONED) + count.apply(Status.RECLAIMED),
            count.apply(Status.UNKNOWN),
            rowCount - results.size());
    results.stream()
        .filter(row -> row.status() != Status.FINAL)
        .limit(MAX_LISTED_FAILURES)
        .forEach(
            row ->
                output.printProgress(
                    "line "
                        + row.row().line()
                        + ": "
                        + Terminal.toLowerCase(row.status())
                        + " "
                        + row.message()));
    String text =
        "%d of %d rows are final, %d of them from an earlier run."
            .formatted(result.finalCount, rowCount, result.alreadyPaid);
    if (result.finalCount < rowCount) {
      text +=
          "\n%d pending, %d abandoned, %d unknown, %d not started. Run the same command to resume."
              .formatted(result.pending, result.abandoned, result.unknown, result.notStarted);
    }
    output.printResult(result, text);
    return results.stream()
        .mapToInt(row -> PaymentReport.getExitCode(row.status()))
        .max()
        .orElse(0);
  }
}
