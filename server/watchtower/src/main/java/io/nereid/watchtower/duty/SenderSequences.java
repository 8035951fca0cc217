package io.nereid.watchtower.duty;

import io.nereid.protocol.core.Address;
import java.util.HashMap;
import java.util.Map;

/**
 * The highest state of each sender whose debit a scan has read, in any zone of this watchtower. A
 * collision or an overflow can only cause a needless scan.
 */
final class SenderSequences {
  /** About 60 bytes each. */
  private static final int MAX_SENDERS = 1 << 23;

  private final Map<Long, Long> sequences = new HashMap<>();

  void recordDebit(Address sender, long sequence) {
    if (!isFull()) {
      sequences.merge(computeFingerprint(sender), sequence, Math::max);
    }
  }

  boolean mayHaveDebitAfter(Address sender, long sequence) {
    return isFull() || sequences.getOrDefault(computeFingerprint(sender), 0L) > sequence;
  }

  private boolean isFull() {
    return sequences.size() >= MAX_SENDERS;
  }

  private static long computeFingerprint(Address sender) {
    return sender.key().value().word0() + sender.zone();
  }
}
