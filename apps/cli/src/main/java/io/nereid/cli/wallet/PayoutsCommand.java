package io.nereid.cli.wallet;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.nereid.cli.CommandException;
import io.nereid.cli.Output;
import io.nereid.cli.OutputFile;
import io.nereid.client.Amounts;
import io.nereid.client.Wallet;
import io.nereid.client.merchant.PayoutFile;
import io.nereid.client.merchant.PayoutPlan;
import io.nereid.client.merchant.PayoutRow;
import io.nereid.client.merchant.PayoutRun;
import io.nereid.client.merchant.PayoutRun.RowResult;
import io.nereid.client.wallet.Payment;
import io.nereid.client.wallet.PaymentResult.Status;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Hash;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nereid wallet payouts}. */
@Command(
    exitCodeOnExecutionException = PaymentReport.ERROR_EXIT_CODE,
    description = "Pays each row of a CSV file once. Run it again to resume.")
@SuppressWarnings("NullAway.Init")
final class PayoutsCommand implements Callable<Integer> {
  private static final int MAX_LISTED_FAILURES = 10;
  private static final Pattern TRANSFER_ID_CELL =
      Pattern.compile("(?i),(?:true|false),([0-9a-f]{64}),");

  private record Result(
      int rowCount,
      @JsonProperty("final") long finalCount,
      long alreadyPaid,
      long pending,
      long abandoned,
      long unknown,
      long notStarted) {}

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
    OutputFile resultsOutput =
        resultsFile == null
            ? null
            : OutputFile.check("--results", resultsFile, OutputFile.Kind.PAYOUT_RECORD);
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
        return plan.problems().isEmpty() ? 0 : PaymentReport.ERROR_EXIT_CODE;
      }
      output.printProgress(planText);
      // From here on, a failure leaves rows whose outcome is not reported.
      options.command.exitCodeOnExecutionException(PaymentReport.getExitCode(Status.UNKNOWN));
      ProgressBar bar = new ProgressBar(output.getErr(), "Paying", rows.size());
      List<RowResult> results =
          wallet.await(core -> PayoutRun.start(core, rows, plan, options.timeout, bar::update));
      bar.finish();
      if (resultsOutput != null) {
        keepEarlierResults(resultsOutput.path(), results, amounts);
        resultsOutput.write(
            out -> {
              PayoutRun.writeCsv(results, amounts, out);
              return results;
            });
      }
      return printSummary(rows.size(), results);
    }
  }

  /**
   * Copies {@code file} to a numbered name if it has a row or a transfer that {@code results} lack.
   */
  private void keepEarlierResults(Path file, List<RowResult> results, Amounts amounts)
      throws IOException {
    if (!Files.exists(file)
        || Files.size(file) == 0
        || (hasEveryTransfer(results, file) && hasEveryRow(results, file, amounts))) {
      return;
    }
    Path backup =
        IntStream.iterate(1, number -> number + 1)
            .mapToObj(number -> file.resolveSibling(file.getFileName() + "." + number))
            .filter(Files::notExists)
            .findFirst()
            .orElseThrow();
    Files.copy(file, backup);
    output.printProgress("Kept the results of another payout in " + backup + ".");
  }

  private static boolean hasEveryTransfer(List<RowResult> results, Path file) throws IOException {
    Set<Hash> transferIds =
        results.stream()
            .map(RowResult::transferId)
            .filter(Objects::nonNull)
            .collect(Collectors.toSet());
    try (Stream<String> lines = Files.lines(file, StandardCharsets.ISO_8859_1)) {
      return lines
          .flatMap(line -> TRANSFER_ID_CELL.matcher(line).results())
          .allMatch(cell -> transferIds.contains(Hash.parse(cell.group(1))));
    }
  }

  private static boolean hasEveryRow(List<RowResult> results, Path file, Amounts amounts)
      throws IOException {
    Set<Payment> payments =
        results.stream().map(result -> result.row().payment()).collect(Collectors.toSet());
    PayoutFile.Options format =
        new PayoutFile.Options(
            amounts, Amounts.DecimalSeparator.POINT, StandardCharsets.UTF_8, null);
    try {
      return PayoutFile.read(file, format).stream()
          .allMatch(row -> payments.contains(row.payment()));
    } catch (MalformedException edited) {
      return false;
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
            count.apply(Status.NOT_SENT));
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
    // The code of not_sent would say that the run paid nothing.
    return result.unknown > 0 || (result.notStarted > 0 && result.finalCount + result.pending > 0)
        ? PaymentReport.getExitCode(Status.UNKNOWN)
        : results.stream().mapToInt(row -> PaymentReport.getExitCode(row.status())).max().orElse(0);
  }
}
