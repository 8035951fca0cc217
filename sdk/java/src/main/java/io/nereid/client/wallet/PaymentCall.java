package io.nereid.client.wallet;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One caller's wait for a payment. Several calls may wait for the same transfer. */
final class PaymentCall {
  /**
   * Conditions that are checked when the transfer is signed.
   *
   * @param notAfter the zone time at which an invoice expires
   * @param refundableAmount for a refund, the amount of the refunded payment
   */
  record Limits(long notAfter, long refundableAmount) {
    static final Limits NONE = new Limits(Long.MAX_VALUE, Long.MAX_VALUE);
  }

  final Payment payment;
  final Limits limits;
  final CompletableFuture<PaymentResult> result = new CompletableFuture<>();

  /** The number of refreshes that had started before this call; their data may predate it. */
  final long priorRefreshCount;

  /** The transfer that this call waits for; null while the call is queued. */
  @Nullable TrackedTransfer transfer;

  /** True unless {@link #transfer} was signed for this call. */
  boolean duplicate;

  /** The result, while it waits for its evidence to be durable. */
  @Nullable PaymentResult decision;

  PaymentCall(Payment payment, Limits limits, long priorRefreshCount) {
    this.payment = payment;
    this.limits = limits;
    this.priorRefreshCount = priorRefreshCount;
  }
}
