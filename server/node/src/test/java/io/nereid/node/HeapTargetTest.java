package io.nereid.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapTargetTest {
  @ParameterizedTest
  @CsvSource({"0, 1000", "500, 1000", "1600, 3200", "3600, 4000"})
  void followsTheLiveDataBetweenTheConfiguredTargetAndTheLimit(long liveBytes, long expected) {
    assertThat(HeapTarget.computeTarget(1_000, liveBytes, 0, 4_000)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"500, 1000", "1200, 2400", "5000, 3000"})
  void followsTheAllocationRateUpToThreeQuartersOfTheLimit(long allocatedBytes, long expected) {
    assertThat(HeapTarget.computeTarget(1_000, 100, allocatedBytes, 4_000)).isEqualTo(expected);
  }
}
