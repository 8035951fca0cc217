package io.nereid.runtime.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class DirectoryLockTest {
  /** Prints whether it could lock its argument. */
  static final class Contender {
    private Contender() {}

    static void main(String[] arguments) throws IOException {
      System.out.print(DirectoryLock.tryAcquire(Path.of(arguments[0])).isPresent());
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void staysLockedWhenItsOwnerCopiesTheDirectory(@TempDir Path original, @TempDir Path copy)
      throws IOException, InterruptedException {
    try (var _ = DirectoryLock.acquire(original)) {
      Files.copy(original.resolve("lock"), copy.resolve("lock"));

      assertThat(runContender(original)).isEqualTo("false");
      assertThat(runContender(copy)).isEqualTo("true");
    }
    // The first contender exits without closing its lock.
    assertThat(runContender(original)).isEqualTo("true");
    assertThat(runContender(original)).isEqualTo("true");
  }

  /** After a reboot or in a new container, the id of a killed owner may be any of these. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void ignoresAStaleOwnerWhoseIdBelongsToAThreadOfThisProcess(@TempDir Path directory)
      throws IOException {
    for (String threadId : new File("/proc/self/task").list()) {
      Files.writeString(directory.resolve("lock"), threadId);

      assertThatCode(() -> DirectoryLock.acquire(directory).close()).doesNotThrowAnyException();
    }
  }

  private static String runContender(Path directory) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                System.getProperty("java.home") + "/bin/java",
                "-cp",
                System.getProperty("java.class.path"),
                Contender.class.getName(),
                directory.toString())
            .start();
    process.waitFor();
    return new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }
}
