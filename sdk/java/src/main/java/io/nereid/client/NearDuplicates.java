package io.nereid.client;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.time.Month;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Recognizes a reference that a spreadsheet or an editor has rewritten. */
public final class NearDuplicates {
  /** Spreadsheets keep this many significant digits. */
  private static final MathContext SPREADSHEET_PRECISION = new MathContext(15, RoundingMode.DOWN);

  private static final Charset WINDOWS_1252 = Charset.forName("windows-1252");
  private static final Pattern PLAIN = Pattern.compile("[a-z][a-z0-9_:/-]*");
  private static final Pattern INVISIBLE = Pattern.compile("[\\p{Cf}'\"\\u2018-\\u201f]");
  private static final Pattern DASHES = Pattern.compile("\\p{Pd}+");
  private static final Pattern SPACES = Pattern.compile("[\\s\\p{Z}]+");
  private static final Pattern NUMBER =
      Pattern.compile("[-+]?(\\d+[.,]?\\d*|[.,]\\d+)(e[-+]?\\d{1,2})?");
  private static final Pattern DATE =
      Pattern.compile(
          "(\\d{1,4}|[a-z]{3,9})[-/. ] ?(\\d{1,4}|[a-z]{3,9})(?:,?[-/. ] ?(\\d{1,4}))?\\.?(?: 0?0:00(?::00)?)?");
  private static final Pattern DIGITS = Pattern.compile("\\d+");

  private NearDuplicates() {}

  /** Returns keys of which two near-duplicates share at least one. */
  public static Set<String> listKeys(String reference) {
    String text = foldText(reference);
    Set<String> keys = new LinkedHashSet<>(listLossyForms(text));
    keys.add(text);
    keys.addAll(listDates(text));
    return keys;
  }

  /** Returns whether one of two different references may be a rewritten form of the other. */
  public static boolean isNearDuplicate(String first, String second) {
    String a = foldText(first);
    String b = foldText(second);
    if (a.equals(b) || listLossyForms(a).contains(b) || listLossyForms(b).contains(a)) {
      return true;
    }
    // In one notation, 1/2/2027 and 2/1/2027 are two dates.
    boolean isSameNotation =
        DIGITS.matcher(a).replaceAll("0").equals(DIGITS.matcher(b).replaceAll("0"));
    return !Collections.disjoint(listDates(a), listDates(b))
        && (!isSameNotation || isSameOrder(a, b) || isYearFirst(a) != isYearFirst(b));
  }

  private static boolean isYearFirst(String date) {
    return date.matches("\\d{4}\\D.*");
  }

  private static boolean isSameOrder(String first, String second) {
    return listLastDigits(first).equals(listLastDigits(second));
  }

  private static List<Integer> listLastDigits(String date) {
    return DIGITS
        .matcher(date)
        .results()
        .map(part -> Integer.parseInt(part.group()) % 100)
        .toList();
  }

  /**
   * Removes the differences of encoding, letter case, spacing, quotes, dashes and number format.
   */
  private static String foldText(String reference) {
    if (PLAIN.matcher(reference).matches() && !reference.contains("--")) {
      return reference;
    }
    String text =
        Normalizer.normalize(repairEncoding(reference), Normalizer.Form.NFKC)
            .toLowerCase(Locale.ROOT);
    text = DASHES.matcher(INVISIBLE.matcher(text).replaceAll("")).replaceAll("-");
    text = SPACES.matcher(text).replaceAll(" ").strip();
    return NUMBER.matcher(text).matches()
        ? formatNumber(new BigDecimal(text.replace(',', '.')))
        : text;
  }

  /** Undoes a program's reading of UTF-8 as Windows-1252, as Excel opens a file without a BOM. */
  private static String repairEncoding(String text) {
    byte[] bytes = text.getBytes(WINDOWS_1252);
    String repaired = new String(bytes, StandardCharsets.UTF_8);
    return new String(bytes, WINDOWS_1252).equals(text)
            && repaired.indexOf(MisdecodedText.REPLACEMENT) < 0
        ? repaired
        : text;
  }

  /** Returns {@code text} as a narrower encoding or a spreadsheet's precision would leave it. */
  private static List<String> listLossyForms(String text) {
    if (text.chars().anyMatch(character -> character > 0x7f)) {
      return Stream.of(StandardCharsets.US_ASCII, WINDOWS_1252)
          .map(charset -> new String(text.getBytes(charset), charset))
          .toList();
    }
    if (text.length() <= SPREADSHEET_PRECISION.getPrecision() || !NUMBER.matcher(text).matches()) {
      return List.of();
    }
    BigDecimal number = new BigDecimal(text);
    return List.of(
        formatNumber(number.round(SPREADSHEET_PRECISION)),
        formatNumber(number.round(new MathContext(SPREADSHEET_PRECISION.getPrecision()))));
  }

  private static String formatNumber(BigDecimal number) {
    return number.stripTrailingZeros().toPlainString();
  }

  /** Returns each day that {@code text} names under some order of its parts. */
  private static Set<String> listDates(String text) {
    Matcher matcher = DATE.matcher(text);
    if (!matcher.matches()) {
      return Set.of();
    }
    String first = matcher.group(1);
    String second = matcher.group(2);
    String third = matcher.group(3);
    List<List<String>> orders =
        third == null
            ? List.of(List.of(first, second, "1"), List.of(second, first, "1"))
            : List.of(
                List.of(first, second, third),
                List.of(third, first, second),
                List.of(third, second, first));
    Set<String> dates = new TreeSet<>();
    for (List<String> parts : orders) {
      int month = parseMonth(parts.get(1));
      if (parts.get(0).matches("(19|20)?\\d\\d")
          && month > 0
          && parts.get(2).matches("0?[1-9]|[12]\\d|3[01]")) {
        dates.add(
            "\0"
                + Integer.parseInt(parts.get(0)) % 100
                + "-"
                + month
                + "-"
                + Integer.parseInt(parts.get(2)));
      }
    }
    return dates;
  }

  /** Returns 0 unless {@code text} is the number or the English name of a month. */
  private static int parseMonth(String text) {
    if (text.matches("0?[1-9]|1[0-2]")) {
      return Integer.parseInt(text);
    }
    return Stream.of(Month.values())
        .filter(month -> month.name().toLowerCase(Locale.ROOT).startsWith(text))
        .mapToInt(Month::getValue)
        .findFirst()
        .orElse(0);
  }
}
