package io.nereid.watchtower.block;

import io.nereid.protocol.core.Hash;
import org.jspecify.annotations.Nullable;

/**
 * The hashes of consecutive blocks, in a circular array. As objects, they would live just long
 * enough for the collector to copy and promote them.
 */
public final class HashWindow {
  private static final int WORDS_PER_HASH = Hash.BYTES / Long.BYTES;

  /** Its length is a power of two. */
  private long[] words = new long[16 * WORDS_PER_HASH];

  private long firstHeight;
  private long nextHeight;

  public HashWindow(long height, Hash hash) {
    firstHeight = height;
    nextHeight = height;
    append(hash);
  }

  public @Nullable Hash findHash(long height) {
    if (height < firstHeight || height >= nextHeight) {
      return null;
    }
    int offset = getOffset(words, height);
    return new Hash(words[offset], words[offset + 1], words[offset + 2], words[offset + 3]);
  }

  public void append(Hash hash) {
    if ((nextHeight - firstHeight) * WORDS_PER_HASH == words.length) {
      long[] grown = new long[2 * words.length];
      for (long height = firstHeight; height < nextHeight; height++) {
        System.arraycopy(
            words, getOffset(words, height), grown, getOffset(grown, height), WORDS_PER_HASH);
      }
      words = grown;
    }
    int offset = getOffset(words, nextHeight++);
    words[offset] = hash.word0();
    words[offset + 1] = hash.word1();
    words[offset + 2] = hash.word2();
    words[offset + 3] = hash.word3();
  }

  public void removeBelow(long height) {
    firstHeight = Math.max(firstHeight, height);
  }

  private static int getOffset(long[] array, long height) {
    return (int) (height * WORDS_PER_HASH) & (array.length - 1);
  }
}
