package io.nereid.client;

import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Genesis;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.Ranges;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Converts between minor units and the decimal amounts that people type and read. */
public record Amounts(Genesis.Currency currency) {
  private static final int MAX_TEXT_LENGTH = 64;

  /** Digits with optional thousands separators, then an optional fraction. */
  private static final Pattern NUMBER =
      Pattern.compile(
          "(?<whole>\\d*|[1-9]\\d{0,2}(?<group>[.,'\u2019\\h])\\d{3}(?:\\k<group>\\d{3})*)"
              + "(?:(?<point>[.,])(?<fraction>\\d+))?");

  /** One separator before three digits, which may mark either thousands or a fraction. */
  private static final Pattern AMBIGUOUS = Pattern.compile("[1-9]\\d{0,2}([.,])\\d{3}");

  private static final Pattern SPACE = Pattern.compile("\\h");
  private static final Pattern NON_DIGIT = Pattern.compile("\\D");
  private static final Pattern WITHOUT_UNIT = Pattern.compile("[\\d., ]*");

  /** What separates the fraction. It decides only amounts such as {@code 1,234}. */
  public enum DecimalSeparator {
    POINT,
    COMMA,
    /** Every amount that depends on the separator is rejected. */
    UNKNOWN
  }

  /**
   * Parses a positive amount such as {@code 12.50}, {@code 12,50} or {@code 1,234.50 USD}. It
   * rejects {@code 1,234}, and {@code 1.234} unless the currency has three or more decimals.
   */
  public long parse(String text) {
    boolean isOwnFormat = currency.decimals() >= 3 && !text.contains(",");
    return parse(text, isOwnFormat ? DecimalSeparator.POINT : DecimalSeparator.UNKNOWN);
  }

  public long parse(String text, DecimalSeparator separator) {
    Ranges.require("amount length", text.length(), 0, MAX_TEXT_LENGTH);
    String number = stripCurrency(text);
    Matcher ambiguous = AMBIGUOUS.matcher(number);
    if (ambiguous.matches()) {
      if (separator == DecimalSeparator.UNKNOWN) {
        throw new MalformedException(
            "amount '%s' is ambiguous: '%s' may separate thousands or decimals; write %s for thousands, or %s0 for decimals"
                .formatted(text, ambiguous.group(1), number.replaceAll("[.,]", ""), number));
      }
      if (!isSeparator(ambiguous.group(1), separator)) {
        number = number.replace(ambiguous.group(1), "");
      }
    }
    Matcher parts = NUMBER.matcher(number);
    if (number.isEmpty()
        || !parts.matches()
        || (parts.group("point") != null
            && (parts.group("point").equals(parts.group("group"))
                || !isSeparator(parts.group("point"), separator)))) {
      throw new MalformedException(
          "amount is '%s', expected a positive amount of %s such as %s"
              .formatted(text, currency.code(), toDecimal(1250)));
    }
    String fraction = Objects.requireNonNullElse(parts.group("fraction"), "0");
    return toMinorUnits(
        text,
        new BigDecimal(
            "0" + NON_DIGIT.matcher(parts.group("whole")).replaceAll("") + "." + fraction));
  }

  /** Returns the amount with its currency code, such as {@code 12.50 USD}. */
  public String format(long minorUnits) {
    return toDecimal(minorUnits) + " " + currency.code();
  }

  public String format(Int128 minorUnits) {
    return toDecimal(minorUnits) + " " + currency.code();
  }

  /** Returns the bare number, such as {@code 12.50}. */
  public String toDecimal(long minorUnits) {
    return BigDecimal.valueOf(minorUnits, currency.decimals()).toPlainString();
  }

  public String toDecimal(Int128 minorUnits) {
    return new BigDecimal(minorUnits.toBigInteger(), currency.decimals()).toPlainString();
  }

  /** Returns the currency's symbol in the United States, or its code if it has none. */
  public String getSymbol() {
    return java.util.Currency.getAvailableCurrencies().stream()
        .filter(known -> known.getCurrencyCode().equals(currency.code()))
        .map(known -> known.getSymbol(Locale.US))
        .findAny()
        .orElse(currency.code());
  }

  private long toMinorUnits(String text, BigDecimal value) {
    BigDecimal minorUnits = value.movePointRight(currency.decimals()).stripTrailingZeros();
    if (minorUnits.scale() > 0) {
      throw new MalformedException(
          "amount '%s' has too many decimals: %s has %d"
              .formatted(text, currency.code(), currency.decimals()));
    }
    if (minorUnits.signum() == 0 || minorUnits.compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) > 0) {
      throw new MalformedException(
          "amount is '%s', expected %s to %s"
              .formatted(text, toDecimal(1), format(Long.MAX_VALUE)));
    }
    return minorUnits.longValueExact();
  }

  private static boolean isSeparator(String character, DecimalSeparator separator) {
    return separator == DecimalSeparator.UNKNOWN
        || character.equals(separator == DecimalSeparator.POINT ? "." : ",");
  }

  /**
   * Removes this currency's code or symbol from either end. Another currency's stays, and fails.
   */
  private String stripCurrency(String text) {
    String number = SPACE.matcher(text).replaceAll(" ").strip();
    if (WITHOUT_UNIT.matcher(number).matches()) {
      return number;
    }
    String unit = "(?:" + currency.code() + "|" + Pattern.quote(getSymbol()) + ")";
    return number.replaceFirst("(?i)^" + unit + " ?| ?" + unit + "$", "");
  }
}
