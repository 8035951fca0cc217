package io.nereid.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.time.Month;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NearDuplicatesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "000451               | 451                  | true",
        "'1042                | 1042                 | true",
        "1.10                 | 1,1                  | true",
        "12e3                 | 12000                | true",
        "12345678901234567891 | 12345678901234500000 | true",
        "salary  jan          | Salary jan           | true",
        "a\u200bb - \"c\"     | ab \u2013 \u201cc\u201d | true",
        "M\u00e4rz            | M\u00c3\u00a4rz      | true",
        "\u0141ukasz          | ?ukasz               | true",
        "prime \u00e0 verser  | prime \u00c3\u00a0 verser | true",
        "prime \u00e0 verser  | prime \u00c3  verser | true",
        "indennit\u00e0       | indennit\u00c3       | true",
        "\u00c1lvarez         | \u00c3\u0081lvarez   | true",
        "CAF\u00c9 1          | caf\u00e9 1          | true",
        "INV 001              | INV001               | true",
        "PO-7                 | PO - 7               | true",
        "2027-10-05           | 5 pa\u017adziernika 2027 | true",
        "2027-01-05           | 5 de enero de 2027   | true",
        "2027-01-05           | 5 \u044f\u043d\u0432\u0430\u0440\u044f 2027 \u0433. | true",
        "2027-01-05           | 2027\u5e741\u67085\u65e5 | true",
        "2027-01-05           | 2027. jan. 5.        | true",
        "2027-01-05           | January 5, 2027      | true",
        "2027-01-05 10:30     | 5 sty 2027 10:30     | true",
        "stycze\u0144 2027    | sty-27               | true",
        "maj 2027             | maj-27               | true",
        "maj-2027             | maj-27               | true",
        "maart 2027           | mrt-27               | true",
        "2027-03              | Mrz 27               | true",
        "M\u00e4rz 2027       | Mrz 27               | true",
        "M\u00e4rz 27         | Mrz 27               | true",
        "maart 27             | mrt-27               | true",
        "b\u0159ezen 2027     | III.27               | true",
        "V-1                  | V-2001               | false",
        "PAY 1                | ID-1                 | false",
        "PAY-1                | PAY-2001             | false",
        "1-PAY                | 1901-PAY             | false",
        "5-sty                | 05-sty               | true",
        "ID-5                 | AB-5                 | false",
        "OK-12                | OUT-12               | false",
        "2027-01-05           | 5 lut 2027           | false",
        "M\u00e4rz            | M\u00f6rz            | false",
        "2027-01-05           | 1/5/2027             | true",
        "2027-01-05           | 05.01.27             | true",
        "2027-01-05           | 05-01-2027           | true",
        "01/05/2027           | 1/5/27               | true",
        "2027-01              | Jan-27               | true",
        "2027-01              | 2027-01-01           | true",
        "1-2                  | 02/01/27             | true",
        "1-2                  | 2-Jan                | true",
        "1.10                 | 01. Okt              | true",
        "12.10.               | 10/12/27             | true",
        "1.2.3                | 02/01/03             | true",
        "1/5/27               | 05/01/27             | true",
        "MARCH1               | 1-Mar                | true",
        "Mai 2027             | 05/01/27             | true",
        "2027-01-05           | 46392                | true",
        "10:30                | 10:30:00 AM          | true",
        "3 pm                 | 15:00:00             | true",
        "2027-01-05T10:30:15  | 1/5/2027 10:30       | true",
        "12.5%                | 12.50%               | true",
        "$100                 | $100.00              | true",
        "10%                  | 0.1                  | true",
        "10 %                 | 0,1                  | true",
        "%10                  | 0,1                  | true",
        "12,5%                | 0.125                | true",
        "-5%                  | -0.05                | true",
        "200%                 | 2                    | true",
        "10%                  | 10                   | true",
        "1 1/2                | 1.5                  | true",
        "1 1/2                | 1,5                  | true",
        "-1 1/2               | -1.5                 | true",
        "1 2/4                | 1 1/2                | true",
        "1 2/3                | 1.666666667          | true",
        "0 1/3                | 0.333333333          | true",
        "12 2/3               | 12.6666666666667     | true",
        "1%                   | 100%                 | false",
        "10%                  | 0.1%                 | false",
        "10%                  | 0.2                  | false",
        "1 1/2                | 1 1/3                | false",
        "1 1/2                | 1.5%                 | false",
        "1 1/0                | 1                    | false",
        "1/2                  | 2/4                  | false",
        "20270105 1/3         | 20270105 1/4         | false",
        "1234567890 1/3       | 1234567890 1/4       | false",
        "(12)                 | -12                  | true",
        "1,234,567            | 1234567              | true",
        "wahr                 | TRUE                 | true",
        "Falsch               | FALSE                | true",
        "true                 | WAHR                 | true",
        "vrai                 | VERDADERO            | true",
        "faux                 | 0                    | true",
        "TRUE                 | 1                    | true",
        "\u043b\u043e\u0436\u044c                 | FALSE                | true",
        "yanl\u0131\u015f               | FALSE                | true",
        "YANLI\u015e               | FALSE                | true",
        "\u03a3\u03a9\u03a3\u03a4\u039f                | TRUE                 | true",
        "net wier             | FALSE                | true",
        "wahr                 | FALSE                | false",
        "wahr-1               | TRUE                 | false",
        "1-2                  | 2-1                  | false",
        "1/10/2027            | 10/1/2027            | false",
        "2027-01-05           | 2028-01-05           | false",
        "2027-01-05 10:30:15  | 2027-01-05 10:30:16  | false",
        "1 Mar 2027           | 1 May 2027           | false",
        "15-Jan               | 15-Jun               | false",
        "5 sty 2027           | 5 Jan 2027           | true",
        "Jan 2027             | Feb 2027             | false",
        "12                   | -12                  | false",
        "112                  | 1-12                 | false",
        "2027-01-05           | 2027-05-01           | false",
        "01/02/2027           | 02/01/2027           | false",
        "2027-01              | 2027-02              | false",
        "12345678901234567891 | 12345678901234567892 | false",
        "inv-007              | inv-7                | false",
        "451                  | 4510                 | false"
      })
  void recognizesRewrittenReferences(String first, String second, boolean expected) {
    assertThat(NearDuplicates.isNearDuplicate(first, second)).isEqualTo(expected);
    assertThat(NearDuplicates.isNearDuplicate(second, first)).isEqualTo(expected);
    if (expected) {
      assertThat(NearDuplicates.listKeys(first))
          .containsAnyElementsOf(NearDuplicates.listKeys(second));
    }
  }

  @Test
  void recognizesAMonthsNameInEveryLocale() {
    for (Locale locale : Locale.getAvailableLocales()) {
      for (String pattern : List.of("d MMMM yyyy", "dd-MMM-yy", "LLLL yyyy", "LLL-yy")) {
        for (Month month : Month.values()) {
          LocalDate date = LocalDate.of(2032, month, pattern.startsWith("d") ? 25 : 1);
          String text = DateTimeFormatter.ofPattern(pattern, locale).format(date);
          // A letter and a number, such as M01, is far more often an ordinary reference.
          if (text.matches("(?i).*(ky|mun #|o\\.|\\b(m|ng)|\u014b|\u0256u)\\d.*|.*\\d-?ky.*")) {
            continue;
          }
          assertThat(NearDuplicates.isNearDuplicate(date.toString(), text))
              .as("'%s' of the locale %s", text, locale)
              .isTrue();
        }
      }
    }
  }

  @Test
  void recognizesAMonthAndYearThatASpreadsheetHasAbbreviated() {
    Set<String> missedPairs = new HashSet<>();
    for (Locale locale : Locale.getAvailableLocales()) {
      for (Month month : Month.values()) {
        LocalDate date = LocalDate.of(2032, month, 1);
        String original = DateTimeFormatter.ofPattern("LLLL yyyy", locale).format(date);
        String rewritten = DateTimeFormatter.ofPattern("LLL-yy", locale).format(date);
        if (original.matches("\\p{L}+ 2032")
            && rewritten.matches("\\p{L}+\\.?-32")
            && !NearDuplicates.isNearDuplicate(original, rewritten)) {
          missedPairs.add(original + " and " + rewritten);
        }
      }
    }

    // Another language uses both names of these for different months.
    assertThat(missedPairs).isSubsetOf("Nyakanga 2032 and nya.-32", "Nyakanga 2032 and Nze.-32");
  }

  @Test
  void distinguishesTheMonthsOfEveryLocale() {
    Set<List<String>> calendars = new HashSet<>();
    for (Locale locale : Locale.getAvailableLocales()) {
      for (String pattern : List.of("d MMMM yyyy", "dd-MMM-yy")) {
        DateTimeFormatter formatter = DateTimeFormatter.ofPattern(pattern, locale);
        calendars.add(
            Stream.of(Month.values())
                .map(month -> formatter.format(LocalDate.of(2032, month, 25)))
                .toList());
      }
    }
    List<String> refusedPairs = new ArrayList<>();
    for (List<String> dates : calendars) {
      for (int index = 0; index < dates.size(); index++) {
        for (String earlier : dates.subList(0, index)) {
          if (!earlier.equalsIgnoreCase(dates.get(index))
              && NearDuplicates.isNearDuplicate(earlier, dates.get(index))) {
            refusedPairs.add(earlier + " and " + dates.get(index));
          }
        }
      }
    }

    // Each of these is also one month in two of the seven common languages, so it stays refused.
    assertThat(refusedPairs)
        .isSubsetOf(
            "25 out 2032 and 25 oktob 2032", "25-out-32 and 25-okt-32", "25-Mar-32 and 25-Maa-32");
  }

  /** Excel reads a file without a byte order mark as Windows-1252. */
  @Test
  void recognizesEveryMisdecodedLetter() {
    for (char letter = 0xc0; letter < 0x3100; letter++) {
      String original = References.canonicalize("x" + letter + "y" + letter);
      StringBuilder misdecoded = new StringBuilder();
      for (byte value : original.getBytes(StandardCharsets.UTF_8)) {
        char decoded = new String(new byte[] {value}, Charset.forName("windows-1252")).charAt(0);
        misdecoded.append(decoded == MisdecodedText.REPLACEMENT ? (char) (value & 0xff) : decoded);
      }
      assertThat(
              NearDuplicates.isNearDuplicate(
                  original, References.canonicalize(misdecoded.toString())))
          .as("U+%04X", (int) letter)
          .isTrue();
    }
  }

  /** The wallet's store indexes every reference by these keys, so no text may make them throw. */
  @Test
  void nearDuplicatesOfRandomTextShareAKey() {
    List<String> parts =
        List.of(
            "0",
            "1",
            "12",
            "2027",
            "1234567890123456",
            ".",
            ",",
            "-",
            "/",
            "+",
            "e",
            "E9",
            " ",
            "'",
            "jan",
            ":",
            "pm",
            "%",
            "?",
            "\u00c3",
            "\u00a4",
            "\uff11",
            "\u0661",
            "\ud83d\ude00");
    Random random = new Random(1);
    List<String> texts =
        Stream.generate(
                () ->
                    random
                        .ints(random.nextInt(1, 6), 0, parts.size())
                        .mapToObj(parts::get)
                        .collect(Collectors.joining()))
            .limit(500)
            .toList();
    for (String first : texts) {
      for (String second : texts) {
        if (NearDuplicates.isNearDuplicate(first, second)) {
          assertThat(NearDuplicates.listKeys(first))
              .containsAnyElementsOf(NearDuplicates.listKeys(second));
        }
      }
    }
  }
}
