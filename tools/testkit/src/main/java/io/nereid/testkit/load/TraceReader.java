package io.nereid.testkit.load;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/**
 * Reads a trace from CSV, also as spreadsheets save it: with another separator, column order or
 * letter case, extra columns, empty rows, or a title above the header.
 */
public final class TraceReader {
  private static final List<String> COLUMNS = List.of("offset_us", "sender", "recipient", "amount");
  private static final List<String> SEPARATORS = List.of(",", ";", "\t", "|");
  private static final int MAX_TITLE_LINES = 100;
  private static final long MAX_OFFSET_MICROS = Duration.ofDays(7).toNanos() / 1_000;

  /** One decimal separator before three digits could be a thousands separator too. */
  private static final String ZERO_FRACTION = "[.,](0{1,2}|0{4,})$";

  private static final String GROUPED_DIGITS =
      "\\d{1,3}(([ '\\u00a0\\u202f\\u2019]\\d{3})+|(,\\d{3}){2,}|(\\.\\d{3}){2,})";

  private final Path file;
  private final int accountLimit;
  private final int[] columnIndexes = new int[COLUMNS.size()];
  private int columnCount;
  private long headerLine;
  private long line;

  private TraceReader(Path file, int accountLimit) {
    this.file = file;
    this.accountLimit = accountLimit;
  }

  /** Returns the rows of {@code file}, whose accounts must be below {@code accountLimit}. */
  public static List<TraceWorkload.Row> readRows(Path file, int accountLimit) throws IOException {
    try (BufferedReader reader =
        new BufferedReader(
            new InputStreamReader(Files.newInputStream(file), StandardCharsets.UTF_8))) {
      return new TraceReader(file, accountLimit).parseRows(reader);
    }
  }

  private List<TraceWorkload.Row> parseRows(BufferedReader reader) throws IOException {
    CSVFormat format = readHeader(reader);
    List<TraceWorkload.Row> rows = new ArrayList<>();
    try (CSVParser parser = format.parse(reader)) {
      for (CSVRecord record : parser) {
        line = headerLine + parser.getCurrentLineNumber();
        if (!record.stream().allMatch(String::isBlank)) {
          rows.add(parseRow(record));
        }
      }
    } catch (UncheckedIOException e) {
      throw createError("the next row is not valid CSV: " + e.getMessage());
    }
    return rows;
  }

  /** Consumes the lines up to the header, and returns the format in which it has every column. */
  private CSVFormat readHeader(BufferedReader reader) throws IOException {
    for (String text = reader.readLine();
        text != null && ++headerLine <= MAX_TITLE_LINES;
        text = reader.readLine()) {
      for (String separator : SEPARATORS) {
        List<String> names =
            Stream.of(text.split("[" + separator + "]", -1))
                .map(TraceReader::normalizeName)
                .toList();
        List<String> expected = COLUMNS.stream().map(TraceReader::normalizeName).toList();
        if (names.containsAll(expected)) {
          line = headerLine;
          columnCount = names.size();
          Arrays.setAll(columnIndexes, column -> names.indexOf(expected.get(column)));
          if (names.stream().filter(expected::contains).count() > expected.size()) {
            throw createError("the header '" + text + "' repeats a column");
          }
          return CSVFormat.DEFAULT
              .builder()
              .setDelimiter(separator)
              .setIgnoreSurroundingSpaces(true)
              .get();
        }
      }
    }
    throw new IllegalArgumentException(
        file + " has no header " + String.join(",", COLUMNS) + "; expected a UTF-8 CSV file");
  }

  private static String normalizeName(String name) {
    return name.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", "");
  }

  private TraceWorkload.Row parseRow(CSVRecord record) {
    // An unquoted thousands separator would otherwise cut the amount short.
    if (record.size() > columnCount
        && !record.stream().skip(columnCount).allMatch(String::isBlank)) {
      throw createError("the row has a value after the last column: " + record.toList());
    }
    TraceWorkload.Row row =
        new TraceWorkload.Row(
            parseInteger(record, 0, 0, MAX_OFFSET_MICROS),
            (int) parseInteger(record, 1, 0, accountLimit - 1L),
            (int) parseInteger(record, 2, 0, accountLimit - 1L),
            parseInteger(record, 3, 1, Long.MAX_VALUE));
    if (row.sender() == row.recipient()) {
      throw createError("recipient is " + row.recipient() + ", which is also the sender");
    }
    return row;
  }

  private long parseInteger(CSVRecord record, int column, long min, long max) {
    String text = record.isSet(columnIndexes[column]) ? record.get(columnIndexes[column]) : "";
    Long value = parseDigits(text);
    if (value == null) {
      String integerPart = text.replace('\u00a0', ' ').strip().replaceFirst(ZERO_FRACTION, "");
      value =
          parseDigits(
              integerPart.matches(GROUPED_DIGITS)
                  ? integerPart.replaceAll("\\D", "")
                  : integerPart);
    }
    if (value == null || value < min || value > max) {
      throw createError(
          "%s is '%s', expected an integer from %d to %d, without separators"
              .formatted(COLUMNS.get(column), text, min, max));
    }
    return value;
  }

  private static @Nullable Long parseDigits(String text) {
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException e) {
      return null;
    }
  }

  private IllegalArgumentException createError(String description) {
    return new IllegalArgumentException(file + ", line " + line + ": " + description);
  }
}
