package io.nereid.client.merchant;

import io.nereid.protocol.codec.MalformedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** Where a payout file's table starts, its delimiter, and the index of each known column. */
record PayoutHeader(
    int lineNumber,
    char delimiter,
    Map<PayoutHeader.Column, Integer> columns,
    List<String> headings) {
  /** A title, notes and empty rows may precede the header. */
  static final int MAX_LINES_SEARCHED = 50;

  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');

  /** The known columns, with the headings that name them, in lower case and without punctuation. */
  enum Column {
    RECIPIENT("(recipient|payee)(address)?|address|to"),
    AMOUNT("amount"),
    REFERENCE("(payment)?(reference|ref)");

    private final String headings;

    Column(String headings) {
      this.headings = headings;
    }
  }

  /** Returns the header if {@code line} names a recipient and an amount under some delimiter. */
  static Optional<PayoutHeader> parse(String line, int lineNumber, PayoutUnits units) {
    for (char delimiter : DELIMITERS) {
      List<String> cells = splitLine(line, delimiter);
      Map<Column, Integer> columns = new EnumMap<>(Column.class);
      String repeated = null;
      for (int i = 0; i < cells.size(); i++) {
        String heading =
            cells
                .get(i)
                .toUpperCase(Locale.ROOT)
                .replaceAll("[^A-Z]", "")
                .replaceFirst(units.getCode() + "$", "")
                .toLowerCase(Locale.ROOT);
        for (Column column : Column.values()) {
          if (heading.matches(column.headings) && columns.put(column, i) != null) {
            repeated =
                "line %d: more than one column could be the %s, such as '%s'"
                    .formatted(lineNumber, CsvWriter.toCell(column), cells.get(i));
          }
        }
      }
      if (columns.containsKey(Column.RECIPIENT) && columns.containsKey(Column.AMOUNT)) {
        if (repeated != null) {
          throw new MalformedException(repeated);
        }
        units.checkAmountHeading(cells.get(columns.get(Column.AMOUNT)), lineNumber);
        return Optional.of(new PayoutHeader(lineNumber, delimiter, columns, cells));
      }
    }
    return Optional.empty();
  }

  static CSVFormat createFormat(char delimiter) {
    return CSVFormat.EXCEL
        .builder()
        .setDelimiter(delimiter)
        .setIgnoreSurroundingSpaces(true)
        .setLenientEof(false)
        .setTrailingData(false)
        .get();
  }

  /** Returns the trimmed cell, which is empty if the row or the file has no such column. */
  String getCell(List<String> row, Column column) {
    return trimCell(getUntrimmedCell(row, column));
  }

  String getUntrimmedCell(List<String> row, Column column) {
    Integer index = columns.get(column);
    return index == null || index >= row.size() ? "" : row.get(index);
  }

  /** Throws if {@code precedingText} has a row with an address and an amount. */
  void requireNoPayout(String precedingText) throws IOException {
    try (CSVParser parser =
        CSVParser.parse(precedingText, CSVFormat.EXCEL.builder().setDelimiter(delimiter).get())) {
      for (CSVRecord record : parser) {
        if (getCell(record.toList(), Column.RECIPIENT).matches("(?is)\"?nrd1.*")
            && getCell(record.toList(), Column.AMOUNT).matches("(?s)[^:]*\\d[^:]*")) {
          throw new MalformedException(
              "line %d is a payout above the header; move the header of line %d to the top"
                  .formatted(parser.getCurrentLineNumber(), lineNumber));
        }
      }
    }
  }

  static String trimCell(String cell) {
    return cell.replace('\u00a0', ' ').strip();
  }

  private static List<String> splitLine(String line, char delimiter) {
    try (CSVParser parser = CSVParser.parse(line, createFormat(delimiter))) {
      return parser.stream().findFirst().map(record -> record.toList()).orElse(List.of());
    } catch (IOException | UncheckedIOException e) {
      return List.of(); // The quotes do not fit this delimiter.
    }
  }
}
