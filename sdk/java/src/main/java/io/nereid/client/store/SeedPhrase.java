package io.nereid.client.store;

import io.nereid.client.References;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.Domain;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Ranges;
import io.nereid.protocol.core.SigningKey;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A key's seed as the 24 English words of BIP-39, of which the last includes a checksum. A 25th
 * word names the key's home zone, if it has one.
 */
public final class SeedPhrase {
  private static final int SEED_WORD_COUNT = 24;
  private static final int BITS_PER_WORD = 11;
  private static final List<String> WORDS = loadWords();

  private SeedPhrase() {}

  public static String format(SigningKey key) {
    byte[] seed = key.getSeed().toBytes();
    Integer homeZone = key.getHomeZone();
    // The offset is never a multiple of 256, so a phrase that has lost its last word is invalid.
    int checksum =
        Domain.hashEncoded(seed).toBytes()[0] + (homeZone == null ? 0 : 1 + homeZone % 255);
    BigInteger bits =
        new BigInteger(1, seed).shiftLeft(Byte.SIZE).or(BigInteger.valueOf(checksum & 0xff));
    String seedWords =
        IntStream.range(0, SEED_WORD_COUNT)
            .mapToObj(
                i ->
                    WORDS.get(
                        bits.shiftRight((SEED_WORD_COUNT - 1 - i) * BITS_PER_WORD).intValue()
                            & (WORDS.size() - 1)))
            .collect(Collectors.joining(" "));
    return homeZone == null ? seedWords : seedWords + " " + WORDS.get(homeZone);
  }

  /** Ignores letter case and white space. An error names no word, since the words are secret. */
  public static SigningKey parse(String phrase) {
    String[] words =
        References.canonicalize(phrase).toLowerCase(Locale.ROOT).split("[\\s\\p{Z}]+", -1);
    Ranges.require(
        "the seed phrase's word count", words.length, SEED_WORD_COUNT, SEED_WORD_COUNT + 1);
    BigInteger bits = BigInteger.ZERO;
    for (int i = 0; i < SEED_WORD_COUNT; i++) {
      bits = bits.shiftLeft(BITS_PER_WORD).or(BigInteger.valueOf(decodeWord(words, i)));
    }
    SigningKey key =
        new SigningKey(
            Hash.parse("%064x".formatted(bits.shiftRight(Byte.SIZE))),
            words.length == SEED_WORD_COUNT ? null : decodeWord(words, SEED_WORD_COUNT));
    if (!format(key).equals(String.join(" ", words))) {
      throw new MalformedException(
          "the seed phrase's checksum is wrong: a word is mistyped, missing or out of order");
    }
    return key;
  }

  private static int decodeWord(String[] words, int index) {
    int value = Collections.binarySearch(WORDS, words[index]);
    if (value < 0) {
      throw new MalformedException(
          "word " + (index + 1) + " of the seed phrase is not in the BIP-39 list");
    }
    return value;
  }

  private static List<String> loadWords() {
    try (InputStream in = SeedPhrase.class.getResourceAsStream("bip39-english.txt")) {
      return new String(Objects.requireNonNull(in).readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
