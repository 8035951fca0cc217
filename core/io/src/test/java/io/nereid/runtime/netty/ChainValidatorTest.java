package io.nereid.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChainValidatorTest {
  @ParameterizedTest
  @CsvSource({
    "2, pay.example.invalid, PAY.example.invalid., true",
    "2, pay.example.invalid, a.pay.example.invalid, false",
    "2, *.example.invalid, pay.example.invalid, true",
    "2, *.example.invalid, a.pay.example.invalid, false",
    "2, *.example.invalid, example.invalid, false",
    "2, p*.example.invalid, pay.example.invalid, false",
    "2, *, localhost, false",
    "2, 127.0.0.1, 127.0.0.1, false",
    "2, *.0.0.1, 127.0.0.1, false",
    "6, localhost, localhost, false",
    "7, 127.0.0.1, 127.0.0.1, true",
    "7, 127.0.0.1, 127.0.0.2, false",
    "7, 127.0.0.1, localhost, false",
    "7, 0:0:0:0:0:0:0:1, [::1], true"
  })
  void matchesAnAlternativeName(int kind, String name, String host, boolean expected) {
    assertThat(ChainValidator.matchesHost(List.of(kind, name), host)).isEqualTo(expected);
  }
}
