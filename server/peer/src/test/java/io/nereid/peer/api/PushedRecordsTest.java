package io.nereid.peer.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PushedRecordsTest {
  private final PushedRecords.Pool pool = new PushedRecords.Pool();

  @Test
  void stalledStreamsLoseTheirRecordsToOthers() {
    List<PushedRecords> stalled =
        Stream.generate(() -> new PushedRecords(pool)).limit(100).toList();
    for (PushedRecords records : stalled) {
      for (long sequence = 1; sequence <= 1_000; sequence++) {
        records.add(sequence, "credit");
      }
    }
    PushedRecords live = new PushedRecords(pool);
    live.add(1, "credit");

    assertThat(live.takeFrom(1)).hasSize(1);
    assertThat(stalled.stream().mapToInt(records -> records.takeFrom(1).size()).sum())
        .isBetween(1, PushedRecords.Pool.MAX_TOTAL_RECORDS);
  }

  @Test
  void recordsCountUntilTheyAreEncoded() {
    PushedRecords records = new PushedRecords(pool);
    long sequence = 1;
    for (; sequence <= PushedRecords.Pool.MAX_TOTAL_RECORDS; sequence++) {
      records.add(sequence, "credit");
      assertThat(records.takeFrom(sequence)).hasSize(1);
    }

    records.add(sequence, "credit");
    assertThat(records.takeFrom(sequence)).isEmpty();
    records.release(1);
    records.add(sequence, "credit");
    assertThat(records.takeFrom(sequence)).hasSize(1);
  }
}
