package io.nereid.testkit.bench;

import io.nereid.testkit.load.Payment;
import io.nereid.testkit.load.PaymentResult;
import java.util.Arrays;

/** Measures how long a zone has a payment outstanding without deciding any. */
final class StallDetector {
  private final int[] outstandingCounts;

  /** By zone, the offset of its last decision or of the end of its last idle period. */
  private final long[] progressOffsets;

  StallDetector(int zoneCount) {
    this.outstandingCounts = new int[zoneCount];
    this.progressOffsets = new long[zoneCount];
    Arrays.fill(progressOffsets, Long.MIN_VALUE);
  }

  void recordOffer(Payment payment) {
    int zone = payment.sender() % outstandingCounts.length;
    if (outstandingCounts[zone]++ == 0) {
      progressOffsets[zone] = Math.max(progressOffsets[zone], payment.offsetNanos());
    }
  }

  /** Returns the part after the warm-up of the stall that {@code result} ends or continues. */
  long recordResult(PaymentResult result) {
    int zone = result.payment().sender() % outstandingCounts.length;
    long offset = result.payment().offsetNanos() + result.latencyNanos();
    long stallNanos = offset - Math.max(0, progressOffsets[zone]);
    outstandingCounts[zone]--;
    // The generator's own timeouts are no progress of the zone.
    if (result.outcome() != null) {
      progressOffsets[zone] = offset;
    }
    return Math.max(0, stallNanos);
  }
}
