package io.nereid.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaderTimeoutTest {
  private final LeaderTimeout timeout = new LeaderTimeout();

  @ParameterizedTest
  @CsvSource({"0,8", "1,8", "2,10", "3,11", "7,15", "30,30", "31,8"})
  void risesWithALocalStallButNotWithAnOutage(int lateTicks, int expectedTicks) {
    timeout.tick(lateTicks);
    assertThat(timeout.getTicks()).isEqualTo(expectedTicks);
  }

  @ParameterizedTest
  @CsvSource({"3,1,8", "4,1,10", "7,1,13", "33,1,8", "7,2,8"})
  void risesWhenTheSameLeaderEndsItsSilence(int silenceTicks, int nextTerm, int expectedTicks) {
    timeout.onLeaderMessage(1);
    runTicks(silenceTicks);
    timeout.onLeaderMessage(nextTerm);
    assertThat(timeout.getTicks()).isEqualTo(expectedTicks);
  }

  @ParameterizedTest
  @CsvSource({"9,30", "80,22", "220,8", "1000,8"})
  void decaysToTheMinimum(int tickCount, int expectedTicks) {
    timeout.tick(LeaderTimeout.MAX_TICKS);
    runTicks(tickCount);
    assertThat(timeout.getTicks()).isEqualTo(expectedTicks);
  }

  @ParameterizedTest
  @CsvSource({"1,24", "198,24", "200,11"})
  void risesToAMultipleOfARepeatedStall(int ticksBetweenStalls, int expectedTicks) {
    timeout.tick(2);
    runTicks(ticksBetweenStalls);
    timeout.tick(3);
    assertThat(timeout.getTicks()).isEqualTo(expectedTicks);
  }

  private void runTicks(int tickCount) {
    for (int i = 0; i < tickCount; i++) {
      timeout.tick(0);
    }
  }
}
