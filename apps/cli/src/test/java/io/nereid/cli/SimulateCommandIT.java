package io.nereid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.codec.Json;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** {@code nereid simulate} in fresh JVMs, whose hash seeds and identity hashes differ. */
class SimulateCommandIT {
  @Test
  void replaysSeedsExactlyInAnotherJvmAndWithAnotherThreadCount() throws Exception {
    JsonNode report = runSeeds(1);

    assertThat(report.get("run_count").asLong()).isEqualTo(6);
    assertThat(report.get("coverage").get("payment.final").asLong()).isPositive();
    assertThat(runSeeds(2)).isEqualTo(report);
  }

  private static JsonNode runSeeds(int threadCount) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
    command.add("simulate");
    command.addAll(List.of("--json", "--seed=100", "--runs=6", "--threads=" + threadCount));
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    byte[] output = process.getInputStream().readAllBytes();
    assertThat(process.waitFor()).isZero();
    return Json.MAPPER.readTree(output);
  }
}
