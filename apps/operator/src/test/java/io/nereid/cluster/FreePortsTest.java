package io.nereid.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FreePortsTest {
  /** Without reservations, 30 random ranges of 40 ports overlap with a probability above 99%. */
  @Test
  void rangesAreDisjointBeforeAnyNodeListens() {
    IntStream ports =
        IntStream.generate(() -> FreePorts.findRange(40))
            .limit(30)
            .flatMap(first -> IntStream.range(first, first + 40));

    assertThat(ports).doesNotHaveDuplicates();
  }
}
