package io.nereid.watchtower.history.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PointerTableTest {
  private static final int MAX_SLOTS = 1 << 12;

  @Test
  void fullTableKeepsTheNewestChannels() {
    PointerTable table = new PointerTable(1, MAX_SLOTS, _ -> true);
    long channelCount = 10 * MAX_SLOTS;

    LongStream.rangeClosed(1, channelCount).forEach(it -> table.setPointer(createKey(it), it));

    assertThat(LongStream.rangeClosed(1, channelCount).map(it -> table.getPointer(createKey(it))))
        .filteredOn(pointer -> pointer != RecordRing.NO_RECORD)
        .hasSizeLessThan(MAX_SLOTS)
        .containsAll(LongStream.rangeClosed(channelCount - 1_000, channelCount).boxed().toList());
  }

  private static PublicKey createKey(long index) {
    return new PublicKey(new Hash(index, 1, 2, 3));
  }
}
