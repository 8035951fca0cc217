package io.nereid.client.store;

import io.nereid.client.MisdecodedText;
import io.nereid.crypto.Argon2id;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.SigningKey;
import io.nereid.runtime.config.JsonFiles;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * A wallet's private key as a JSON file, which is all that a restore needs. Exactly one of {@code
 * seed} and {@code encryptedSeed} is present.
 *
 * @param homeZone present exactly in version 2, which releases that ignore a home zone refuse
 */
public record KeyFile(
    int version,
    Hash networkId,
    Address address,
    @Nullable Integer homeZone,
    @Nullable Hash seed,
    @Nullable EncryptedSeed encryptedSeed) {
  public static final String FILE_NAME = "key.json";
  private static final int HOME_ZONE_VERSION = 2;

  /**
   * The seed under ChaCha20-Poly1305, with a key from Argon2id and the address as associated data.
   */
  public record EncryptedSeed(
      int memoryKib, int iterations, int parallelism, Hash salt, Bytes ciphertext) {
    public EncryptedSeed {
      Ranges.require("memory_kib", memoryKib, 8 << 10, 1 << 20);
      Ranges.require("iterations", iterations, 1, 64);
      Ranges.require("parallelism", parallelism, 1, 16);
    }
  }

  public KeyFile {
    Ranges.require("version", version, 1, HOME_ZONE_VERSION);
    if ((homeZone != null) != (version == HOME_ZONE_VERSION)) {
      throw new MalformedException(
          "home_zone is %s in version %d, expected it exactly in version %d"
              .formatted(homeZone, version, HOME_ZONE_VERSION));
    }
    if ((seed == null) == (encryptedSeed == null)) {
      throw new MalformedException("a key file has exactly one of seed and encrypted_seed");
    }
  }

  /** Returns the file for {@code key}, encrypted unless {@code passphrase} is null. */
  public static KeyFile create(
      Hash networkId,
      int zone,
      SigningKey key,
      char @Nullable [] passphrase,
      RandomGenerator random) {
    Address address = new Address(zone, key.getPublicKey());
    Integer homeZone = key.getHomeZone();
    int version = homeZone == null ? 1 : HOME_ZONE_VERSION;
    if (passphrase == null) {
      return new KeyFile(version, networkId, address, homeZone, key.getSeed(), null);
    }
    if (passphrase.length == 0) {
      throw new IllegalArgumentException("the passphrase is empty");
    }
    // The second recommended parameter set of RFC 9106.
    EncryptedSeed plain =
        new EncryptedSeed(
            64 << 10, 3, 4, Hash.generate(random), new Bytes(key.getSeed().toBytes()));
    Bytes ciphertext = new Bytes(runCipher(Cipher.ENCRYPT_MODE, plain, passphrase, address));
    return new KeyFile(
        version,
        networkId,
        address,
        homeZone,
        null,
        new EncryptedSeed(
            plain.memoryKib, plain.iterations, plain.parallelism, plain.salt, ciphertext));
  }

  /** Reads {@code file}, which only its owner may be able to read. */
  public static KeyFile read(Path file) {
    return JsonFiles.readSecret(file, KeyFile.class);
  }

  public void write(Path file) {
    JsonFiles.writeSecret(file, this);
  }

  /** Returns the key. {@code passphrase} is called only if the key is encrypted. */
  public SigningKey unlock(Supplier<char[]> passphrase) {
    return unlock(passphrase, () -> {});
  }

  /**
   * Also runs {@code onWeakKey} if the key was encrypted with a {@link MisdecodedText}, so that
   * other passphrases of the same length open it too.
   */
  public SigningKey unlock(Supplier<char[]> passphrase, Runnable onWeakKey) {
    SigningKey key =
        new SigningKey(
            encryptedSeed == null
                ? Objects.requireNonNull(seed)
                : decryptSeed(encryptedSeed, passphrase.get(), onWeakKey),
            homeZone);
    if (!key.getPublicKey().equals(address.key())) {
      throw new MalformedException(
          "the key file's seed%s does not belong to its address %s"
              .formatted(homeZone == null ? "" : " with home_zone " + homeZone, address));
    }
    return key;
  }

  @Override
  public String toString() {
    return "KeyFile[" + address + "]";
  }

  private Hash decryptSeed(EncryptedSeed encrypted, char[] passphrase, Runnable onWeakKey) {
    try {
      return Hash.fromBytes(runCipher(Cipher.DECRYPT_MODE, encrypted, passphrase, address));
    } catch (IllegalArgumentException e) {
      char[] misdecoded = MisdecodedText.decodeAsAscii(new String(passphrase)).toCharArray();
      if (Arrays.equals(misdecoded, passphrase)) {
        throw e;
      }
      Hash decrypted =
          Hash.fromBytes(runCipher(Cipher.DECRYPT_MODE, encrypted, misdecoded, address));
      onWeakKey.run();
      return decrypted;
    }
  }

  private static byte[] runCipher(
      int mode, EncryptedSeed input, char[] passphrase, Address address) {
    // Keyboards differ in how they compose accented letters.
    byte[] cipherKey =
        new Argon2id(input.memoryKib, input.iterations, input.parallelism)
            .deriveKey(
                Normalizer.normalize(CharBuffer.wrap(passphrase), Normalizer.Form.NFC)
                    .getBytes(StandardCharsets.UTF_8),
                input.salt.toBytes());
    try {
      Cipher cipher = Cipher.getInstance("ChaCha20-Poly1305");
      // Each salt gives a new key that encrypts one message, so a constant nonce is safe.
      cipher.init(
          mode, new SecretKeySpec(cipherKey, "ChaCha20"), new IvParameterSpec(new byte[12]));
      cipher.updateAAD(Address.CUSTOM_CODEC.encode(address));
      return cipher.doFinal(input.ciphertext.array());
    } catch (AEADBadTagException e) {
      throw new IllegalArgumentException(
          "the passphrase for " + address + " is wrong, or its key file is corrupt", e);
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every JDK has ChaCha20-Poly1305", e);
    } finally {
      Arrays.fill(cipherKey, (byte) 0);
    }
  }
}
