package io.nereid.cli;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.TypeConversionException;

/** Parses durations such as {@code 250ms}, {@code 1.5s}, {@code 10m}, {@code 2h} or {@code 90d}. */
final class DurationConverter {
  private static final Pattern FORMAT = Pattern.compile("(\\d{1,9}(?:\\.\\d{1,3})?) ?(ms|s|m|h|d)");

  private DurationConverter() {}

  static Duration parse(String text) {
    Matcher matcher = FORMAT.matcher(text.strip().toLowerCase(Locale.ROOT));
    if (!matcher.matches()) {
      throw new TypeConversionException(
          "'" + text + "' is not a duration such as 250ms, 2s, 10m, 2h or 90d");
    }
    Duration unit =
        switch (matcher.group(2)) {
          case "ms" -> Duration.ofMillis(1);
          case "s" -> Duration.ofSeconds(1);
          case "m" -> Duration.ofMinutes(1);
          case "h" -> Duration.ofHours(1);
          default -> Duration.ofDays(1);
        };
    long thousandths = new BigDecimal(matcher.group(1)).movePointRight(3).longValueExact();
    return unit.dividedBy(1000).multipliedBy(thousandths);
  }
}
