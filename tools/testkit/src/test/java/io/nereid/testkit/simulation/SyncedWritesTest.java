package io.nereid.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class SyncedWritesTest {
  @Test
  void matchesARunOfZerosOnlyAsItselfOrAsOneToken() {
    assertThat(createMatcher("abc\0\0\0def"))
        .accepts("-abc\0\0\0def-", "-abc\n\1def-")
        .rejects("abcdef", "abc-----def", "def--abc", "abc--de");
  }

  @Test
  void matchesAShortRunOfZerosExactly() {
    assertThat(createMatcher("abc\0\0def")).accepts("abc\0\0def").rejects("abc--def");
  }

  @Test
  void matchesWithoutARunOfZerosAtTheEnd() {
    assertThat(createMatcher("abc\0\0")).accepts("-abc").rejects("-ab");
  }

  private static Predicate<String> createMatcher(String content) {
    return SyncedWrites.createPackedMatcher(content.getBytes(StandardCharsets.ISO_8859_1));
  }
}
