package io.nereid.client.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.SigningKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyFileTest {
  @Test
  void encryptedFileKeepsTheHomeZoneAfterAMove() {
    SigningKey key = SigningKey.generate(new Random(1), 3);
    KeyFile file = KeyFile.create(Hash.ZERO, 5, key, "secret".toCharArray(), new Random(2));

    assertThat(file.version()).isEqualTo(2);
    assertThat(file.unlock("secret"::toCharArray).getHomeZone()).isEqualTo(3);
  }

  @Test
  void encryptsSeedInOwnerOnlyFile(@TempDir Path directory) throws IOException {
    SigningKey key = SigningKey.generate(new Random(1));
    Path file = directory.resolve("key.json");
    KeyFile.create(Hash.ZERO, 3, key, "caf\u00e9".toCharArray(), new Random(2)).write(file);
    KeyFile stored = KeyFile.read(file);

    assertThat(Files.readString(file)).doesNotContain(key.getSeed().toString());
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    assertThat(stored.unlock("cafe\u0301"::toCharArray).getSeed()).isEqualTo(key.getSeed());
    assertThatThrownBy(() -> stored.unlock("cafe"::toCharArray)).hasMessageContaining("passphrase");

    KeyFile otherZone =
        new KeyFile(
            1, Hash.ZERO, new Address(4, key.getPublicKey()), null, null, stored.encryptedSeed());
    assertThatThrownBy(() -> otherZone.unlock("caf\u00e9"::toCharArray))
        .hasMessageContaining("corrupt");
  }
}
