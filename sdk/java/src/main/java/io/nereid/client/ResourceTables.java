package io.nereid.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;

/** Reads the word lists among this package's resources. */
final class ResourceTables {
  private ResourceTables() {}

  /** Returns the lines of the resource {@code name}, without its comments. */
  static List<String> readLines(String name) {
    try (InputStream input =
        Objects.requireNonNull(ResourceTables.class.getResourceAsStream(name))) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> !line.startsWith("#"))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
