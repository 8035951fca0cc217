package io.nereid.cli.wallet;

import io.nereid.cli.Output;
import io.nereid.client.Amounts;
import io.nereid.client.ChannelViewer;
import io.nereid.client.Connection;
import io.nereid.client.merchant.DailySummary;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nereid wallet summary}. */
@Command(
    description = "Prints each day's totals from the signed states, without reading its payments.")
@SuppressWarnings("NullAway.Init")
final class SummaryCommand implements Callable<Integer> {
  private static final String ROW_FORMAT = "%-10s %10s %10s %14s %14s %14s %14s %14s";

  @Mixin Output output;
  @Mixin WalletOptions options;
  @Mixin ReadOptions read;

  @Option(
      names = "--from",
      paramLabel = "DATE",
      description = "The first day, such as 2027-01-31. Default: the last.")
  @Nullable LocalDate from;

  @Option(names = "--to", paramLabel = "DATE", description = "The last day. Default: today.")
  @Nullable LocalDate to;

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      defaultValue = "UTC",
      description = "Where the days start, such as Europe/Paris. Default: UTC.")
  ZoneId timeZone;

  @Override
  public Integer call() {
    LocalDate last = to == null ? LocalDate.now(timeZone) : to;
    try (Connection connection = options.connect()) {
      ChannelViewer viewer = read.createViewer(options, connection);
      List<DailySummary> days =
          DailySummary.listDays(viewer, from == null ? last : from, last, timeZone);
      output.printResult(Map.of("days", days), formatTable(days, viewer.getAmounts()));
    }
    return 0;
  }

  private static String formatTable(List<DailySummary> days, Amounts amounts) {
    List<String> lines = new ArrayList<>();
    lines.add(
        ROW_FORMAT.formatted(
            "DATE",
            "CREDITS",
            "DEBITS",
            "RECEIVED",
            "DEPOSITED",
            "SENT",
            "EXIT PAYOUTS",
            "BALANCE " + amounts.currency().code()));
    for (DailySummary day : days) {
      lines.add(
          ROW_FORMAT.formatted(
              day.date(),
              day.creditCount(),
              day.debitCount(),
              amounts.toDecimal(day.received().add(day.ledgerCredits())),
              amounts.toDecimal(day.deposited()),
              amounts.toDecimal(day.sent()),
              amounts.toDecimal(day.exitPayouts()),
              amounts.toDecimal(day.closing().balance())));
    }
    return String.join("\n", lines);
  }
}
