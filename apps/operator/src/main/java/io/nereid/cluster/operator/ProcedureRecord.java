package io.nereid.cluster.operator;

import io.nereid.cluster.deploy.Deployment;
import io.nereid.runtime.config.JsonFiles;
import io.nereid.runtime.config.SecretFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;

/**
 * What a procedure set out to do. It is written before the first irreversible step and deleted
 * after the last, so that a repeated command finishes that work instead of starting it again.
 */
public record ProcedureRecord<T>(Path file, Class<T> type) {
  public static <T> ProcedureRecord<T> of(Deployment deployment, String name, Class<T> type) {
    return new ProcedureRecord<>(
        deployment.path().resolve("operator/unfinished/" + name + ".json"), type);
  }

  public Optional<T> findUnfinished() {
    return Files.exists(file) ? Optional.of(JsonFiles.read(file, type)) : Optional.empty();
  }

  /** Returns the time since the last {@link #recordStart} of an unfinished procedure. */
  public Duration getAge() {
    return Duration.ofMillis(System.currentTimeMillis() - file.toFile().lastModified());
  }

  public void recordStart(T intent) {
    SecretFiles.createDirectories(file.resolveSibling(""));
    JsonFiles.write(file, intent);
  }

  public void recordCompletion() {
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
