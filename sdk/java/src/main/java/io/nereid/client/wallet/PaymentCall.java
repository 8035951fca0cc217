package io.nereid.client.wallet;

import io.nereid.protocol.core.Backports;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.Receipt;
import io.nereid.protocol.evidence.StateRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One caller's wait for a payment. Several calls may wait for the same transfer. */
final class PaymentCall {
  /**
   * What the transfer carries, and the conditions that are checked when it is signed.
   *
   * @param notAfter the zone time at which an invoice expires
   * @param refunded for a refund, the receipt of the refunded payment
   * @param isNewReference the reference was generated for this call, so no earlier transfer has it
   */
  record Terms(
      String signedReference,
      long notAfter,
      TransferOptions options,
      @Nullable Receipt refunded,
      boolean isNewReference) {
    Terms(
        String signedReference,
        long notAfter,
        TransferOptions options,
        @Nullable Receipt refunded) {
      this(signedReference, notAfter, options, refunded, false);
    }

    long maxExpiry() {
      return options.maxExpiry();
    }
  }

  /** The progress of {@link Pipeline#cancelEarlierTransfers}. */
  enum CancellationState {
    NONE,
    SENT,
    ANSWERED
  }

  /** Its position in the order of the calls. */
  final long number;

  final Payment payment;
  final Payment.Key key;
  final Terms terms;

  /** The transfers that were signed for this call. */
  final List<Hash> transferIds = new ArrayList<>(1);

  final CompletableFuture<PaymentResult> result = new CompletableFuture<>();

  /** The number of refreshes that had started before this call; their data may predate it. */
  final long priorRefreshCount;

  /** The transfer that this call waits for; null while the call is queued. */
  @Nullable TrackedTransfer transfer;

  /** The zone has searched the states that the store lacks, up to this one, for the reference. */
  long searchedSequence;

  CancellationState cancellation = CancellationState.NONE;

  /** The zone's refusal of its transfer, while an earlier transfer may still pay the reference. */
  @Nullable PaymentResult refusal;

  /** The result, while it waits for its evidence to be durable. */
  @Nullable PaymentResult decision;

  PaymentCall(long number, Payment payment, Terms terms, long priorRefreshCount) {
    this.number = number;
    this.payment = payment;
    this.key = payment.toKey();
    this.terms = terms;
    this.priorRefreshCount = priorRefreshCount;
  }

  /** Ends the call. A result without a debit gets the id by which support finds its transfer. */
  void complete(PaymentResult outcome) {
    result.complete(
        outcome.transferId() != null || transferIds.isEmpty()
            ? outcome
            : outcome.withTransferId(Backports.getLast(transferIds)));
  }

  PaymentResult createResult(StateRecord record) {
    return PaymentResult.ofRecord(
        payment, record, !transferIds.contains(record.state().debit().transfer().id()));
  }
}
