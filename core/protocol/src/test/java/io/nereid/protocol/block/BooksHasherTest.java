package io.nereid.protocol.block;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.core.Int128;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class BooksHasherTest {
  @Test
  void matchesTheHashOfTheFullEncoding() {
    RandomGenerator random = new SplittableRandom(1);
    BooksHasher hasher = new BooksHasher();
    for (int zoneCount : new int[] {1, 48, 49}) {
      List<LinkTotals> peers = new ArrayList<>(Books.createEmpty(zoneCount).peers());
      for (int amount = 1; amount < 200; amount++) {
        int zone = random.nextInt(zoneCount);
        peers.set(
            zone,
            random.nextBoolean()
                ? peers.get(zone).addSent(amount)
                : peers.get(zone).addReceived(amount));
        Books books =
            new Books(
                Int128.of(random.nextLong()),
                Int128.of(amount),
                LinkTotals.ZERO.addSent(amount),
                List.copyOf(peers));

        assertThat(hasher.computeHash(books)).isEqualTo(books.computeHash());
      }
    }
  }
}
