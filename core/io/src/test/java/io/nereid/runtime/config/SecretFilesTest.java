package io.nereid.runtime.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretFilesTest {
  @Test
  void writesOwnerOnlyAndRefusesAReadableFile(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("key"), "previous");
    SecretFiles.write(file, new byte[] {1});
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    assertThat(SecretFiles.read(file)).containsExactly(1);

    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r-----"));
    assertThatThrownBy(() -> SecretFiles.read(file))
        .hasMessageContainingAll(file.toString(), "rw-r-----");
  }

  @Test
  void concurrentWritersSurviveTheDeletionOfTheirTemporaryFiles(@TempDir Path directory) {
    Path file = directory.resolve("key");
    Runnable writeRepeatedly =
        () -> IntStream.range(0, 30).forEach(_ -> SecretFiles.write(file, new byte[] {1, 2}));

    try (ExecutorService executor = Executors.newFixedThreadPool(3)) {
      Stream.generate(() -> CompletableFuture.runAsync(writeRepeatedly, executor))
          .limit(3)
          .toList()
          .forEach(CompletableFuture::join);
    }

    assertThat(SecretFiles.read(file)).containsExactly(1, 2);
    assertThat(directory.toFile().list()).containsExactly("key");
  }

  @Test
  void readsASecretAsKubernetesMountsIt(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("key"), "secret");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("r--r-----"));
    assertThat(SecretFiles.read(file)).asString().isEqualTo("secret");

    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("r--r--r--"));
    assertThatThrownBy(() -> SecretFiles.read(file)).hasMessageContaining("r--r--r--");
  }
}
