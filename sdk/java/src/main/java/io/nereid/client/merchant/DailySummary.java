package io.nereid.client.merchant;

import io.nereid.client.ChannelViewer;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.Ranges;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;

/**
 * One day of a channel, as the difference between the signed totals at its ends. The number of
 * reads is logarithmic in the length of the history.
 *
 * @param creditCount incoming payments and deposits
 * @param sent payments, refunds and withdrawals
 */
public record DailySummary(
    String date,
    long creditCount,
    long debitCount,
    Int128 received,
    Int128 deposited,
    Int128 sent,
    Int128 ledgerCredits,
    Int128 exitPayouts,
    Statement.Position opening,
    Statement.Position closing) {
  private static final int MAX_DAY_COUNT = 366;

  /** Returns the days from {@code first} to {@code last}, both included. */
  public static List<DailySummary> listDays(
      ChannelViewer viewer, LocalDate first, LocalDate last, ZoneId timeZone) {
    Ranges.require("the year", first.getYear(), 1970, 9999);
    Ranges.require(
        "the day count from " + first + " to " + last,
        ChronoUnit.DAYS.between(first, last) + 1,
        1,
        MAX_DAY_COUNT);
    StatementPositions positions = new StatementPositions(viewer);
    Statement.Position opening = positions.findPosition(first.atStartOfDay(timeZone).toInstant());
    List<DailySummary> days = new ArrayList<>();
    for (LocalDate day = first; !day.isAfter(last); day = day.plusDays(1)) {
      Statement.Position closing =
          positions.findPosition(day.plusDays(1).atStartOfDay(timeZone).toInstant());
      days.add(
          new DailySummary(
              day.toString(),
              closing.creditSequence() - opening.creditSequence(),
              closing.sequence() - opening.sequence(),
              closing.totals().creditTotal().subtract(opening.totals().creditTotal()),
              closing.totals().depositTotal().subtract(opening.totals().depositTotal()),
              closing.totals().debitTotal().subtract(opening.totals().debitTotal()),
              closing.ledgerCredits().subtract(opening.ledgerCredits()),
              closing.exitPayouts().subtract(opening.exitPayouts()),
              opening,
              closing));
      opening = closing;
    }
    return days;
  }
}
