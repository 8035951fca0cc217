package io.nereid.client;

import java.text.Normalizer;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** The words that a spreadsheet reads as a boolean, which it stores as 1 or 0, in any locale. */
final class BooleanWords {
  private static final Pattern IGNORED = Pattern.compile("[\\u0300-\\u036f'\\p{Cf}]");
  private static final Map<String, Set<String>> NUMBERS_BY_WORD = loadWords();

  private BooleanWords() {}

  /** Returns the numbers that {@code text} may stand for: none unless it is such a word. */
  static Set<String> listNumbers(String text) {
    return NUMBERS_BY_WORD.getOrDefault(foldWord(text), Set.of());
  }

  /** A spreadsheet saves the word in upper case, which drops Greek accents and the Turkish dot. */
  private static String foldWord(String word) {
    return IGNORED
        .matcher(Normalizer.normalize(word, Normalizer.Form.NFKD))
        .replaceAll("")
        .toUpperCase(Locale.ROOT);
  }

  private static Map<String, Set<String>> loadWords() {
    Map<String, Set<String>> numbers = new HashMap<>();
    for (String line : ResourceTables.readLines("boolean-words.txt")) {
      String[] pair = foldWord(line).split(",", 2);
      numbers.computeIfAbsent(pair[0], unused -> new TreeSet<>()).add("1");
      numbers.computeIfAbsent(pair[1], unused -> new TreeSet<>()).add("0");
    }
    return numbers;
  }
}
