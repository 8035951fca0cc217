package io.nereid.client.merchant;

import io.nereid.client.Amounts;
import io.nereid.client.merchant.PayoutHeader.Column;
import io.nereid.protocol.codec.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the cells of a payout file's rows mean what its header says: that no delimiter in a
 * cell has shifted the others, and that no column names another currency.
 */
final class PayoutLayout {
  /** An amount and the next cell, if a comma in one number may have separated them. */
  private static final String SPLIT_AMOUNT =
      "[^\\d.]*(\\d{1,3},\\d{3}(\\.\\d+)?|[\\d. ]*\\d,\\d{1,%d})(?<suffix>\\D*)";

  /** What may follow an amount, besides a unit that {@link PayoutUnits} knows. */
  private static final Pattern AMOUNT_SUFFIX =
      Pattern.compile(
          "|[A-Z]{3}|[\u5186\u5143\uc6d0]|(?iu:kr|z\u0142|k\u010d|ft|fr|rs|lei|\u0440\u0443\u0431)");

  private static final String SPLIT_THOUSANDS = ".*,\\d{3}\\.\\d{2,%d}\\D*";

  private static final Pattern PLACEHOLDER = Pattern.compile("(?i)\\P{L}*|n/?a|none|null|total:?");
  private static final Pattern NAME_HEADING = Pattern.compile("(?is).*name.*");

  private final PayoutHeader header;
  private final PayoutUnits units;
  private final boolean hasBatchName;
  private final Pattern completeAmount;
  private final Pattern splitAmount;
  private final Pattern splitThousands;
  private final int namedCellCount;
  private final boolean[] isCurrencyColumn;

  /** By column, whether a cell holds other text than a currency. */
  private final boolean[] hasOtherText;

  private final Map<Integer, String> foreignCurrencyByColumn = new TreeMap<>();

  /** A currency's code is an error whatever else its column holds, unless that is of names. */
  private final Map<Integer, String> foreignCodeByColumn = new TreeMap<>();

  private @Nullable String splitAmountError;
  private @Nullable String longRowError;
  private int minCellCount = Integer.MAX_VALUE;
  private int maxCellCount;

  PayoutLayout(PayoutHeader header, PayoutUnits units, PayoutFile.Options options) {
    this.hasBatchName = options.batchName() != null;
    this.header = header;
    this.units = units;
    String maxDecimals = Integer.toString(Math.max(2, units.getDecimals()));
    // With a decimal comma, a point before three digits separates thousands.
    this.completeAmount =
        Pattern.compile(
            options.decimalSeparator() == Amounts.DecimalSeparator.COMMA
                ? ".*\\.\\d{1,2}"
                : ".*\\.\\d{1,2}|[^.]*\\.\\d{1," + maxDecimals + "}");
    this.splitAmount = Pattern.compile(SPLIT_AMOUNT.replace("%d", maxDecimals));
    this.splitThousands = Pattern.compile(SPLIT_THOUSANDS.replace("%d", maxDecimals));
    List<String> headings = header.headings();
    this.isCurrencyColumn = new boolean[headings.size()];
    this.hasOtherText = new boolean[headings.size()];
    int count = 0;
    for (int i = 0; i < headings.size(); i++) {
      isCurrencyColumn[i] = PayoutUnits.isCurrencyHeading(headings.get(i));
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
    checkCurrencyCells(cells, line);
  }

  void checkCurrencyCells(List<String> cells, long line) {
    for (int i = 0; i < Math.min(cells.size(), header.headings().size()); i++) {
      if (isCurrencyColumn[i] || !header.columns().containsValue(i)) {
        checkCurrencyCell(i, PayoutHeader.trimCell(cells.get(i)), line);
      }
    }
  }

  /** Returns the problems that only all the rows together show. */
  List<String> listErrors() {
    List<String> errors = new ArrayList<>(foreignCodeByColumn.values());
    errors.addAll(foreignCurrencyByColumn.values());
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
    Matcher split = splitAmount.matcher(joined);
    if (split.matches() && isAmountSuffix(split.group("suffix"))) {
      String error =
          "the amount is '%s' or '%s'; quote it if it has a comma, and otherwise write its decimals"
              .formatted(cells.get(index), joined);
      if (cells.size() > namedCellCount
          || isValidIfJoined(cells, index)
          || splitThousands.matcher(joined).matches()) {
        throw new MalformedException(error);
      }
      splitAmountError =
          Objects.requireNonNullElse(splitAmountError, "line " + line + ": " + error);
    }
  }

  private static boolean isAmountSuffix(String text) {
    String unit = text.replaceAll("^[\\h.\\p{Pd}]+|[\\h.\\p{Pd}]+$", "");
    return AMOUNT_SUFFIX.matcher(unit).matches() || PayoutUnits.isUnit(unit);
  }

  /** Returns whether the row would be a payout too, if its amount included the next cell. */
  private boolean isValidIfJoined(List<String> cells, int amountIndex) {
    List<String> joined = new ArrayList<>(cells);
    joined.remove(amountIndex + 1);
    return header.getCell(joined, Column.RECIPIENT).equals(header.getCell(cells, Column.RECIPIENT))
        && (hasBatchName || !header.getCell(joined, Column.REFERENCE).isEmpty());
  }

  /** An amount with all its decimals is complete, whatever follows it. */
  private boolean canShift(List<String> cells, int amountIndex) {
    return !completeAmount.matcher(cells.get(amountIndex)).matches();
  }

  private void checkCurrencyCell(int column, String cell, long line) {
    // Some exports say in a currency column which of two others applies.
    if (cell.isEmpty() || units.isOwnCurrency(cell) || cell.matches("source|target")) {
      return;
    }
    String heading = header.headings().get(column);
    if (isCurrencyColumn[column]) {
      throw new MalformedException(describeForeignUnit(heading, cell));
    } else if (!PayoutUnits.isUnit(cell)) {
      if (!hasOtherText[column] && !PLACEHOLDER.matcher(cell).matches()) {
        hasOtherText[column] = true;
        foreignCurrencyByColumn.remove(column);
      }
      return;
    }
    String error =
        "line %d: %s; delete the column if it is not the amounts' unit"
            .formatted(line, describeForeignUnit(heading, cell));
    if (PayoutUnits.isCode(cell) && !NAME_HEADING.matcher(heading).matches()) {
      foreignCodeByColumn.putIfAbsent(column, error);
    } else if (!hasOtherText[column]) {
      foreignCurrencyByColumn.putIfAbsent(column, error);
    }
  }

  private String describeForeignUnit(String heading, String cell) {
    return "%s is '%s', expected %s".formatted(heading, cell, units.getCode());
  }

  private String describeCellCount(List<String> cells) {
    return "the row has %d cells, but the header has %d; quote each cell that contains '%s'"
        .formatted(cells.size(), header.headings().size(), header.delimiter());
  }
}
