package io.nereid.merchant.leader;

import io.nereid.client.Connection;
import io.nereid.client.Wallet;
import io.nereid.client.ZoneSealedException;
import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.ChainSearch;
import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.Futures;
import io.nereid.client.wallet.AbandonReason;
import io.nereid.client.wallet.AsyncWallet;
import io.nereid.client.wallet.Payment;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.client.wallet.ReferenceConflictException;
import io.nereid.merchant.store.OutgoingPayment;
import io.nereid.merchant.store.OutgoingPayments;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.core.VerificationException;
import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Makes one attempt at a queued payment. The state chain pays each recipient and reference once, so
 * any server may repeat an attempt at any time.
 */
final class PaymentExecutor {
  static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final Connection connection;
  private final AsyncWallet wallet;
  private final CompletableFuture<?> indexing;

  PaymentExecutor(Wallet opened, Connection connection) {
    AsyncWallet core = opened.await(CompletableFuture::completedFuture);
    this.connection = connection;
    this.wallet = core;
    this.indexing = connection.submit(() -> core.synchronize(TIMEOUT));
  }

  /**
   * Returns true while the wallet reads other leaders' payments. Until then, each payment costs a
   * search.
   */
  boolean isIndexing() {
    return !indexing.isDone();
  }

  /** Returns the payment with its new status. It fails only if the wallet has stopped. */
  CompletableFuture<OutgoingPayment> runAttempt(OutgoingPayments.Attempt attempt) {
    if (attempt.isCancelled()) {
      return CompletableFuture.completedFuture(failPayment(attempt, "api_key_revoked"));
    }
    return connection.submit(
        () ->
            sendPayment(attempt.payment())
                .thenApply(result -> applyResult(attempt, result))
                .exceptionally(failure -> applyFailure(attempt, Futures.unwrap(failure))));
  }

  private CompletableFuture<PaymentResult> sendPayment(OutgoingPayment payment) {
    Long refundedSequence = payment.paymentSequence();
    if (refundedSequence == null) {
      return wallet.pay(
          new Payment(payment.recipient(), payment.amount(), payment.reference()), TIMEOUT);
    }
    return new ChainSearch<>(wallet.getReader(), Chain.CREDITS)
        .readRange(refundedSequence, 1, Deadline.after(wallet.getNetwork().getLoop(), TIMEOUT))
        .thenCompose(
            credits ->
                wallet.refund(
                    Objects.requireNonNull(credits.getFirst().toReceipt()),
                    payment.amount(),
                    payment.id(),
                    TIMEOUT));
  }

  private static OutgoingPayment applyResult(
      OutgoingPayments.Attempt attempt, PaymentResult result) {
    OutgoingPayment payment = attempt.payment();
    String transferId = result.debit() == null ? null : result.debit().transfer().id().toString();
    return switch (result.status()) {
      case FINAL -> payment.withOutcome(OutgoingPayment.Status.FINAL, null, transferId);
      case PENDING -> payment.withOutcome(OutgoingPayment.Status.PENDING, null, transferId);
      case RECLAIMED -> payment.withOutcome(OutgoingPayment.Status.FAILED, "reclaimed", transferId);
      case UNKNOWN, NOT_SENT -> deferPayment(payment, "zone_unavailable");
      case ABANDONED -> {
        AbandonReason reason = Objects.requireNonNull(result.reason());
        String name = reason.name().toLowerCase(Locale.ROOT);
        yield switch (reason) {
          case LINK_DOWN, LINK_FULL, NET_DEBIT_CAP, EXPIRED, CONFLICT ->
              deferPayment(payment, name);
          default -> failPayment(attempt, name);
        };
      }
    };
  }

  /** Only a conflict proves that the payment was not made. */
  private static OutgoingPayment applyFailure(OutgoingPayments.Attempt attempt, Throwable failure) {
    return switch (failure) {
      case ReferenceConflictException _ -> failPayment(attempt, "reference_conflict");
      case ZoneSealedException _ -> deferPayment(attempt.payment(), "zone_sealed");
      case ApiException _, VerificationException _ ->
          deferPayment(attempt.payment(), "zone_unavailable");
      default -> throw new CompletionException(failure);
    };
  }

  private static OutgoingPayment failPayment(OutgoingPayments.Attempt attempt, String reason) {
    return attempt.isUncertain()
        ? deferPayment(attempt.payment(), reason)
        : attempt.payment().withOutcome(OutgoingPayment.Status.FAILED, reason, null);
  }

  private static OutgoingPayment deferPayment(OutgoingPayment payment, String reason) {
    return payment.withOutcome(payment.status(), reason, payment.transferId());
  }
}
