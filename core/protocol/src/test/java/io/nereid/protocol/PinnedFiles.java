package io.nereid.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Compares generated text with a checked-in file. {@code -Dnereid.updatePinned=true} rewrites it.
 */
final class PinnedFiles {
  private PinnedFiles() {}

  static void assertMatches(String repositoryPath, String actual) throws IOException {
    Path file = Path.of("../..", repositoryPath);
    if (Boolean.getBoolean("nereid.updatePinned")) {
      Files.writeString(file, actual);
    }
    assertThat(actual).as(repositoryPath + " pins a format").isEqualTo(Files.readString(file));
  }
}
