package io.nereid.watchtower.duty;

import io.nereid.protocol.core.Address;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The highest state of each sender whose debit a scan has read, in any zone of this watchtower. A
 * collision or an overflow can only cause a needless scan.
 */
final class SenderSequences {
  /** 128 MiB, for 12.6 million senders. */
  static final int MAX_SLOTS = 1 << 24;

  private final Supplier<RandomGenerator> random;
  private final int maxSlots;

  /** The few sequences that {@link #table} cannot compare exactly. */
  private final Map<Address, Long> highSequences = new HashMap<>();

  /** Null until a scan reads a debit, which most watchtowers never do. */
  private @Nullable SequenceTable table;

  SenderSequences(Supplier<RandomGenerator> random, int maxSlots) {
    this.random = random;
    this.maxSlots = maxSlots;
  }

  void recordDebit(Address sender, long sequence) {
    if (sequence > SequenceTable.MAX_EXACT_SEQUENCE) {
      highSequences.merge(sender, sequence, Math::max);
      return;
    }
    if (table == null) {
      table = new SequenceTable(random.get(), maxSlots);
    }
    table.addSequence(sender, sequence);
  }

  boolean mayHaveDebitAfter(Address sender, long sequence) {
    return highSequences.getOrDefault(sender, 0L) > sequence
        || (table != null && (table.hasEvicted() || table.getSequence(sender) > sequence));
  }
}
