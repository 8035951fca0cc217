package io.nereid.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CpuStealTest {
  @ParameterizedTest
  @CsvSource({
    // ticks a second of user time, of softirq time and of steal; expected percent
    "100, 50, 50,  25",
    "400, 0,  0,   0",
    "1,   0,  1,   4",
    "100, 0,  -10, 0",
  })
  void measuresTheStolenShareOfTheDemand(int user, int softirq, int stolen, int expectedPercent) {
    CpuSteal steal = new CpuSteal();
    for (int second = 0; second < 60; second++) {
      steal.addSample(
          "cpu  %d 0 0 %d 7 0 %d %d 0 0"
              .formatted(user * second, 300 * second, softirq * second, 900_000 + stolen * second));
    }
    assertThat(steal.getPercent()).isEqualTo(expectedPercent);
  }
}
