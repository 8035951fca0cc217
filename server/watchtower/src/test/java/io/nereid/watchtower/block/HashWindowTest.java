package io.nereid.watchtower.block;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.core.Hash;
import org.junit.jupiter.api.Test;

class HashWindowTest {
  @Test
  void keepsExactlyItsRangeWhileItWrapsAndGrows() {
    long startHeight = (1L << 40) + 5;
    HashWindow window = new HashWindow(startHeight, createHash(startHeight));
    for (long height = startHeight + 1; height < startHeight + 300; height++) {
      long firstHeight = (startHeight + height) / 2;
      window.append(createHash(height));
      window.removeBelow(firstHeight);
      assertThat(window.findHash(firstHeight - 1)).isNull();
      assertThat(window.findHash(height + 1)).isNull();
      for (long kept = firstHeight; kept <= height; kept++) {
        assertThat(window.findHash(kept)).isEqualTo(createHash(kept));
      }
    }
  }

  private static Hash createHash(long height) {
    return new Hash(height, height + 1, height + 2, height + 3);
  }
}
