package io.nereid.watchtower.duty;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.PublicKey;
import io.nereid.watchtower.duty.SequenceTable.Result;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SequenceTableTest {
  private final Random random = new Random(1);
  private final SequenceTable table = new SequenceTable(random, 4_096);

  @ParameterizedTest
  @CsvSource({
    "1, 2, HIGHER",
    "1, 9, HIGHER",
    "16777215, 16777216, HIGHER",
    "5, 5, NOT_HIGHER",
    "5, 1, NOT_HIGHER",
    "16777217, 16777215, NOT_HIGHER"
  })
  void comparesWithTheHighestSequence(long first, long second, Result expected) {
    PublicKey owner = new PublicKey(Hash.generate(random));
    assertThat(table.addSequence(owner, first)).isEqualTo(Result.ABSENT);
    assertThat(table.addSequence(owner, second)).isEqualTo(expected);
    assertThat(table.addSequence(owner, first)).isEqualTo(Result.NOT_HIGHER);
  }

  @Test
  void keepsEveryChannelUntilItIsFull() {
    List<PublicKey> owners =
        Stream.generate(() -> new PublicKey(Hash.generate(random))).limit(3_000).toList();
    assertThat(owners).allMatch(owner -> table.addSequence(owner, 1) == Result.ABSENT);
    assertThat(owners).allMatch(owner -> table.addSequence(owner, 1) == Result.NOT_HIGHER);
    assertThat(table.hasEvicted()).isFalse();

    IntStream.range(0, 100)
        .forEach(_ -> table.addSequence(new PublicKey(Hash.generate(random)), 1));
    assertThat(table.hasEvicted()).isTrue();
    assertThat(table.addSequence(owners.getFirst(), 1)).isEqualTo(Result.ABSENT);
  }
}
