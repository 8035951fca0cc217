package io.nereid.protocol.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class Base32Test {
  @ParameterizedTest
  @CsvSource({
    "666f6f6261, mzxw6ytb",
    "ffffffffff0000000000, 77777777aaaaaaaa",
    "00443214c74254b635cf84653a56d7c675be77df, abcdefghijklmnopqrstuvwxyz234567"
  })
  void convertsBothWays(String hex, String text) {
    byte[] bytes = HexFormat.of().parseHex(hex);

    assertThat(Base32.encode(bytes)).isEqualTo(text);
    assertThat(Base32.decode(text)).isEqualTo(bytes);
  }
}
