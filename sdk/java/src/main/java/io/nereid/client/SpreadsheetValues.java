package io.nereid.client;

import java.math.BigDecimal;
import java.math.MathContext;
import java.time.LocalDate;
import java.time.Month;
import java.time.format.TextStyle;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The values that a spreadsheet may read from a cell, in any locale. Each is a text that is equal
 * for equal values.
 *
 * @param numbers as they are written, so without the division by a percent sign
 * @param quotients the values of a percentage, or of a mixed fraction such as {@code 1 1/2}
 * @param dates days, times of day, or both
 * @param shortenedDates what remains of {@code dates} as a serial number, or without the year
 */
record SpreadsheetValues(
    Set<String> numbers, Set<String> quotients, Set<String> dates, Set<String> shortenedDates) {
  private static final Pattern DECORATED_NUMBER =
      Pattern.compile(
          "(?<sign>[-+(])? ?[%\\p{Sc}]? ?(?<digits>[\\d., ]*\\d\\.?)(?<exponent>e[-+]?\\d{1,2})? ?[%\\p{Sc}]?(?<suffix>[-)])?");
  private static final Pattern POINT_NUMBER =
      Pattern.compile("(\\d*|[1-9]\\d{0,2}([, ]\\d{3})+)(\\.\\d*)?");
  private static final Pattern COMMA_NUMBER =
      Pattern.compile("(\\d*|[1-9]\\d{0,2}([. ]\\d{3})+)(,\\d*)?");
  private static final Pattern MIXED_FRACTION =
      Pattern.compile(
          "(?<sign>[-+]?)(?<whole>\\d+) (?<numerator>\\d+)/(?<denominator>0*[1-9]\\d*)");
  private static final Pattern TIME =
      Pattern.compile(
          "(?:^|,? |(?<=\\d)t)(?<hour>\\d\\d?)(?=:| ?[ap]m)(?::(?<minute>\\d\\d?)(?::\\d\\d?(?:[.,]\\d+)?)?)? ?(?<period>[ap]m)?$");
  private static final Pattern DATE =
      Pattern.compile(
          "(\\d{1,4}|\\p{L}{3,10})\\.?[-/. ]?? ?(?:(?<!\\d)|(?!\\d))(\\d{1,4}|(?<!\\p{L})\\p{L}{3,10})(?:[.,]?[-/. ] ?(\\d{1,4}))?\\.?");
  private static final Pattern YEAR = Pattern.compile("(19|20)?\\d\\d|\\d");
  private static final Pattern DAY = Pattern.compile("0?[1-9]|[12]\\d|3[01]");
  private static final LocalDate SERIAL_NUMBER_EPOCH = LocalDate.of(1899, 12, 30);

  /** Loaded on first use, since locale data takes longer than most commands' other work. */
  private static final class MonthNames {
    static final List<String> ALL =
        Stream.of("en", "de", "es", "fr", "it", "nl", "pt")
            .map(Locale::forLanguageTag)
            .flatMap(
                locale ->
                    Stream.of(Month.values())
                        .map(
                            month ->
                                month.getDisplayName(TextStyle.FULL, locale).toLowerCase(locale)))
            .toList();
  }

  /**
   * Reads {@code text}, which is in lower case with single spaces. Only with {@code allLocales}
   * does it know more than seven languages' months.
   */
  static SpreadsheetValues read(String text, boolean allLocales) {
    SpreadsheetValues values =
        new SpreadsheetValues(new TreeSet<>(), new TreeSet<>(), new TreeSet<>(), new TreeSet<>());
    values.readNumbers(text);
    values.readMixedFraction(text);
    values.numbers.addAll(BooleanWords.listNumbers(text));
    values.readDates(text, allLocales);
    return values;
  }

  static String formatNumber(BigDecimal number) {
    return number.stripTrailingZeros().toPlainString();
  }

  private void readNumbers(String text) {
    Matcher number = DECORATED_NUMBER.matcher(text);
    if (!number.matches()) {
      return;
    }
    boolean isNegative = "-".equals(number.group("sign")) || number.group("suffix") != null;
    String digits = number.group("digits");
    List<String> decimals = new ArrayList<>();
    if (POINT_NUMBER.matcher(digits).matches()) {
      decimals.add(digits.replace(",", "").replace(" ", ""));
    }
    if (COMMA_NUMBER.matcher(digits).matches()) {
      decimals.add(digits.replace(".", "").replace(" ", "").replace(',', '.'));
    }
    String exponent = Objects.requireNonNullElse(number.group("exponent"), "");
    for (String decimal : decimals) {
      BigDecimal value = new BigDecimal((isNegative ? "-" : "") + decimal + exponent);
      numbers.add(formatNumber(value));
      if (text.contains("%")) {
        quotients.add(formatNumber(value.movePointLeft(2)));
      }
    }
  }

  private void readMixedFraction(String text) {
    Matcher fraction = MIXED_FRACTION.matcher(text);
    if (fraction.matches()) {
      BigDecimal value =
          new BigDecimal(fraction.group("numerator"))
              .divide(new BigDecimal(fraction.group("denominator")), MathContext.DECIMAL128)
              .add(new BigDecimal(fraction.group("whole")));
      quotients.add(formatNumber(fraction.group("sign").equals("-") ? value.negate() : value));
    }
  }

  private void readDates(String text, boolean allLocales) {
    Matcher time = TIME.matcher(text);
    boolean hasTime = time.find();
    String dateText = hasTime ? text.substring(0, time.start()) : text;
    // Excel saves no seconds.
    int minute = hasTime ? parseMinuteOfDay(time) : 0;
    if (hasTime && dateText.isEmpty()) {
      dates.add("\0" + minute);
    }
    readDate(dateText, minute);
    if (allLocales) {
      LocalizedDates.listTranslations(dateText).forEach(english -> readDate(english, minute));
    }
  }

  private void readDate(String dateText, int minute) {
    Matcher date = DATE.matcher(dateText);
    if (!date.matches()) {
      return;
    }
    String first = date.group(1);
    String second = date.group(2);
    String third = date.group(3);
    if (third == null) {
      addDate(first, second, "1", minute);
      addDate(second, first, "1", minute);
      addDayOfYear(dates, first, second, minute);
      addDayOfYear(dates, second, first, minute);
      return;
    }
    for (List<String> parts :
        List.of(
            List.of(first, second, third),
            List.of(third, first, second),
            List.of(third, second, first))) {
      if (addDate(parts.get(0), parts.get(1), parts.get(2), minute)) {
        addDayOfYear(shortenedDates, parts.get(1), parts.get(2), minute);
      }
    }
  }

  /** Returns false, and adds nothing, unless the parts are a date. */
  private boolean addDate(String yearText, String monthText, String dayText, int minute) {
    int month =
        YEAR.matcher(yearText).matches() && DAY.matcher(dayText).matches()
            ? parseMonth(monthText)
            : 0;
    if (month == 0) {
      return false;
    }
    int year = Integer.parseInt(yearText);
    int day = Integer.parseInt(dayText);
    dates.add("\0" + year % 100 + "-" + month + "-" + day + " " + minute);
    LocalDate firstOfMonth = LocalDate.of(year < 100 ? 2000 + year : year, month, 1);
    shortenedDates.add(
        Long.toString(ChronoUnit.DAYS.between(SERIAL_NUMBER_EPOCH, firstOfMonth) + day - 1));
    return true;
  }

  private static void addDayOfYear(Set<String> values, String monthText, String day, int minute) {
    int month = DAY.matcher(day).matches() ? parseMonth(monthText) : 0;
    if (month > 0) {
      values.add("\0" + month + "-" + Integer.parseInt(day) + " " + minute);
    }
  }

  private static int parseMinuteOfDay(Matcher time) {
    int hour = Integer.parseInt(time.group("hour"));
    String period = time.group("period");
    if (period != null) {
      hour = hour % 12 + (period.equals("pm") ? 12 : 0);
    }
    return 60 * hour + Integer.parseInt(Objects.requireNonNullElse(time.group("minute"), "0"));
  }

  /** Returns 0 unless {@code text} is the number of a month, or the start of its name. */
  private static int parseMonth(String text) {
    if (!Character.isLetter(text.codePointAt(0))) {
      int number = Integer.parseInt(text);
      return text.length() <= 2 && number <= 12 ? number : 0;
    }
    for (int i = 0; i < MonthNames.ALL.size(); i++) {
      if (MonthNames.ALL.get(i).startsWith(text)) {
        return i % 12 + 1;
      }
    }
    return 0;
  }
}
