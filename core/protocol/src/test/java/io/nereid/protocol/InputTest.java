package io.nereid.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.protocol.api.ApiError;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.api.Submission;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Int128;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InputTest {
  private final Scenario scenario = new Scenario();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      "amount":"1250" | "amount":"0"       | amount is 0
      "amount":"1250" | "amount":"-5"      | amount is -5
      "amount":"1250" | "amount":12.5      | transfer.terms.amount: the value is 12.5, expected an integer
      "amount":"1250" | "amount":"12.50"   | transfer.terms.amount
      "amount":"1250" | "amount":"9223372036854775808" | transfer.terms.amount
      "amount":"1250" | "amount":null      | transfer.terms.amount
      "amount":"1250" | "amont":"1250"     | transfer.terms.amount
      "amount":"1250" | "amount":"1","amount":"2" | amount
      "salt":"        | "salt":"00         | opening.salt: hash has 33 bytes
      "salt":         | "sal":             | opening.salt
      "signature":"   | "signature":"zz    | transfer.signature
      "sender":"nrd1a | "sender":"nrd1b    | wrong checksum
      "debit_total":" | "debit_total":"-   | debit_total is -1250
      """)
  void namesTheBadField(String original, String replacement, String expectedMessage) {
    String json =
        new String(
            Json.encode(new Submission(scenario.transfer, scenario.opening)),
            StandardCharsets.UTF_8);
    assertThat(json).contains(original);
    assertThatThrownBy(
            () ->
                Json.decode(
                    json.replace(original, replacement).getBytes(StandardCharsets.UTF_8),
                    Submission.class))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void readsAddressInEitherCase() {
    assertThat(Address.parse(" " + scenario.bobAddress.toString().toUpperCase(Locale.ROOT) + "\n"))
        .isEqualTo(scenario.bobAddress);
  }

  @Test
  void roundTripsErrorWithoutOptionalFields() {
    Outcome outcome = new Outcome.Failed(ApiError.of(ErrorCode.NOT_LEADER, "message"));
    assertThat(Json.decode(Json.encode(outcome), Outcome.class)).isEqualTo(outcome);
  }

  @Test
  void computesInt128LikeBigInteger() {
    Random random = new Random(2);
    for (int i = 0; i < 10_000; i++) {
      Int128 left = new Int128(random.nextInt(3) - 1, random.nextLong());
      Int128 right = new Int128(random.nextInt(3) - 1, random.nextLong());
      assertThat(left.add(right).toBigInteger())
          .isEqualTo(left.toBigInteger().add(right.toBigInteger()));
      assertThat(left.subtract(right).toBigInteger())
          .isEqualTo(left.toBigInteger().subtract(right.toBigInteger()));
      assertThat(left.compareTo(right))
          .isEqualTo(left.toBigInteger().compareTo(right.toBigInteger()));
      assertThat(Int128.parse(left.toString())).isEqualTo(left);
    }
  }
}
