package io.nereid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.runtime.net.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Unpacks the release archive outside the checkout, and runs commands there. */
abstract class ReleaseArchiveFixture {
  record Run(Process process, Path outputFile) {
    String waitForOutput(int expectedExitCode) throws Exception {
      int exitCode = process.waitFor();
      String output = Files.readString(outputFile);
      assertThat(exitCode).as(output).isEqualTo(expectedExitCode);
      return output;
    }

    void waitUntilPrinted(String text) throws Exception {
      while (!Files.readString(outputFile).contains(text)) {
        assertThat(process.waitFor(100, TimeUnit.MILLISECONDS))
            .as(Files.readString(outputFile))
            .isFalse();
      }
    }
  }

  @TempDir Path directory;
  private final List<Process> processes = new ArrayList<>();

  @BeforeEach
  void unpackArchive() throws Exception {
    try (var archives =
        Files.newDirectoryStream(Path.of("target").toAbsolutePath(), "nereid-*.tar.gz")) {
      startProcess("tar -xz --strip-components=1 -f", archives.iterator().next().toString())
          .waitForOutput(0);
    }
  }

  @AfterEach
  void killProcesses() {
    for (Process process : processes) {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly().onExit().join();
    }
  }

  Run startProcess(String words, String... moreArguments) throws IOException {
    Path outputFile = Files.createTempFile(directory, "output", ".txt");
    ProcessBuilder builder =
        new ProcessBuilder(
            Stream.concat(Arrays.stream(words.split(" ")), Arrays.stream(moreArguments)).toList());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    processes.add(
        builder
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start());
    return new Run(processes.getLast(), outputFile);
  }

  Run startNode(NodeId node, String options) throws IOException {
    return startProcess("./nereid node --config deployment/nodes/" + node + options);
  }

  void waitUntilHealthy() throws Exception {
    while (startProcess("./nereid status --cluster deployment/client.json").process().waitFor()
        != 0) {
      Thread.sleep(200);
    }
  }
}
