package io.nereid.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class KeyTableCacheTest {
  private final KeyTableCache cache = new KeyTableCache(1);
  private final PointTable table = new PointTable(8);
  private final byte[] firstKey = {1};
  private final byte[] secondKey = {2};

  @Test
  void admitsAKeyAfterTwoConsecutiveMisses() {
    assertThat(cache.recordMiss(firstKey)).isFalse();
    assertThat(cache.recordMiss(secondKey)).isFalse();
    assertThat(cache.recordMiss(secondKey)).isTrue();
  }

  @Test
  void retainsAKeyThatAlternatesWithAnother() {
    cache.put(firstKey, table);
    for (int i = 0; i < 3; i++) {
      assertThat(cache.get(secondKey)).isNull();
      assertThat(cache.recordMiss(secondKey)).isFalse();
      assertThat(cache.get(firstKey)).isSameAs(table);
    }
  }

  @Test
  void copiesTheKey() {
    cache.put(firstKey, table);
    firstKey[0] = secondKey[0];
    assertThat(cache.get(secondKey)).isNull();
  }
}
