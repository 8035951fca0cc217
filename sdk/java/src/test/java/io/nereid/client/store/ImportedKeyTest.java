package io.nereid.client.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.config.KeyFiles;
import io.nereid.runtime.config.SecretFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class ImportedKeyTest {
  /** A test vector of BIP-39. */
  private static final String PHRASE =
      "legal winner thank year wave sausage worth useful ".repeat(2)
          + "legal winner thank year wave sausage worth title";

  private static final SigningKey KEY = new SigningKey(Hash.parse("7f".repeat(32)));

  @TempDir Path directory;

  @Test
  void readsEveryFormat() {
    assertThat(SeedPhrase.format(KEY)).isEqualTo(PHRASE);
    assertThat(readText("\ufeff" + PHRASE.toUpperCase(Locale.ROOT).replace(" ", " \r\n")))
        .isEqualTo(KEY.getSeed());
    assertThat(readText(KEY.getSeed() + "\n")).isEqualTo(KEY.getSeed());
    KeyFiles.write(directory.resolve("treasury.key"), KEY);
    assertThat(readFile(directory.resolve("treasury.key"))).isEqualTo(KEY.getSeed());
    KeyFile.create(Hash.ZERO, 1, KEY, null, new SecureRandom())
        .write(directory.resolve("key.json"));
    assertThat(readFile(directory)).isEqualTo(KEY.getSeed());
  }

  @Test
  void readsSharedVectors() throws IOException {
    JsonNode vectors = Json.MAPPER.readTree(Path.of("../../test-vectors/keys.json").toFile());
    for (JsonNode vector : vectors.get("keys")) {
      KeyFile file = Json.MAPPER.treeToValue(vector.get("key_file"), KeyFile.class);
      SigningKey key = importText(vector.get("key_file").toString());
      String phrase = vector.get("phrase").asString();

      assertThat(
              KeyFile.create(
                  file.networkId(), file.address().zone(), key, null, new SecureRandom()))
          .isEqualTo(file);
      assertThat(SeedPhrase.format(key)).isEqualTo(phrase);
      assertThat(importText(phrase).getPublicKey()).isEqualTo(file.address().key());
      assertThat(importText(phrase).getHomeZone()).isEqualTo(file.homeZone());
    }
    for (JsonNode invalid : vectors.get("invalid")) {
      JsonNode content = invalid.get("content");
      assertThatThrownBy(
              () -> importText(content.isString() ? content.asString() : content.toString()))
          .hasMessageContaining(invalid.get("error").asString());
    }
  }

  @Test
  void rejectsMistypedPhrase() {
    assertThatThrownBy(() -> readText(PHRASE.replaceFirst("thank", "thunk")))
        .hasMessageContaining("word 3");
    assertThatThrownBy(() -> readText(PHRASE.replaceFirst("year", "yard")))
        .hasMessageContaining("checksum");
    assertThatThrownBy(() -> readText(PHRASE.replaceFirst("year ", "")))
        .hasMessageContaining("word count is 23");
  }

  @Test
  void opensKeyWhosePassphraseWasMisdecoded() {
    KeyFile file =
        KeyFile.create(Hash.ZERO, 0, KEY, "M\ufffd\ufffdrz".toCharArray(), new SecureRandom());
    AtomicBoolean isWeak = new AtomicBoolean();

    assertThat(file.unlock("M\u00e4rz"::toCharArray, () -> isWeak.set(true)).getSeed())
        .isEqualTo(KEY.getSeed());
    assertThat(isWeak).isTrue();
  }

  private Hash readText(String text) {
    return importText(text).getSeed();
  }

  private SigningKey importText(String text) {
    Path file = directory.resolve("key.txt");
    SecretFiles.write(file, text.getBytes(StandardCharsets.UTF_8));
    return ImportedKey.read(file, keyFile -> keyFile.unlock(() -> new char[0])).key();
  }

  private static Hash readFile(Path path) {
    return ImportedKey.read(path, file -> file.unlock(() -> new char[0])).key().getSeed();
  }
}
