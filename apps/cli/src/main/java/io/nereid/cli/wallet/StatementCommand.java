package io.nereid.cli.wallet;

import io.nereid.cli.CommandException;
import io.nereid.cli.Output;
import io.nereid.cli.OutputFile;
import io.nereid.client.Amounts;
import io.nereid.client.ChannelViewer;
import io.nereid.client.Connection;
import io.nereid.client.merchant.CsvStatementSink;
import io.nereid.client.merchant.JsonStatementSink;
import io.nereid.client.merchant.Statement;
import io.nereid.crypto.Ed25519;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nereid wallet statement}. */
@Command(
    description =
        "Writes the payments of a date range, with balances that reconcile to the signed states.")
@SuppressWarnings("NullAway.Init")
final class StatementCommand implements Callable<Integer> {
  /** The formats of a statement. */
  enum Format {
    CSV,
    JSON
  }

  @Mixin Output output;
  @Mixin WalletOptions options;
  @Mixin ReadOptions read;

  @Option(
      names = "--from",
      paramLabel = "DATE",
      description =
          "The first day (2027-01-31), or an instant (2027-01-31T09:00:00Z). Default: the beginning.")
  @Nullable String from;

  @Option(
      names = "--to",
      paramLabel = "DATE",
      description = "The last day, included, or an instant, excluded. Default: now.")
  @Nullable String to;

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      defaultValue = "UTC",
      description = "Where the days start, such as Europe/Paris. Default: UTC.")
  ZoneId timeZone;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "'csv' or 'json'. Default: by the name of --output, else by --json.")
  @Nullable Format format;

  @Option(
      names = {"-o", "--output"},
      paramLabel = "FILE",
      description = "It appears only once it is complete. Default: standard output.")
  @Nullable Path file;

  @Option(
      names = "--watchtowers",
      description = "Read from the watchtowers, which outlive the zone.")
  boolean watchtowers;

  @Override
  public Integer call() throws IOException {
    Ed25519.startBatchWarmUp();
    Instant start = from == null ? Instant.EPOCH : parseTime("--from", from, 0);
    Instant end = to == null ? null : parseTime("--to", to, 1);
    try (Connection connection = options.connect()) {
      ChannelViewer zone = read.createViewer(options, connection);
      ChannelViewer viewer = watchtowers ? zone.withWatchtowers() : zone;
      if (file == null) {
        Writer out = new BufferedWriter(output.getOut(), 1 << 16);
        Statement.write(viewer, start, end, createSink(out, viewer.getAmounts(), output.isJson()));
        out.flush();
      } else {
        Statement.Summary summary = writeFile(file, viewer, start, end);
        Amounts amounts = viewer.getAmounts();
        output.printResult(
            summary,
            "Wrote %d rows to %s. Opening balance %s, closing balance %s."
                .formatted(
                    summary.rowCount(),
                    file,
                    amounts.format(summary.heading().opening().balance()),
                    amounts.format(summary.closing().balance())));
      }
    }
    return 0;
  }

  private Statement.Summary writeFile(
      Path target, ChannelViewer viewer, Instant start, @Nullable Instant end) throws IOException {
    boolean json = target.toString().toLowerCase(Locale.ROOT).endsWith(".json");
    return OutputFile.check("--output", target, OutputFile.Kind.STATEMENT)
        .write(
            out -> Statement.write(viewer, start, end, createSink(out, viewer.getAmounts(), json)));
  }

  private Statement.Sink createSink(Writer out, Amounts amounts, boolean jsonByDefault) {
    return (format == null ? jsonByDefault : format == Format.JSON)
        ? new JsonStatementSink(out)
        : new CsvStatementSink(out, amounts);
  }

  private Instant parseTime(String option, String text, int dayOffset) {
    try {
      return text.contains("T")
          ? OffsetDateTime.parse(text.strip()).toInstant()
          : LocalDate.parse(text.strip().replaceAll("[/.]", "-"))
              .plusDays(dayOffset)
              .atStartOfDay(timeZone)
              .toInstant();
    } catch (DateTimeParseException e) {
      throw new CommandException(
          option
              + " is '"
              + text
              + "', expected a day with the year first (2027-01-31), or 2027-01-31T09:00:00Z",
          e);
    }
  }
}
