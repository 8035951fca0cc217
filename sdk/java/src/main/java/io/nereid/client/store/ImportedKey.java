package io.nereid.client.store;

import io.nereid.client.References;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.config.KeyFiles;
import io.nereid.runtime.config.SecretFiles;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A key from a file of any format that docs/payments.md lists.
 *
 * @param keyFile present if the format is a wallet's, which also names the network and the zone
 */
public record ImportedKey(SigningKey key, @Nullable KeyFile keyFile) {
  /**
   * Reads {@code path}, which may be a wallet's directory. Only an encrypted key needs {@code
   * unlocker}.
   */
  public static ImportedKey read(Path path, Function<KeyFile, SigningKey> unlocker) {
    Path file = Files.isDirectory(path) ? path.resolve(KeyFile.FILE_NAME) : path;
    String text =
        References.canonicalize(new String(SecretFiles.read(file), StandardCharsets.UTF_8));
    if (text.startsWith("{")) {
      if (text.contains("\"public_key\"")) {
        return new ImportedKey(KeyFiles.read(file), null);
      }
      KeyFile keyFile = KeyFile.read(file);
      return new ImportedKey(unlocker.apply(keyFile), keyFile);
    }
    try {
      return new ImportedKey(
          text.matches("\\p{XDigit}{64}")
              ? new SigningKey(Hash.parse(text))
              : SeedPhrase.parse(text),
          null);
    } catch (MalformedException e) {
      throw new MalformedException(file + ": " + e.getMessage());
    }
  }
}
