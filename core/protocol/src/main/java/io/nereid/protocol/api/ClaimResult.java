package io.nereid.protocol.api;

/**
 * The ledger's answer to a submitted claim. The queue is not durable: only {@code DONE} is final,
 * and the rejection of an expiring order. Submitting the same claim again is always safe.
 *
 * @param message why the claim was not queued; empty if it was, or if it is done
 */
public record ClaimResult(Status status, String message) {
  public static final ClaimResult QUEUED = new ClaimResult(Status.QUEUED, "");
  public static final ClaimResult DONE = new ClaimResult(Status.DONE, "");

  public static final ClaimResult EXPIRED =
      new ClaimResult(Status.EXPIRED, "signed_at is too old; sign the order at the newest block");

  public static ClaimResult ofRejection(RuntimeException cause) {
    return new ClaimResult(Status.REJECTED, String.valueOf(cause.getMessage()));
  }

  /** Append-only: the binary encoding uses the ordinal. */
  public enum Status {
    /** The claim, or one that is at least as good, waits for a block. */
    QUEUED,
    /** The ledger already reflects the claim: it would improve nothing. */
    DONE,
    /** The claim is invalid, or a precondition does not hold at the current block. */
    REJECTED,
    /** The ledger cannot take the claim now. Retry after a block. */
    QUEUE_FULL,
    /** The signature of an expiring order can no longer take effect. Sign it at a later block. */
    EXPIRED
  }
}
