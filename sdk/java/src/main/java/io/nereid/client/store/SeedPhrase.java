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

/** A key's seed as the 24 English words of BIP-39, of which the last includes a checksum. */
public final class SeedPhrase {
  private static final int WORD_COUNT = 24;
  private static final int BITS_PER_WORD = 11;
  private static final List<String> WORDS = loadWords();

  private SeedPhrase() {}

  public static String format(SigningKey key) {
    byte[] seed = key.getSeed().toBytes();
    BigInteger bits =
        new BigInteger(1, seed)
            .shiftLeft(Byte.SIZE)
            .or(BigInteger.valueOf(Domain.hashEncoded(seed).toBytes()[0] & 0xff));
    return IntStream.range(0, WORD_COUNT)
        .mapToObj(
            i ->
                WORDS.get(
                    bits.shiftRight((WORD_COUNT - 1 - i) * BITS_PER_WORD).intValue()
                        & (WORDS.size() - 1)))
        .collect(Collectors.joining(" "));
  }

  /** Ignores letter case and white space. An error names no word, since the words are secret. */
  public static SigningKey parse(String phrase) {
    String[] words =
        References.canonicalize(phrase).toLowerCase(Locale.ROOT).split("[\\s\\p{Z}]+", -1);
    Ranges.require("the seed phrase's word count", words.length, WORD_COUNT, WORD_COUNT);
    BigInteger bits = BigInteger.ZERO;
    for (int i = 0; i < words.length; i++) {
      int index = Collections.binarySearch(WORDS, words[i]);
      if (index < 0) {
        throw new MalformedException(
            "word " + (i + 1) + " of the seed phrase is not in the BIP-39 list");
      }
      bits = bits.shiftLeft(BITS_PER_WORD).or(BigInteger.valueOf(index));
    }
    SigningKey key = new SigningKey(Hash.parse("%064x".formatted(bits.shiftRight(Byte.SIZE))));
    if (!format(key).equals(String.join(" ", words))) {
      throw new MalformedException(
          "the seed phrase's checksum is wrong: a word is mistyped or out of order");
    }
    return key;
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
