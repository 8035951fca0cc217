package io.nereid.runtime.config;

import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.SigningKey;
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

  public static @Nullable Integer findLogGeneration(Path file) {
    return JsonFiles.readSecret(file, Content.class).logGeneration;
  }

  /** Returns whether a zone's key was written for a group to which the zone moves. */
  public static boolean isMoved(Path file) {
    return Objects.equals(JsonFiles.readSecret(file, Content.class).moved, true);
  }

  public static SigningKey read(Path file) {
    Content content = JsonFiles.readSecret(file, Content.class);
    Ranges.require(file + ": version", content.version, VERSION, VERSION);
    SigningKey key = new SigningKey(content.seed);
    if (!key.getPublicKey().equals(content.publicKey)) {
      throw new MalformedException(file + ": seed does not match public_key " + content.publicKey);
    }
    return key;
  }
}
