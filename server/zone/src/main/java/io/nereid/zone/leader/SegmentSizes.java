package io.nereid.zone.leader;

import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.CreditSegment;
import io.nereid.protocol.evidence.DebitSegment;
import io.nereid.protocol.merkle.Multiproof;
import io.nereid.zone.ZoneLimits;
import java.util.List;

/**
 * Keeps a batch below the log's limit of 4 MiB a command: less than {@link #BATCH_BYTES} of
 * segments, one more segment, 1 MiB of submissions and 1 MiB of ledger events. A count of transfers
 * is no bound, since each segment has a header and a proof.
 */
final class SegmentSizes {
  static final int BATCH_BYTES = 3 << 18;

  /** Above any honest segment: all the debits of one block, with their proof. */
  static final int MAX_SEGMENT_BYTES = 2 * ZoneLimits.MAX_SUBMISSIONS * 640;

  private static final int FIXED_BYTES = 256;

  private SegmentSizes() {}

  /** Returns an upper bound on the size of the encoding. */
  static long estimateBytes(DebitSegment segment) {
    return estimateDebitBytes(segment.proof(), segment.transfers());
  }

  static long estimateBytes(CreditSegment segment) {
    return estimateCreditBytes(segment.proof(), segment.credits().size());
  }

  static long estimateDebitBytes(Multiproof proof, List<SignedTransfer> transfers) {
    long byteCount = estimateBytes(proof);
    for (SignedTransfer transfer : transfers) {
      byteCount += transfer.countBytes();
    }
    return byteCount;
  }

  static long estimateCreditBytes(Multiproof proof, int creditCount) {
    return estimateBytes(proof) + (long) creditCount * 2 * Hash.BYTES;
  }

  /** Rejects a segment that only a stolen key signs, and that would stop the leader. */
  static void requireAcceptable(long byteCount) {
    if (byteCount > MAX_SEGMENT_BYTES) {
      throw new VerificationException(
          "the segment has up to " + byteCount + " bytes, expected at most " + MAX_SEGMENT_BYTES);
    }
  }

  private static long estimateBytes(Multiproof proof) {
    return FIXED_BYTES
        + (long) proof.indices().size() * Integer.BYTES
        + (long) proof.siblings().size() * Hash.BYTES;
  }
}
