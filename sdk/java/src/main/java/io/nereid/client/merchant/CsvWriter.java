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

  /** A spreadsheet that splits at semicolons would start a new cell inside the text. */
  private static final Pattern INNER_FORMULA = Pattern.compile("([;\\t\\r\\n][ \"]*)(?=[-=+@])");

  private final Writer out;
  private final StringBuilder row = new StringBuilder();

  CsvWriter(Writer out) {
    this.out = out;
  }

  /** Returns a user's {@code text}, after an apostrophe if it would not stay text otherwise. */
  static String protectText(String text) {
    return (NOT_TEXT.matcher(text).matches() ? "'" : "")
        + INNER_FORMULA.matcher(text).replaceAll("$1'");
  }

  /** Returns the text of a {@code cell} that {@link #protectText} may have written. */
  static String unprotectText(String cell) {
    if (cell.indexOf('\'') < 0) {
      return cell;
    }
    String text = cell.replaceFirst("^'", "").replaceAll("([;\\t\\r\\n][ \"]*)'(?=[-=+@])", "$1");
    return protectText(text).equals(cell) ? text : cell;
  }

  static String toCell(@Nullable Object value) {
    return value instanceof Enum<?> constant
        ? constant.name().toLowerCase(Locale.ROOT)
        : Objects.toString(value, "");
  }

  void writeRow(Object... cells) {
    try {
      // The library appends in small parts, and a Writer takes its lock for each.
      row.setLength(0);
      CSVFormat.RFC4180.printRecord(row, cells);
      out.append(row);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
