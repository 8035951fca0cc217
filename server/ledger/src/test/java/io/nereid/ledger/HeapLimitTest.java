package io.nereid.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A contract that is larger than its process's heap. */
class HeapLimitTest {
  private static final int HEAP_BYTES = 32 << 20;

  @Test
  void growsPastTheHeapAndLoadsItsSnapshot(@TempDir Path directory)
      throws IOException, InterruptedException {
    assertThat(runBenchmark(directory.toString(), "20000", "1500000", "20000"))
        .contains("20,000 exits", "0 open exits");
    assertThat(Files.size(directory.resolve(ContractSnapshotFile.NAME))).isGreaterThan(HEAP_BYTES);

    assertThat(runBenchmark(directory.toString())).contains("Loaded block");
  }

  private static String runBenchmark(String... arguments) throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + HEAP_BYTES,
                "-Duser.language=en",
                "-cp",
                System.getProperty("java.class.path"),
                CapacityBenchmark.class.getName()));
    command.addAll(List.of(arguments));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
