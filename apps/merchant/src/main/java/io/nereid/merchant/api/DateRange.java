package io.nereid.merchant.api;

import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Ranges;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneId;

/** The days from {@code first} to {@code last}, both included. */
record DateRange(LocalDate first, LocalDate last, ZoneId timeZone) {
  /** Reads the query parameters {@code from}, {@code to} and {@code time_zone}. */
  static DateRange fromQuery(ApiRequest request) {
    String from = request.http().query().getOrDefault("from", "");
    LocalDate first = parseDate("from", from);
    LocalDate last = parseDate("to", request.http().query().getOrDefault("to", from));
    if (last.isBefore(first)) {
      throw new MalformedException("to is '%s', expected %s or later".formatted(last, first));
    }
    return new DateRange(first, last, parseTimeZone(request));
  }

  static LocalDate parseDate(String field, String text) {
    try {
      LocalDate date = LocalDate.parse(text);
      Ranges.require("the year of " + field, date.getYear(), 1970, 9999);
      return date;
    } catch (DateTimeException e) {
      throw new MalformedException(field + " is '" + text + "', expected one such as 2027-01-31");
    }
  }

  static ZoneId parseTimeZone(ApiRequest request) {
    String text = request.http().query().getOrDefault("time_zone", "UTC");
    try {
      return ZoneId.of(text);
    } catch (DateTimeException e) {
      throw new MalformedException(
          "time_zone is '" + text + "', expected one such as Europe/Paris");
    }
  }

  long getStartMillis() {
    return first.atStartOfDay(timeZone).toInstant().toEpochMilli();
  }

  /** Returns the first time after the range. */
  long getEndMillis() {
    return last.plusDays(1).atStartOfDay(timeZone).toInstant().toEpochMilli();
  }
}
