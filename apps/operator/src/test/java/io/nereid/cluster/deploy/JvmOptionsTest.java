package io.nereid.cluster.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.core.Genesis;
import io.nereid.runtime.net.NodeId;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JvmOptionsTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 48, Genesis.MAX_ZONES})
  void jvmStartsWithAWatchtowersOptions(int zoneCount, @TempDir Path directory) throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("options"),
            JvmOptions.formatOptions(NodeId.Role.WATCHTOWER, zoneCount));
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();

    Process process =
        new ProcessBuilder(java, "@" + file, "-version").redirectErrorStream(true).start();

    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
