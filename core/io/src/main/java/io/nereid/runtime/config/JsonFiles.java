package io.nereid.runtime.config;

import io.nereid.protocol.codec.Json;
import io.nereid.protocol.codec.MalformedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;

/** Configuration files in JSON. Errors name the file. */
public final class JsonFiles {
  private JsonFiles() {}

  public static <T> T read(Path file, Class<T> type) {
    return decode(file, () -> Json.decode(readBytes(file), type));
  }

  /** Rejects unknown fields, for a file that people edit: a misspelt one would get its default. */
  public static <T> T readStrictly(Path file, Class<T> type) {
    return decode(file, () -> Json.decodeStrictly(readBytes(file), type));
  }

  public static <T> T readSecret(Path file, Class<T> type) {
    return decode(file, () -> Json.decode(SecretFiles.read(file), type));
  }

  public static void write(Path file, Object value) {
    SecretFiles.writePublic(file, encode(value));
  }

  public static void writeSecret(Path file, Object value) {
    SecretFiles.write(file, encode(value));
  }

  private static byte[] encode(Object value) {
    return (Json.toPrettyString(value) + "\n").getBytes(StandardCharsets.UTF_8);
  }

  private static byte[] readBytes(Path file) {
    try {
      return Files.readAllBytes(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static <T> T decode(Path file, Supplier<T> decoder) {
    try {
      return decoder.get();
    } catch (MalformedException e) {
      throw new MalformedException(file + ": " + e.getMessage());
    }
  }
}
