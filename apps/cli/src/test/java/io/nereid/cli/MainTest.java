package io.nereid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class MainTest {
  static Set<String> listCommandNames() {
    return Subcommands.listFactories().keySet();
  }

  @ParameterizedTest
  @MethodSource("listCommandNames")
  void everyCommandHasHelp(String name) {
    CommandResult result = CommandResult.runCommand(name, "--help");

    assertThat(result.exitCode()).isZero();
    assertThat(result.out()).contains("Usage: nereid " + name);
  }

  @ParameterizedTest
  @CsvSource({
    "dev --json --block-interval 2, 2, is not a duration",
    "dev --json --zones 0,          1, zone count is 0",
    "simulate --json --seed 1 --runs 0, 1, runs is 0",
    "status --json --cluster absent.json, 1, absent.json does not exist"
  })
  void reportsFailureOnBothStreams(String commandLine, int expectedExitCode, String detail) {
    CommandResult result = CommandResult.runCommand(commandLine.split(" "));

    assertThat(result.readJson(expectedExitCode).at("/error/message").asString()).contains(detail);
    assertThat(result.err()).startsWith("error: ").doesNotContain("\tat ");
  }

  @ParameterizedTest
  @CsvSource({"250ms, PT0.25S", "1.5S, PT1.5S", "10 m, PT10M", "90d, PT2160H"})
  void parsesDuration(String text, Duration expected) {
    assertThat(DurationConverter.parse(text)).isEqualTo(expected);
  }
}
