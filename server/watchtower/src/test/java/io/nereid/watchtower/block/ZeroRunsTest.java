package io.nereid.watchtower.block;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nereid.protocol.codec.MalformedException;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class ZeroRunsTest {
  @Test
  void everyRangeIsRestoredAndStaysWithinTheBound() {
    RandomGenerator random = new SplittableRandom(1);
    for (int round = 0; round < 5_000; round++) {
      byte[] source = new byte[random.nextInt(round % 50 == 0 ? 50_000 : 700)];
      random.nextBytes(source);
      for (int runCount = random.nextInt(12); runCount > 0 && source.length > 0; runCount--) {
        int start = random.nextInt(source.length);
        int length = random.nextInt(1 << random.nextInt(1, 16));
        Arrays.fill(source, start, Math.min(source.length, start + length), (byte) 0);
      }
      int from = random.nextInt(source.length / 8 + 1);
      int to = source.length - random.nextInt(source.length / 8 + 1);
      byte[] packed = new byte[ZeroRuns.computeMaxBytes(to - from, 1)];

      int end = ZeroRuns.pack(source, from, to, packed, 0);

      assertThat(ZeroRuns.unpack(packed, 0, end)).isEqualTo(Arrays.copyOfRange(source, from, to));
    }
  }

  @Test
  void booksOfZerosTakeTwoTokens() {
    assertThat(ZeroRuns.pack(new byte[12_300], 0, 12_300, new byte[200], 0)).isEqualTo(4);
  }

  @Test
  void truncatedTokenIsRejected() {
    assertThatThrownBy(() -> ZeroRuns.unpack(new byte[] {5, 0, 1}, 0, 3))
        .isInstanceOf(MalformedException.class);
  }
}
