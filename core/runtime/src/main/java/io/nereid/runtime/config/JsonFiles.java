package io.nereid.runtime.config;

import io.nereid.protocol.codec.Json;
import io.nereid.protocol.codec.MalformedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** Configuration files in JSON. Errors name the file. */
public final class JsonFiles {
  private JsonFiles() {}

  public static <T> T read(Path file, Class<T> type) {
    try {
      return decode(file, Files.readAllBytes(file), type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static <T> T readSecret(Path file, Class<T> type) {
    return decode(file, SecretFiles.read(file), type);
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

  private static <T> T decode(Path file, byte[] json, Class<T> type) {
    try {
      return Json.decode(json, type);
    } catch (MalformedException e) {
      throw new MalformedException(file + ": " + e.getMessage());
    }
  }
}
