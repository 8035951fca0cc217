package io.nereid.ledger.contract;

import static org.assertj.core.api.Assertions.assertThat;

import io.nereid.ledger.contract.Exits.Exit;
import io.nereid.ledger.table.TableSet;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.Int128;
import io.nereid.protocol.core.PublicKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares each packed structure with an ordinary collection, on values of every width. */
class PackedRecordsTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final TableSet tables = new TableSet(TableSet.Snapshot.EMPTY);

  @Test
  void snapshotOfExitsIsExactAndUnaffectedByLaterWrites() {
    ExitList exits = new ExitList(new Accounts(tables), tables);
    NavigableMap<Integer, Exit> expected = new TreeMap<>();
    for (int step = 0; step < 3_000; step++) {
      int index = random.nextBoolean() ? exits.size() : random.nextInt(exits.size() + 1);
      Exit exit = generateExit();
      exits.set(index, exit);
      expected.put(index, exit);
    }
    TableSet restoredTables = new TableSet(tables.takeSnapshot());
    expected.keySet().forEach(index -> exits.set(index, generateExit()));

    ExitList restored = new ExitList(new Accounts(restoredTables), restoredTables);

    assertThat(IntStream.range(0, restored.size()).mapToObj(restored::get).toList())
        .isEqualTo(List.copyOf(expected.values()));
  }

  @Test
  void knownDebitsSumExactlyInAnyOrderAndWithReplacements() {
    KnownDebits debits = new KnownDebits(tables);
    for (long maxSequence : new long[] {50, 700, Long.MAX_VALUE}) {
      NavigableMap<Long, Int128> expected = new TreeMap<>();
      int head = KnownDebits.NO_CHUNK;
      for (int step = 0; step < 1_000; step++) {
        long sequence = 1 + random.nextLong(maxSequence);
        long amount = generateLong() & Long.MAX_VALUE;
        assertThat(debits.hasDebit(head, sequence)).isEqualTo(expected.containsKey(sequence));
        assertThat(debits.sumDebitsAfter(head, sequence - 1))
            .isEqualTo(
                expected.tailMap(sequence).values().stream().reduce(Int128.ZERO, Int128::add));
        head = debits.putDebit(head, sequence, amount);
        expected.put(sequence, Int128.of(amount));
      }
    }
  }

  @Test
  void withdrawalsKeepTheirHeightsInAnyOrder() {
    Withdrawals withdrawals = new Withdrawals(1, tables);
    List<Long> sequences = new ArrayList<>(LongStream.rangeClosed(1, 500).boxed().toList());
    sequences.addAll(List.of(502L, Long.MAX_VALUE));
    Collections.shuffle(sequences, random);
    Map<Long, Long> expected = new HashMap<>();
    for (long sequence : sequences) {
      long height = random.nextLong(1, 1L << 40);
      assertThat(withdrawals.findHeight(sequence)).isZero();
      withdrawals.add(sequence, height);
      expected.put(sequence, height);
    }

    expected.forEach(
        (sequence, height) -> assertThat(withdrawals.findHeight(sequence)).isEqualTo(height));
    assertThat(withdrawals.getNextSequence()).isEqualTo(501);
  }

  private Exit generateExit() {
    return new Exit(
        new PublicKey(Hash.generate(random)),
        Stream.generate(this::generateObservation).limit(random.nextInt(6)).toList(),
        random.nextBoolean() ? generateObservation() : null,
        generateLong(),
        generateLong(),
        random.nextBoolean() ? generateLong() : 0,
        generateInt128());
  }

  private Observation generateObservation() {
    return new Observation(
        new Provenance(random.nextInt(1_000), random.nextInt(Integer.MAX_VALUE), generateLong()),
        random.nextBoolean() ? Integer.MAX_VALUE : random.nextInt(300),
        random.nextBoolean(),
        generateLong(),
        generateInt128(),
        generateInt128());
  }

  private Int128 generateInt128() {
    return new Int128(random.nextBoolean() ? 0 : generateLong(), generateLong());
  }

  private long generateLong() {
    return random.nextLong() >>> random.nextInt(Long.SIZE);
  }
}
