package io.nereid.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.codec.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Compares generated text with a checked-in file. {@code -Dnereid.updatePinned=true} rewrites it.
 */
public final class PinnedFiles {
  private PinnedFiles() {}

  /** Pins {@code fields} and the list {@code cases}, with one line for each field and each case. */
  public static void assertCasesMatch(String repositoryPath, Map<String, ?> fields, List<?> cases)
      throws IOException {
    StringBuilder text = new StringBuilder("{\n");
    new TreeMap<>(fields)
        .forEach(
            (name, value) ->
                text.append(
                    "\"%s\": %s,\n".formatted(name, Json.MAPPER.writeValueAsString(value))));
    text.append(
        cases.stream()
            .map(Json.MAPPER::writeValueAsString)
            .collect(Collectors.joining(",\n", "\"cases\": [\n", "\n]\n}\n")));
    assertMatches(repositoryPath, text.toString());
  }

  static void assertMatches(String repositoryPath, String actual) throws IOException {
    Path file = Path.of("../..", repositoryPath);
    if (Boolean.getBoolean("nereid.updatePinned")) {
      Files.writeString(file, actual);
    }
    assertThat(actual).as(repositoryPath + " pins a format").isEqualTo(Files.readString(file));
  }
}
