package io.nereid.runtime.config;

import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.SigningKey;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Files that hold one unencrypted {@link SigningKey}, readable by their owner only. */
public final class KeyFiles {
  private static final int VERSION = 1;

  private record Content(
      int version,
      PublicKey publicKey,
      Hash seed,
      @Nullable Integer logGeneration,
      @Nullable Boolean moved) {}

  /**
   * A zone's key.
   *
   * @param logGeneration null in a file of the first release
   * @param isMoved whether it was written for a group to which the zone moves
   */
  public record ZoneKey(SigningKey signingKey, @Nullable Integer logGeneration, boolean isMoved) {}

  private KeyFiles() {}

  public static void write(Path file, SigningKey key) {
    JsonFiles.writeSecret(
        file, new Content(VERSION, key.getPublicKey(), key.getSeed(), null, null));
  }

  /** Writes a zone's key with the generation of the group's log for which it signs. */
  public static void write(Path file, SigningKey key, int logGeneration, boolean isMoved) {
    JsonFiles.writeSecret(
        file,
        new Content(
            VERSION, key.getPublicKey(), key.getSeed(), logGeneration, isMoved ? true : null));
  }

  /** Returns null if the file does not exist. A zone's key is deleted while its replicas run. */
  public static @Nullable ZoneKey findZoneKey(Path file) {
    Content content;
    try {
      content = JsonFiles.readSecret(file, Content.class);
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof NoSuchFileException) {
        return null;
      }
      throw e;
    }
    return new ZoneKey(
        toKey(file, content), content.logGeneration, Objects.equals(content.moved, true));
  }

  public static SigningKey read(Path file) {
    return toKey(file, JsonFiles.readSecret(file, Content.class));
  }

  private static SigningKey toKey(Path file, Content content) {
    Ranges.require(file + ": version", content.version, VERSION, VERSION);
    SigningKey key = new SigningKey(content.seed);
    if (!key.getPublicKey().equals(content.publicKey)) {
      throw new MalformedException(file + ": seed does not match public_key " + content.publicKey);
    }
    return key;
  }
}
