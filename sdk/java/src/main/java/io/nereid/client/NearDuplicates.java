package io.nereid.client;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.Collections;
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
  private static final int SPREADSHEET_DIGITS = 15;

  /** Excel's format General saves this many digits, with a zero before the decimal point. */
  private static final int GENERAL_FORMAT_DIGITS = 10;

  private static final Charset WINDOWS_1252 = Charset.forName("windows-1252");
  private static final String WINDOWS_CHARACTERS = decodeEveryByte();
  private static final char NO_BREAK_SPACE = '\u00a0';
  private static final Pattern PLAIN = Pattern.compile("[a-z][a-z0-9_:/-]*");
  private static final Pattern INVISIBLE = Pattern.compile("[\\p{Cf}'\"\\u2018-\\u201f]");
  private static final Pattern DASHES = Pattern.compile("\\p{Pd}+");
  private static final Pattern SPACES = Pattern.compile("[\\s\\p{Z}]+");
  private static final Pattern LABELLED_NUMBER = Pattern.compile("(\\p{L}+)([-/._ ]*)(\\d+)");
  private static final Pattern NUMBERED_LABEL = Pattern.compile("\\d+([-/._ ]*\\p{L}+)");
  private static final Pattern DIGITS = Pattern.compile("\\d+");
  private static final Pattern PADDED_DIGIT = Pattern.compile("(?<!\\d)0\\d(?![\\d:])");
  private static final Pattern SINGLE_DIGIT = Pattern.compile("(?<!\\d)\\d(?![\\d:])");

  /** The forms in which a reference may be read or saved, and those that also lose a part of it. */
  private record Forms(
      String text, Set<String> exact, Set<String> quotients, Set<String> dates, Set<String> lossy) {
    static Forms parse(String reference, boolean allLocales) {
      String text = foldText(repairEncoding(reference));
      SpreadsheetValues values = SpreadsheetValues.read(text, allLocales);
      Set<String> exact = new TreeSet<>(values.numbers());
      Set<String> lossy = new TreeSet<>(values.shortenedDates());
      exact.add(text);
      exact.add(text.replace(" ", ""));
      exact.add(foldText(repairEncoding(restoreNoBreakSpaces(reference))).replace(" ", ""));
      values.numbers().forEach(number -> lossy.addAll(listRoundedNumbers(number)));
      values.quotients().forEach(quotient -> lossy.addAll(listRoundedQuotients(quotient)));
      lossy.addAll(listNarrowEncodings(text));
      lossy.addAll(listNarrowEncodings(text.replace(" ", "")));
      return new Forms(text, exact, values.quotients(), values.dates(), lossy);
    }

    /** Omits a percentage's digits, since {@code 1%} is no form of {@code 100%}. */
    Set<String> getValues() {
      return quotients.isEmpty() ? exact : quotients;
    }

    boolean isLossyFormOf(Forms original) {
      return !Collections.disjoint(exact, original.lossy)
          || !Collections.disjoint(dates, original.lossy);
    }
  }

  private NearDuplicates() {}

  /** Returns keys of which two near-duplicates share at least one. */
  public static Set<String> listKeys(String reference) {
    Forms forms = Forms.parse(reference, true);
    Set<String> keys = new TreeSet<>(forms.exact);
    keys.addAll(forms.quotients);
    keys.addAll(forms.dates);
    keys.addAll(forms.lossy);
    return keys;
  }

  /** Returns whether one of two different references may be a rewritten form of the other. */
  public static boolean isNearDuplicate(String first, String second) {
    boolean allLocales =
        !areLabelledNumbers(first, second)
            && !areNumbersOfOneLabel(first, second)
            && !LocalizedDates.haveDistinctMonths(
                foldText(repairEncoding(first)), foldText(repairEncoding(second)));
    Forms a = Forms.parse(first, allLocales);
    Forms b = Forms.parse(second, allLocales);
    if (!Collections.disjoint(a.exact, b.exact)
        || !Collections.disjoint(a.getValues(), b.getValues())
        || a.isLossyFormOf(b)
        || b.isLossyFormOf(a)) {
      return true;
    }
    // In one notation, 1/2/2027 and 2/1/2027 are two dates.
    return !Collections.disjoint(a.dates, b.dates)
        && (!isSameNotation(a.text, b.text)
            || listLastDigits(a.text).equals(listLastDigits(b.text)));
  }

  /**
   * Many short words are a month in some language, so {@code PAY-1} and {@code ID-5} count as dates
   * only beside a number, a full date, another name of that month, or a month and year in another
   * notation.
   */
  private static boolean areLabelledNumbers(String first, String second) {
    Matcher a = LABELLED_NUMBER.matcher(foldText(first));
    Matcher b = LABELLED_NUMBER.matcher(foldText(second));
    if (!a.matches() || !b.matches()) {
      return false;
    }
    if (!a.group(1).equals(b.group(1))
        && LocalizedDates.isCommonMonthName(a.group(1))
        && LocalizedDates.isCommonMonthName(b.group(1))) {
      return false;
    }
    boolean isYearShortened = (a.group(3).length() == 4) != (b.group(3).length() == 4);
    return a.group(1).startsWith(b.group(1)) == b.group(1).startsWith(a.group(1))
        && !(isYearShortened
            && (!a.group(2).equals(b.group(2))
                || LocalizedDates.isCommonMonthName(a.group(1))
                || LocalizedDates.isCommonMonthName(b.group(1))));
  }

  /**
   * A running number such as {@code 1-PAY} reaches {@code 1901-PAY}, which reads as the same date.
   */
  private static boolean areNumbersOfOneLabel(String first, String second) {
    Matcher a = NUMBERED_LABEL.matcher(foldText(first));
    Matcher b = NUMBERED_LABEL.matcher(foldText(second));
    return a.matches()
        && b.matches()
        && a.group(1).equals(b.group(1))
        && Math.max(a.start(1), b.start(1)) > 2;
  }

  private static boolean isSameNotation(String first, String second) {
    return DIGITS.matcher(first).replaceAll("0").equals(DIGITS.matcher(second).replaceAll("0"))
        && isYearFirst(first) == isYearFirst(second)
        && !addsPadding(first, second)
        && !addsPadding(second, first);
  }

  private static boolean addsPadding(String original, String rewritten) {
    return SINGLE_DIGIT.matcher(original).find() && PADDED_DIGIT.matcher(rewritten).find();
  }

  private static boolean isYearFirst(String date) {
    return date.matches("\\d{4}\\D.*");
  }

  private static List<String> listLastDigits(String date) {
    return DIGITS
        .matcher(date)
        .results()
        .map(part -> ("0" + part.group()).substring(part.group().length() - 1))
        .toList();
  }

  /** Removes the differences of letter case, spacing, quotes and dashes. */
  private static String foldText(String reference) {
    if (PLAIN.matcher(reference).matches() && !reference.contains("--")) {
      return reference;
    }
    String text = Normalizer.normalize(reference, Normalizer.Form.NFKC).toLowerCase(Locale.ROOT);
    text = DASHES.matcher(INVISIBLE.matcher(text).replaceAll("")).replaceAll("-");
    return SPACES.matcher(text).replaceAll(" ").strip();
  }

  /** Undoes a program's reading of UTF-8 as Windows-1252, as Excel opens a file without a BOM. */
  private static String repairEncoding(String text) {
    byte[] bytes = new byte[text.length()];
    for (int i = 0; i < bytes.length; i++) {
      int value = WINDOWS_CHARACTERS.indexOf(text.charAt(i));
      if (value < 0) {
        return text;
      }
      bytes[i] = (byte) value;
    }
    String repaired = new String(bytes, StandardCharsets.UTF_8);
    return repaired.indexOf(MisdecodedText.REPLACEMENT) < 0 ? repaired : text;
  }

  /** A misdecoded byte A0 is a no-break space, which programs trim or replace with a space. */
  private static String restoreNoBreakSpaces(String text) {
    StringBuilder restored = new StringBuilder();
    int missingByteCount = 0;
    for (int i = 0; i < text.length(); i++) {
      char character = text.charAt(i);
      restored.append(missingByteCount > 0 && character == ' ' ? NO_BREAK_SPACE : character);
      // The leading ones of a UTF-8 sequence's first byte count its bytes.
      missingByteCount =
          character >= 0xc2 && character <= 0xf4
              ? Integer.numberOfLeadingZeros(~(character << 24)) - 1
              : Math.max(0, missingByteCount - 1);
    }
    return restored + String.valueOf(NO_BREAK_SPACE).repeat(missingByteCount);
  }

  /** Windows maps the five bytes that Java's table lacks to the controls of the same value. */
  private static String decodeEveryByte() {
    StringBuilder characters = new StringBuilder();
    for (char value = 0; value <= 0xff; value++) {
      char character = new String(new byte[] {(byte) value}, WINDOWS_1252).charAt(0);
      characters.append(character == MisdecodedText.REPLACEMENT ? value : character);
    }
    return characters.toString();
  }

  private static List<String> listNarrowEncodings(String text) {
    return text.chars().allMatch(character -> character <= 0x7f)
        ? List.of()
        : Stream.of(StandardCharsets.US_ASCII, WINDOWS_1252)
            .map(charset -> new String(text.getBytes(charset), charset))
            .toList();
  }

  /** Returns the forms of a long quotient, such as that of {@code 1 1/3}, that lack digits. */
  private static List<String> listRoundedQuotients(String quotient) {
    BigDecimal value = new BigDecimal(quotient);
    int integerDigitCount = Math.max(1, value.precision() - value.scale());
    BigDecimal general =
        value.setScale(GENERAL_FORMAT_DIGITS - integerDigitCount, RoundingMode.HALF_UP);
    return Stream.concat(
            listRoundedNumbers(quotient).stream(),
            Stream.of(SpreadsheetValues.formatNumber(general)))
        .filter(rounded -> !rounded.equals(quotient))
        .toList();
  }

  private static List<String> listRoundedNumbers(String number) {
    return Stream.of(RoundingMode.DOWN, RoundingMode.HALF_UP)
        .map(mode -> new BigDecimal(number, new MathContext(SPREADSHEET_DIGITS, mode)))
        .map(SpreadsheetValues::formatNumber)
        .toList();
  }
}
