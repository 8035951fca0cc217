package io.nereid.client.merchant;

import io.nereid.client.Amounts;
import io.nereid.protocol.codec.MalformedException;
import java.util.Currency;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds text in a payout file that gives its amounts another unit than the network's currency. */
final class PayoutUnits {
  private static final Pattern CURRENCY =
      Pattern.compile("(?<![\\p{L}\\d])[A-Z]{3}(?![\\p{L}\\d])|[A-Z]{0,2}\\p{Sc}");
  private static final String SCALES =
      "cents|pence|centavos|centimes|fils|baisa|millimes|paise|kobo|"
          + "minor units|thousands|millions|'?000s|'000";
  private static final Pattern CURRENCY_HEADING =
      Pattern.compile("(?iu).*(currency|ccy|w\u00e4hrung|moneda|moeda).*|curr?\\.?");

  /** Codes and names that are also words, and so prove nothing outside a currency column. */
  private static final Set<String> WORDS =
      Set.of(
          "ALL", "BOB", "CUP", "GEL", "MAD", "PEN", "RON", "SOS", "TOP", "TRY", "GOLD", "MARK",
          "REAL");

  private static final List<Currency> CURRENCIES =
      Stream.of(Locale.getISOCountries())
          .flatMap(
              country ->
                  Stream.ofNullable(Currency.getInstance(Locale.forLanguageTag("und-" + country))))
          .distinct()
          .toList();
  private static final Set<String> CODES =
      CURRENCIES.stream()
          .map(Currency::getCurrencyCode)
          .filter(code -> !WORDS.contains(code))
          .collect(Collectors.toUnmodifiableSet());

  /** A unit in English words, such as {@code euros}, {@code Japanese yen} or {@code cents}. */
  private static final Pattern UNIT_NAME =
      Pattern.compile(
          CURRENCIES.stream()
              .map(currency -> getName(currency).replaceFirst(".* ", ""))
              .filter(name -> name.matches("[A-Z]+") && !WORDS.contains(name))
              .distinct()
              .collect(Collectors.joining("|", "(?i)(?:\\p{L}+ )?(?:", ")s?|" + SCALES)));

  private static final Pattern UNIT_IN_TITLE =
      Pattern.compile("(?i)\\bin (" + UNIT_NAME + "|[a-z]{3})\\b");

  private static final Pattern CELL_SEPARATOR = Pattern.compile("[,;\\t|:=()\\[\\]\"\\uFEFF]| - ");
  private static final Pattern CURRENCY_LABEL = Pattern.compile("(?i)currency( code)?|ccy");

  private static final Pattern DECLARED_UNIT =
      Pattern.compile("(?i)\\b(?:amounts?|figures|values) (?:are )?in ((\\p{L}+)(?: \\p{L}+)?)");

  private final int decimals;
  private final String code;
  private final String symbol;
  private final String name;

  PayoutUnits(Amounts amounts) {
    this.decimals = amounts.currency().decimals();
    this.code = amounts.currency().code();
    this.symbol = amounts.getSymbol();
    this.name =
        CURRENCIES.stream()
            .filter(currency -> currency.getCurrencyCode().equals(code))
            .map(PayoutUnits::getName)
            .findAny()
            .orElse(code);
  }

  private static String getName(Currency currency) {
    return currency.getDisplayName(Locale.US).toUpperCase(Locale.ROOT);
  }

  String getCode() {
    return code;
  }

  int getDecimals() {
    return decimals;
  }

  static boolean isCurrencyHeading(String heading) {
    return CURRENCY_HEADING.matcher(heading).matches();
  }

  boolean isOwnCurrency(String cell) {
    return cell.equalsIgnoreCase(code)
        || cell.equals(symbol)
        || (cell.length() == 3 && cell.equals(code.substring(0, 2) + symbol))
        || (" " + name).endsWith(" " + cell.toUpperCase(Locale.ROOT).replaceFirst("S$", ""));
  }

  static boolean isCode(String cell) {
    return CODES.contains(cell);
  }

  /** Returns whether {@code cell} is nothing but a currency's code, symbol or name, or a scale. */
  static boolean isUnit(String cell) {
    return CODES.contains(cell.toUpperCase(Locale.ROOT))
        || (CURRENCY.matcher(cell).matches() && !cell.matches("[A-Z]+"))
        || UNIT_NAME.matcher(cell).matches();
  }

  /** Throws if the title or note {@code line} names another currency, or a scale. */
  void checkTitle(String line, int lineNumber) {
    List<String> cells =
        CELL_SEPARATOR
            .splitAsStream(line)
            .map(cell -> PayoutHeader.trimCell(cell).replaceFirst("(?i)^in ", ""))
            .filter(cell -> !cell.isEmpty())
            .toList();
    Stream<String> units =
        Stream.of(
                CURRENCY.matcher(line).results().map(MatchResult::group),
                UNIT_IN_TITLE.matcher(line).results().map(match -> match.group(1)),
                cells.stream())
            .flatMap(Function.identity())
            .filter(PayoutUnits::isUnit);
    Stream<String> labelledValues =
        IntStream.range(1, cells.size())
            .filter(i -> CURRENCY_LABEL.matcher(cells.get(i - 1)).matches())
            .mapToObj(cells::get);
    Stream<String> declaredUnits =
        DECLARED_UNIT
            .matcher(line)
            .results()
            .filter(match -> !isOwnCurrency(match.group(2)))
            .map(match -> match.group(1));
    Stream.of(units, labelledValues, declaredUnits)
        .flatMap(Function.identity())
        .filter(unit -> !isOwnCurrency(unit))
        .findFirst()
        .ifPresent(
            unit -> {
              throw new MalformedException(
                  "line %d says '%s', but amounts are paid in %s; delete that text if it is not their unit"
                      .formatted(lineNumber, unit, code));
            });
  }

  /** Throws if {@code heading} has any unit but the network's currency. */
  void checkAmountHeading(String heading, int lineNumber) {
    String unit = heading.replaceFirst("(?i)amount", "").replaceAll("[^\\p{L}\\p{N}\\p{Sc}%]", "");
    if (!unit.isEmpty() && !isOwnCurrency(unit) && !isOwnCurrency(unit.replace(symbol, ""))) {
      throw new MalformedException(
          "line %d: the heading '%s' has the unit '%s', expected %s"
              .formatted(lineNumber, heading, unit, code));
    }
  }
}
