package io.nereid.zone.api;

import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.codec.Bytes;
import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.codec.Decoder;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.StateRecord;
import io.nereid.zone.ZoneLimits;
import org.jspecify.annotations.Nullable;

/**
 * The newest terminal outcomes of released debits, so that their resubmissions and reads need no
 * watchtower. A miss decides nothing. Owned by the client loop.
 */
final class RecentOutcomes {
  private static final Codec<Outcome> CODEC = Codec.of(Outcome.class);

  private static final int BUFFER_STEP_BYTES = 256;

  /**
   * A circular array of encoded outcomes. Its buffers are overwritten, because an object for each
   * outcome would live long enough for the collector to copy it several times.
   */
  private final byte[][] buffers = new byte[ZoneLimits.MAX_RECENT_OUTCOMES][];

  private final long[] hashCodes = new long[ZoneLimits.MAX_RECENT_OUTCOMES];

  // Hash chains of sequence numbers, newest first. A chain ends at one that was overwritten.
  private final long[] newestByBucket = new long[ZoneLimits.MAX_RECENT_OUTCOMES];
  private final long[] previousByIndex = new long[ZoneLimits.MAX_RECENT_OUTCOMES];

  private final long seed;
  private long firstSequence = 1;
  private long nextSequence = 1;

  RecentOutcomes(long seed) {
    this.seed = seed;
  }

  /** Returns the encoding of {@code outcome}, and records it if it is final or a withdrawal. */
  Bytes encodeAndRecord(Outcome outcome) {
    byte[] encoded = CODEC.encode(outcome);
    DebitEvidence debit = findDebit(outcome);
    if (debit != null) {
      recordOutcome(debit, encoded);
    }
    return new Bytes(encoded);
  }

  private void recordOutcome(DebitEvidence debit, byte[] encoded) {
    int index = toIndex(nextSequence);
    if (buffers[index] == null || buffers[index].length < encoded.length) {
      buffers[index] =
          new byte[Math.ceilDiv(encoded.length, BUFFER_STEP_BYTES) * BUFFER_STEP_BYTES];
    }
    System.arraycopy(encoded, 0, buffers[index], 0, encoded.length);
    hashCodes[index] = debit.transfer().id().mixWith(seed);
    int bucket = toIndex(hashCodes[index]);
    previousByIndex[index] = newestByBucket[bucket];
    newestByBucket[bucket] = nextSequence++;
    firstSequence = Math.max(firstSequence, nextSequence - ZoneLimits.MAX_RECENT_OUTCOMES);
  }

  /** Finds only a copy with the signature that was verified, so the caller need not verify it. */
  @Nullable Outcome findOutcome(SignedTransfer transfer) {
    long hashCode = transfer.id().mixWith(seed);
    for (long sequence = newestByBucket[toIndex(hashCode)];
        sequence >= firstSequence;
        sequence = previousByIndex[toIndex(sequence)]) {
      if (hashCodes[toIndex(sequence)] == hashCode) {
        Outcome outcome = CODEC.read(new Decoder(buffers[toIndex(sequence)]));
        DebitEvidence debit = findDebit(outcome);
        return debit != null && debit.transfer().equals(transfer) ? outcome : null;
      }
    }
    return null;
  }

  /** Returns {@code record} with its receipt, if it is pending and known to be final. */
  StateRecord completeRecord(StateRecord record) {
    return record.status() == StateRecord.Status.PENDING
            && findOutcome(record.state().debit().transfer())
                instanceof Outcome.Final(Receipt receipt)
        ? StateRecord.ofFinal(record.state(), receipt.credit())
        : record;
  }

  void clear() {
    firstSequence = nextSequence;
  }

  private static int toIndex(long value) {
    return Math.floorMod(value, ZoneLimits.MAX_RECENT_OUTCOMES);
  }

  private static @Nullable DebitEvidence findDebit(@Nullable Outcome outcome) {
    return switch (outcome) {
      case Outcome.Final(Receipt receipt) -> receipt.debit();

      case Outcome.Withdrawal(DebitEvidence debit) -> debit;
      case null, default -> null;
    };
  }
}
