package io.nereid.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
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
    try (InputStream input =
        Objects.requireNonNull(BooleanWords.class.getResourceAsStream("boolean-words.txt"))) {
      new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> !line.startsWith("#"))
          .map(line -> foldWord(line).split(",", 2))
          .forEach(
              pair -> {
                numbers.computeIfAbsent(pair[0], unused -> new TreeSet<>()).add("1");
                numbers.computeIfAbsent(pair[1], unused -> new TreeSet<>()).add("0");
              });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return numbers;
  }
}
