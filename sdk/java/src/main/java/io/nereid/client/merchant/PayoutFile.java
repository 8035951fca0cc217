package io.nereid.client.merchant;

import io.nereid.client.Amounts;
import io.nereid.client.References;
import io.nereid.client.merchant.PayoutHeader.Column;
import io.nereid.client.wallet.Payment;
import io.nereid.protocol.api.RefundReference;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.Ranges;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** Reads a CSV file of payouts, as spreadsheets save it. One invalid row rejects the whole file. */
public final class PayoutFile {
  public static final int MAX_ROWS = 1_000_000;

  private static final long MAX_FILE_BYTES = 512L << 20;
  private static final int MAX_REPORTED_ERRORS = 20;
  private static final Pattern SCIENTIFIC_NOTATION = Pattern.compile("\\d([.,]\\d+)?E\\+\\d+");
  private static final Pattern ARITHMETIC =
      Pattern.compile("[-+=][\\d. ()]+[-+*/][-+*/\\d. ()]+|=\\d+");
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cntrl}&&\\S]");
  private static final Pattern ERROR_VALUE =
      Pattern.compile("#(DIV/0!|N/A|NAME\\?|NUM!|REF!|VALUE!|#{2,})|Err:\\d{3}");

  /**
   * How to read a file.
   *
   * @param batchName gives a reference to each row that has none: this name for a recipient's first
   *     such row, then {@code NAME/2} and so on. Sorting the file does not change the set of keys.
   */
  public record Options(
      Amounts amounts,
      Amounts.DecimalSeparator decimalSeparator,
      Charset charset,
      @Nullable String batchName) {}

  private final Options options;
  private final @Nullable String batchName;
  private final PayoutHeader header;
  private final PayoutLayout layout;
  private final List<PayoutRow> rows = new ArrayList<>();
  private final List<String> errors = new ArrayList<>();
  private final Map<Payment.Key, Long> linesByKey = new HashMap<>();
  private final Map<Address, Integer> unnamedCounts = new HashMap<>();
  private Int128 total = Int128.ZERO;

  private PayoutFile(Options options, PayoutHeader header, PayoutUnits units) {
    this.layout = new PayoutLayout(header, units, options);
    this.options = options;
    this.batchName = options.batchName == null ? null : References.canonicalize(options.batchName);
    this.header = header;
  }

  public static List<PayoutRow> read(Path file, Options options) throws IOException {
    Ranges.require("the size of " + file, Files.size(file), 0, MAX_FILE_BYTES);
    try (BufferedReader in = Files.newBufferedReader(file, options.charset)) {
      PayoutUnits units = new PayoutUnits(options.amounts);
      return new PayoutFile(options, findHeader(in, units), units).readRows(in);
    } catch (CharacterCodingException e) {
      throw new MalformedException(
          file
              + " is not "
              + options.charset
              + " text; save it as CSV UTF-8, or name its encoding");
    } catch (MalformedException e) {
      throw new MalformedException(file + ": " + e.getMessage());
    }
  }

  private static PayoutHeader findHeader(BufferedReader in, PayoutUnits units) throws IOException {
    StringBuilder precedingText = new StringBuilder();
    String line;
    for (int number = 1;
        number <= PayoutHeader.MAX_LINES_SEARCHED && (line = in.readLine()) != null;
        number++) {
      Optional<PayoutHeader> header = PayoutHeader.parse(line, number, units);
      if (header.isPresent()) {
        header.get().requireNoPayout(precedingText.toString());
        return header.get();
      }
      if (line.toLowerCase(Locale.ROOT).matches(".*nrd1[a-z2-7]{64}.*\\d.*")
          && !line.contains(":")) {
        break; // Skipping a row above the header would lose a payout.
      }
      units.checkTitle(line, number);
      precedingText.append(line).append('\n');
    }
    throw new MalformedException(
        "no header row with the columns 'recipient' and 'amount' (in %s) precedes the payouts"
            .formatted(units.getCode()));
  }

  private List<PayoutRow> readRows(BufferedReader in) throws IOException {
    if (options.batchName == null && !header.columns().containsKey(Column.REFERENCE)) {
      throw new MalformedException(
          "there is no 'reference' column; add one or give a batch name, so that a rerun pays nobody twice");
    }
    long line = header.lineNumber();
    try (CSVParser parser = CSVParser.parse(in, PayoutHeader.createFormat(header.delimiter()))) {
      for (CSVRecord record : parser) {
        line = header.lineNumber() + parser.getCurrentLineNumber();
        try {
          readRow(record.toList(), line);
        } catch (MalformedException e) {
          errors.add("line " + line + ": " + e.getMessage());
        }
        Ranges.require("row count", rows.size(), 0, MAX_ROWS);
        if (errors.size() == MAX_REPORTED_ERRORS) {
          errors.add("later lines were not checked");
          break;
        }
      }
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof CSVException) {
        throw new MalformedException(
            "the row after line " + line + " has an unclosed quote, or text after a closing one");
      }
      throw e.getCause();
    }
    errors.addAll(layout.listErrors());
    if (!errors.isEmpty()) {
      throw new MalformedException(String.join("\n  ", errors));
    }
    Ranges.require("row count", rows.size(), 1, MAX_ROWS);
    return rows;
  }

  private void readRow(List<String> cells, long line) {
    if (cells.stream().allMatch(cell -> PayoutHeader.trimCell(cell).isEmpty())) {
      return;
    }
    String recipientText = header.getCell(cells, Column.RECIPIENT);
    if (isTotalRow(cells, recipientText)) {
      layout.checkCurrencyCells(cells, line);
      checkTotal(parseAmount(cells));
      return;
    }
    if (recipientText.isEmpty()) {
      throw new MalformedException("recipient is empty; delete the row if it is not a payout");
    }
    layout.checkRow(cells, line);
    Address recipient = Address.parse(recipientText);
    String referenceCell =
        References.canonicalize(header.getUntrimmedCell(cells, Column.REFERENCE)).strip();
    Payment payment =
        new Payment(
            recipient,
            parseAmount(cells),
            References.requireValid(chooseReference(referenceCell, recipient)));
    RefundReference.requireUnreserved(payment.reference());
    Long earlierLine = linesByKey.putIfAbsent(payment.toKey(), line);
    if (earlierLine != null) {
      throw new MalformedException(
          "line %d has the same recipient and reference '%s'"
              .formatted(earlierLine, payment.reference()));
    }
    rows.add(
        referenceCell.isEmpty()
            ? new PayoutRow(line, payment, batchName, List.of())
            : new PayoutRow(line, payment, null, listEarlierSpellings(cells, payment)));
    total = total.add(payment.amount());
  }

  /** Both earlier releases replaced no-break spaces, and the first kept a leading apostrophe. */
  private List<String> listEarlierSpellings(List<String> cells, Payment payment) {
    String cell = header.getCell(cells, Column.REFERENCE);
    return cell.equals(payment.reference())
        ? List.of()
        : List.of(CsvWriter.unprotectText(cell), cell);
  }

  private static boolean isTotalRow(List<String> cells, String recipientText) {
    return recipientText.length() < "grand total: ".length()
        && cells.stream()
            .anyMatch(cell -> PayoutHeader.trimCell(cell).matches("(?i)(grand )?(total|sum):?"));
  }

  private void checkTotal(long stated) {
    if (errors.isEmpty() && !total.equals(Int128.of(stated))) {
      throw new MalformedException(
          "the total is %s, but the rows above it sum to %s"
              .formatted(options.amounts.format(stated), options.amounts.format(total)));
    }
  }

  private long parseAmount(List<String> cells) {
    String cell = header.getCell(cells, Column.AMOUNT);
    if (SCIENTIFIC_NOTATION.matcher(cell).matches()) {
      throw new MalformedException(
          "amount '"
              + cell
              + "' may have been rounded by a spreadsheet; format the column as a number with all its decimals");
    }
    // Results have a decimal point, whatever the separator of the file that they came from. An
    // amount with more decimals than the currency's has been reformatted since.
    boolean isResultAmount =
        header.headings().equals(PayoutRun.RESULT_HEADINGS)
            && !cell.contains(",")
            && cell.replaceAll("^[^.]*|\\D", "").length() <= options.amounts.currency().decimals();
    return options.amounts.parse(
        cell, isResultAmount ? Amounts.DecimalSeparator.POINT : options.decimalSeparator);
  }

  private String chooseReference(String cell, Address recipient) {
    if (SCIENTIFIC_NOTATION.matcher(cell).matches()) {
      throw new MalformedException(
          "reference '" + cell + "' was rounded by a spreadsheet; format the column as text");
    }
    // It is invisible, and would make a paid reference a new one.
    Matcher control = CONTROL_CHARACTER.matcher(cell);
    if (control.find()) {
      throw new MalformedException(
          "reference has the control character U+%04X; delete it"
              .formatted(control.group().codePointAt(0)));
    }
    if (ERROR_VALUE.matcher(cell).matches()) {
      throw new MalformedException(
          "reference '" + cell + "' is a spreadsheet's error value; restore its text");
    }
    if (ARITHMETIC.matcher(cell).matches()) {
      throw new MalformedException(
          "a spreadsheet would replace the reference '"
              + cell
              + "' with its result; put an apostrophe before it");
    }
    if (!cell.isEmpty()) {
      return CsvWriter.unprotectText(cell);
    }
    if (batchName == null) {
      throw new MalformedException("reference is empty; fill it in or give a batch name");
    }
    int occurrence = unnamedCounts.merge(recipient, 1, Integer::sum);
    return occurrence == 1 ? batchName : batchName + "/" + occurrence;
  }
}
