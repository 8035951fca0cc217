package io.nereid.runtime.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.core.SigningKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyFilesTest {
  @TempDir private Path directory;

  /** The source of a move reads a zone's key while the operator deletes it. */
  @Test
  void zoneKeyIsWholeOrMissingWhileItIsDeleted() throws IOException {
    Path file = directory.resolve("signing-0-zone-3.key");
    SigningKey key = SigningKey.generate(new SplittableRandom(1));
    for (int round = 0; round < 100; round++) {
      KeyFiles.write(file, key, 2, true);
      assertThat(KeyFiles.findZoneKey(file)).isNotNull();
      CompletableFuture<?> reads =
          CompletableFuture.runAsync(
              () -> {
                for (KeyFiles.ZoneKey found = KeyFiles.findZoneKey(file);
                    found != null;
                    found = KeyFiles.findZoneKey(file)) {
                  assertThat(found.signingKey().getPublicKey()).isEqualTo(key.getPublicKey());
                  assertThat(found.logGeneration()).isEqualTo(2);
                  assertThat(found.isMoved()).isTrue();
                }
              });
      Files.delete(file);
      reads.join();
    }
  }
}
