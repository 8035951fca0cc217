package io.nereid.client.merchant;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.jspecify.annotations.Nullable;

/** Writes RFC 4180 rows that are safe to open in a spreadsheet. */
final class CsvWriter {
  /**
   * The start of a formula, or a whole cell that a spreadsheet would turn into a number or date.
   */
  private static final Pattern NOT_TEXT =
      Pattern.compile(
          "(?s)[\\s\\h]*[-=+@'\\uFF1D\\uFF0B\\uFF0D\\uFF20].*|[\\t\\r\\n].*|[\\s$(.]*\\d[\\d\\s.,:/%)eE+-]*");

  private final Writer out;

  CsvWriter(Writer out) {
    this.out = out;
  }

  /** Returns a user's {@code text}, after an apostrophe if it would not stay text otherwise. */
  static String protectText(String text) {
    // A spreadsheet that splits at semicolons would start a new cell inside the text.
    return (NOT_TEXT.matcher(text).matches() ? "'" : "")
        + text.replaceAll("([;\\t\\r\\n][ \"]*)(?=[-=+@])", "$1'");
  }

  static String toCell(@Nullable Object value) {
    return value instanceof Enum<?> constant
        ? constant.name().toLowerCase(Locale.ROOT)
        : Objects.toString(value, "");
  }

  void writeRow(Object... cells) {
    try {
      CSVFormat.RFC4180.printRecord(out, cells);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
