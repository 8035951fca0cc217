package io.nereid.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Genesis;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AmountsTest {
  private static Amounts createAmounts(int decimals) {
    return new Amounts(new Genesis.Currency("USD", decimals));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "12 | 2 | 1200",
        "12.5 | 2 | 1250",
        "12,50 | 2 | 1250",
        ".5 | 2 | 50",
        "0.500 | 2 | 50",
        "1,234.56 | 2 | 123456",
        "1.234,56 | 2 | 123456",
        "1'234.56 | 2 | 123456",
        "1 234 | 2 | 123400",
        "1,234,567 | 2 | 123456700",
        "$12 | 2 | 1200",
        "12.50 usd | 2 | 1250",
        "1.234 | 3 | 1234",
        "7 | 0 | 7",
        "92233720368547758.07 | 2 | 9223372036854775807"
      })
  void parsesAmountAndItsOwnFormat(String text, int decimals, long expected) {
    Amounts amounts = createAmounts(decimals);
    assertThat(amounts.parse(text)).isEqualTo(expected);
    assertThat(amounts.parse(amounts.format(expected))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1,234 | 2 | ambiguous",
        "1.000 | 2 | ambiguous",
        "1,234 | 3 | ambiguous",
        "0.001 | 2 | too many decimals",
        "1.5 | 0 | too many decimals",
        "0 | 2 | expected 0.01",
        "92233720368547758.08 | 2 | expected 0.01",
        "-1 | 2 | positive",
        "1e3 | 2 | positive",
        "12 EUR | 2 | positive",
        "1,23,4 | 2 | positive",
        "1,234,56 | 2 | positive",
        "12 34 | 2 | positive",
        "'' | 2 | positive"
      })
  void rejectsAmount(String text, int decimals, String expectedMessage) {
    assertThatThrownBy(() -> createAmounts(decimals).parse(text))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void decimalSeparatorResolvesAmbiguity() {
    assertThat(createAmounts(2).parse("1,234", Amounts.DecimalSeparator.POINT)).isEqualTo(123_400);
    assertThat(createAmounts(3).parse("1,234", Amounts.DecimalSeparator.COMMA)).isEqualTo(1_234);
    assertThatThrownBy(() -> createAmounts(2).parse("12,50", Amounts.DecimalSeparator.POINT))
        .isInstanceOf(MalformedException.class);
  }
}
