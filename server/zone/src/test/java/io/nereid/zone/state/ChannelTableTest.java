package io.nereid.zone.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.core.Address;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChannelTableTest {
  private final ChannelTable table = new ChannelTable(1, List.of(), 0);

  /** The last period is longer than the test, so no worker runs. */
  @ParameterizedTest
  @ValueSource(ints = {1, 300, 100_000})
  void theDigestDependsOnlyOnTheRows(int workerPeriod) {
    SplittableRandom random = new SplittableRandom(1);
    for (int count = 1; count <= 30_000; count++) {
      writeChannel(table, random.nextBoolean() ? 0 : random.nextInt(5_000), count);
      if (count % workerPeriod == 0) {
        Objects.requireNonNull(table.takeDigestWork(1)).run();
      }
    }

    ChannelTable loaded = new ChannelTable(2, copyPages(), table.size());
    assertThat(table.getChecksum()).isEqualTo(loaded.getChecksum());
    for (ExecutionRules rules : ExecutionRules.values()) {
      assertThat(table.getDigest(rules)).isEqualTo(loaded.getDigest(rules));
    }
  }

  @Test
  void theChecksumDetectsEveryFlippedBitAndSwappedRows() {
    writeChannel(table, 0, 1);
    writeChannel(table, 1, 2);
    for (int bit = 0; bit < 2 * Channel.ROW_BYTES * Byte.SIZE; bit++) {
      List<byte[]> pages = copyPages();
      pages.getFirst()[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      assertThat(new ChannelTable(1, pages, 2).getChecksum()).isNotEqualTo(table.getChecksum());
    }

    ChannelTable swapped = new ChannelTable(1, List.of(), 0);
    writeChannel(swapped, 1, 2);
    writeChannel(swapped, 0, 1);
    assertThat(swapped.getChecksum()).isNotEqualTo(table.getChecksum());
  }

  private static void writeChannel(ChannelTable target, int keyIndex, long paidOut) {
    Address address = new Address(0, new PublicKey(new Hash(keyIndex, 0, 0, 0)));
    target.put(Channel.createEmpty(Hash.ZERO, address).withExit(Int128.of(paidOut)));
  }

  private List<byte[]> copyPages() {
    PageSnapshot snapshot = table.openSnapshot();
    List<byte[]> pages =
        IntStream.range(0, snapshot.getPageCount()).mapToObj(snapshot::readPage).toList();
    snapshot.close();
    return pages;
  }
}
