package io.nereid.client.merchant;

import io.nereid.client.Amounts;
import io.nereid.protocol.codec.MalformedException;
import java.util.Currency;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds text in a payout file that gives its amounts another unit than the network's currency. */
final class PayoutUnits {
  private static final Pattern CURRENCY =
      Pattern.compile("(?<![\\p{L}\\d])[A-Z]{3}(?![\\p{L}\\d])|[A-Z]{0,2}\\p{Sc}");
  private static final Pattern SCALE =
      Pattern.compile("(?i)\\bin (cents|pence|minor units|thousands|millions|'?000s?)\\b");
  private static final Pattern CURRENCY_HEADING = Pattern.compile("(?i).*(currency|ccy).*");

  /** Codes that are also words or names, and so prove nothing outside a currency column. */
  private static final Set<String> WORDS =
      Set.of("ALL", "BOB", "CUP", "GEL", "MAD", "PEN", "RON", "SOS", "TOP", "TRY");

  private static final Set<String> CODES =
      Stream.of(Locale.getISOCountries())
          .flatMap(
              country ->
                  Stream.ofNullable(Currency.getInstance(Locale.forLanguageTag("und-" + country))))
          .map(Currency::getCurrencyCode)
          .filter(code -> !WORDS.contains(code))
          .collect(Collectors.toUnmodifiableSet());

  private final String code;
  private final String symbol;

  PayoutUnits(Amounts amounts) {
    this.code = amounts.currency().code();
    this.symbol = amounts.getSymbol();
  }

  String getCode() {
    return code;
  }

  static boolean isCurrencyHeading(String heading) {
    return CURRENCY_HEADING.matcher(heading).matches();
  }

  boolean isOwnCurrency(String cell) {
    return cell.equalsIgnoreCase(code)
        || cell.equals(symbol)
        || (cell.length() == 3 && cell.equals(code.substring(0, 2) + symbol));
  }

  /** Returns whether {@code cell} is nothing but the code or the symbol of a currency. */
  static boolean isCurrency(String cell) {
    return cell.length() <= 3
        && CURRENCY.matcher(cell).matches()
        && (CODES.contains(cell) || !cell.matches("[A-Z]+"));
  }

  /** Throws if the title or note {@code line} names another currency, or a scale. */
  void checkTitle(String line, int lineNumber) {
    Stream.concat(
            CURRENCY
                .matcher(line)
                .results()
                .map(MatchResult::group)
                .filter(unit -> isCurrency(unit) && !isOwnCurrency(unit)),
            SCALE.matcher(line).results().map(MatchResult::group))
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
