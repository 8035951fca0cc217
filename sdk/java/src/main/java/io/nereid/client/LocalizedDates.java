package io.nereid.client;

import java.time.Month;
import java.time.format.TextStyle;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Translates a date that a spreadsheet has written in any locale. */
final class LocalizedDates {
  private static final Pattern PART = Pattern.compile("\\d+|\\D+");
  private static final Pattern NOT_ALPHANUMERIC = Pattern.compile("[^\\p{L}\\p{M}\\p{N}]");

  /** Words for "of", "year", "month" and "day" between the parts of a date. */
  private static final Pattern CONNECTIVE =
      Pattern.compile(
          "(?<!\\p{L})(del?|thg|th\u00e1ng|\u0440 \u0441\u0430\u0440|[\u5e74\u6708\u65e5\ub144\uc6d4\uc77c])(?!\\p{L})");

  private static final Pattern YEAR_SUFFIX =
      Pattern.compile("(?<=\\d{4}) ?[r\u0433\u0436\u0440]\\.?$");

  /** A table, since the JDK takes seconds to load its locales, and they vary with its version. */
  private static final Map<String, Set<Month>> MONTHS_BY_NAME = loadMonthNames();

  private static final Map<String, List<String>> DISTINCT_NAMES =
      ResourceTables.readLines("distinct-month-names.txt").stream()
          .map(line -> List.of(line.split(" ", -1)))
          .collect(
              Collectors.toMap(names -> names.get(0), names -> names.subList(1, names.size())));

  /** Languages whose month names are likelier to be dates than the labels of running numbers. */
  private static final String COMMON_LANGUAGES =
      "bg cs da de el en es et fi fr hr hu id it lt lv nb nl pl pt ro ru sk sl sr sv tr uk";

  private static final String WINDOWS_GERMAN_MARCH = "mrz";

  private LocalizedDates() {}

  /**
   * Returns the English readings of {@code text}, such as {@code 5-january-2027}. One name can be
   * different months in two languages.
   */
  static List<String> listTranslations(String text) {
    List<String> parts = new ArrayList<>();
    Set<Month> months = Set.of();
    for (MatchResult part :
        PART.matcher(YEAR_SUFFIX.matcher(text).replaceAll("")).results().toList()) {
      String word = readWord(part.group(), months.isEmpty());
      if (months.isEmpty() && MONTHS_BY_NAME.containsKey(word)) {
        months = MONTHS_BY_NAME.get(word);
        parts.add("%s");
      } else if (word.matches("\\d+")) {
        parts.add(word);
      } else if (!word.isEmpty()) {
        return List.of();
      }
    }
    String template = String.join("-", parts);
    if (months.isEmpty()) {
      return text.codePoints().anyMatch(Character::isLetter) ? List.of(template) : List.of();
    }
    return months.stream()
        .map(month -> template.replace("%s", month.name().toLowerCase(Locale.ROOT)))
        .toList();
  }

  /** Returns whether one language uses the month names of the two texts for different months. */
  static boolean haveDistinctMonths(String first, String second) {
    String firstName = findMonthName(first);
    String secondName = findMonthName(second);
    return DISTINCT_NAMES.getOrDefault(firstName, List.of()).contains(secondName)
        || DISTINCT_NAMES.getOrDefault(secondName, List.of()).contains(firstName);
  }

  /** Returns whether {@code word} is a month in a common language. The first call loads locales. */
  static boolean isCommonMonthName(String word) {
    for (Month month : MONTHS_BY_NAME.getOrDefault(word, Set.of())) {
      for (String language : COMMON_LANGUAGES.split(" ", -1)) {
        for (TextStyle style : TextStyle.values()) {
          String name = month.getDisplayName(style, Locale.forLanguageTag(language));
          if (word.length() > 1 && removePunctuation(name).equalsIgnoreCase(word)) {
            return true;
          }
        }
      }
    }
    return word.equals(WINDOWS_GERMAN_MARCH);
  }

  private static String findMonthName(String text) {
    return PART.matcher(text)
        .results()
        .map(part -> readWord(part.group(), true))
        .filter(MONTHS_BY_NAME::containsKey)
        .findFirst()
        .orElse("");
  }

  /** Removes connectives, unless they belong to the name of a month. */
  private static String readWord(String part, boolean mayBeMonth) {
    String word = removePunctuation(part);
    return mayBeMonth && MONTHS_BY_NAME.containsKey(word)
        ? word
        : removePunctuation(CONNECTIVE.matcher(part).replaceAll(""));
  }

  private static String removePunctuation(String text) {
    return NOT_ALPHANUMERIC.matcher(text).replaceAll("");
  }

  private static Map<String, Set<Month>> loadMonthNames() {
    Map<String, Set<Month>> months = new HashMap<>();
    List<String> lines = ResourceTables.readLines("month-names.txt");
    for (Month month : Month.values()) {
      for (String name : lines.get(month.getValue() - 1).split(" ", -1)) {
        months.computeIfAbsent(name, unused -> EnumSet.noneOf(Month.class)).add(month);
      }
    }
    return months;
  }
}
