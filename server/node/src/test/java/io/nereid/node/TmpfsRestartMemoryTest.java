package io.nereid.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.protocol.codec.Bytes;
import io.nereid.runtime.RestartMemory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class TmpfsRestartMemoryTest {
  private static final Bytes FIRST = Bytes.parse("010203");
  private static final Bytes SECOND = new Bytes(new byte[RestartMemory.MAX_VALUE_BYTES]);

  /** Longer than the resolution of a file's change time. */
  private static final int CLOCK_TICK_MILLIS = 50;

  private final Path file = TmpfsRestartMemory.DIRECTORY.resolve("nereid-" + UUID.randomUUID());

  @AfterEach
  void deleteFile() throws IOException {
    Files.deleteIfExists(file);
  }

  @Test
  void returnsTheLastValueAfterEachOpen() throws Exception {
    assertThat(replaceValue(FIRST)).isEqualTo(Bytes.EMPTY);
    assertThat(replaceValue(SECOND)).isEqualTo(FIRST);
    assertThat(replaceValue(Bytes.EMPTY)).isEqualTo(SECOND);
    assertThat(replaceValue(FIRST)).isEqualTo(Bytes.EMPTY);
  }

  @Test
  void ignoresAFileThatWasRestoredFromABackup() throws Exception {
    replaceValue(FIRST);
    byte[] backup = Files.readAllBytes(file);
    assertThat(replaceValue(SECOND)).isEqualTo(FIRST);
    Files.write(file, backup);

    assertThat(replaceValue(FIRST)).isEqualTo(Bytes.EMPTY);
  }

  @Test
  void ignoresATruncatedFile() throws Exception {
    Files.write(file, new byte[] {1, 2, 3});

    assertThat(replaceValue(FIRST)).isEqualTo(Bytes.EMPTY);
    assertThat(replaceValue(FIRST)).isEqualTo(FIRST);
  }

  @Test
  void refusesAnotherFileSystem() {
    assertThatThrownBy(() -> TmpfsRestartMemory.open(Path.of("/proc/nereid")))
        .hasMessageContaining("is proc, expected tmpfs");
  }

  @Test
  void refusesASymbolicLink(@TempDir Path directory) throws IOException {
    Path linkTarget = directory.resolve("target");
    Files.createSymbolicLink(file, linkTarget);

    assertThatThrownBy(() -> TmpfsRestartMemory.open(file)).isInstanceOf(IOException.class);
    assertThat(linkTarget).doesNotExist();
  }

  private Bytes replaceValue(Bytes value) throws IOException, InterruptedException {
    try (TmpfsRestartMemory memory = TmpfsRestartMemory.open(file)) {
      Bytes prior = memory.read();
      Thread.sleep(CLOCK_TICK_MILLIS);
      memory.write(value);
      return prior;
    }
  }
}
