package io.nereid.client.merchant;

import io.nereid.client.merchant.PayoutHeader.Column;
import io.nereid.protocol.codec.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the cells of a payout file's rows mean what its header says: that no delimiter in a
 * cell has shifted the others, and that no column names another currency.
 */
final class PayoutLayout {
  /** An amount and the next cell, if a comma in one number may have separated them. */
  private static final Pattern SPLIT_AMOUNT =
      Pattern.compile(
          "[^\\d.]*(\\d{1,3},\\d{3}(\\.\\d+)?|[\\d. ]*\\d,\\d{1,2})(\\h?([A-Z]{3}|\\p{Sc}))?");

  private static final Pattern SPLIT_THOUSANDS = Pattern.compile(".*,\\d{3}\\.\\d\\d\\D*");

  private final PayoutHeader header;
  private final PayoutUnits units;
  private final boolean hasBatchName;
  private final int namedCellCount;
  private final boolean[] isCurrencyColumn;

  /** By column, whether a cell holds other text than a currency. */
  private final boolean[] hasOtherText;

  private final Map<Integer, String> foreignCurrencyByColumn = new TreeMap<>();
  private @Nullable String splitAmountError;
  private @Nullable String longRowError;
  private int minCellCount = Integer.MAX_VALUE;
  private int maxCellCount;

  PayoutLayout(PayoutHeader header, PayoutUnits units, boolean hasBatchName) {
    this.hasBatchName = hasBatchName;
    this.header = header;
    this.units = units;
    List<String> headings = header.headings();
    this.isCurrencyColumn = new boolean[headings.size()];
    this.hasOtherText = new boolean[headings.size()];
    int count = 0;
    for (int i = 0; i < headings.size(); i++) {
      isCurrencyColumn[i] = PayoutUnits.isCurrencyHeading(headings.get(i));
      hasOtherText[i] = header.columns().containsValue(i);
      count = headings.get(i).isBlank() ? count : i + 1;
    }
    this.namedCellCount = count;
  }

  /** Throws if the row alone shows a problem. */
  void checkRow(List<String> cells, long line) {
    int headingCount = header.headings().size();
    if (cells.stream().skip(headingCount).anyMatch(cell -> !cell.isBlank())) {
      throw new MalformedException(describeCellCount(cells));
    }
    if (longRowError == null && cells.size() > headingCount) {
      longRowError = "line " + line + ": " + describeCellCount(cells);
    }
    minCellCount = Math.min(minCellCount, cells.size());
    maxCellCount = Math.max(maxCellCount, cells.size());
    checkAmountCell(cells, line);
    for (int i = 0; i < Math.min(cells.size(), headingCount); i++) {
      if (isCurrencyColumn[i] || !hasOtherText[i]) {
        checkCurrencyCell(i, PayoutHeader.trimCell(cells.get(i)), line);
      }
    }
  }

  /** Returns the problems that only all the rows together show. */
  List<String> listErrors() {
    List<String> errors = new ArrayList<>(foreignCurrencyByColumn.values());
    // Where rows differ in length, a shifted row can look complete.
    if (minCellCount < maxCellCount) {
      Stream.of(longRowError, splitAmountError).filter(Objects::nonNull).forEach(errors::add);
    }
    return errors;
  }

  private void checkAmountCell(List<String> cells, long line) {
    int index = Objects.requireNonNull(header.columns().get(Column.AMOUNT));
    if (header.delimiter() != ',' || index + 1 >= cells.size() || !canShift(cells, index)) {
      return;
    }
    String joined = cells.get(index) + "," + cells.get(index + 1);
    if (SPLIT_AMOUNT.matcher(joined).matches()) {
      String error =
          "the amount is '%s' or '%s'; quote it if it has a comma, and otherwise write its decimals"
              .formatted(cells.get(index), joined);
      if (cells.size() > namedCellCount
          || isValidIfJoined(cells, index)
          || SPLIT_THOUSANDS.matcher(joined).matches()) {
        throw new MalformedException(error);
      }
      splitAmountError =
          Objects.requireNonNullElse(splitAmountError, "line " + line + ": " + error);
    }
  }

  /** Returns whether the row would be a payout too, if its amount included the next cell. */
  private boolean isValidIfJoined(List<String> cells, int amountIndex) {
    List<String> joined = new ArrayList<>(cells);
    joined.remove(amountIndex + 1);
    return header.getCell(joined, Column.RECIPIENT).equals(header.getCell(cells, Column.RECIPIENT))
        && (hasBatchName || !header.getCell(joined, Column.REFERENCE).isEmpty());
  }

  /** An amount with all its decimals is complete, whatever follows it. */
  private static boolean canShift(List<String> cells, int amountIndex) {
    return !cells.get(amountIndex).matches(".*\\.\\d{1,2}");
  }

  private void checkCurrencyCell(int column, String cell, long line) {
    // Some exports say in a currency column which of two others applies.
    if (cell.isEmpty() || units.isOwnCurrency(cell) || cell.matches("source|target")) {
      return;
    }
    String error =
        "%s is '%s', expected %s".formatted(header.headings().get(column), cell, units.getCode());
    if (isCurrencyColumn[column]) {
      throw new MalformedException(error);
    } else if (PayoutUnits.isUnit(cell)) {
      foreignCurrencyByColumn.putIfAbsent(
          column,
          "line " + line + ": " + error + "; delete the column if it is not the amounts' unit");
    } else {
      hasOtherText[column] = true;
      foreignCurrencyByColumn.remove(column);
    }
  }

  private String describeCellCount(List<String> cells) {
    return "the row has %d cells, but the header has %d; quote each cell that contains '%s'"
        .formatted(cells.size(), header.headings().size(), header.delimiter());
  }
}
