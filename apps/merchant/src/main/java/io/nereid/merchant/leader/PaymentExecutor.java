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
 * any server may repeat an attempt at any time. A payment fails only if the zone had passed the
 * expiry of every earlier leader's transfer before the attempt began.
 */
final class PaymentExecutor {
  static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final Connection connection;
  private final AsyncWallet wallet;
  private final ZoneMonitor zone;
  private final CompletableFuture<?> indexing;

  PaymentExecutor(Wallet opened, Connection connection, ZoneMonitor zone) {
    AsyncWallet core = opened.await(CompletableFuture::completedFuture);
    this.connection = connection;
    this.wallet = core;
    this.zone = zone;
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
    boolean isCertain =
        attempt.uncertainUntil() == 0 || attempt.uncertainUntil() < zone.getMinBlockTime();
    // A cancelled attempt signs nothing, but it finds what an earlier one has paid.
    long maxExpiry = attempt.isCancelled() ? 0 : attempt.maxExpiry();
    OutgoingPayment payment = attempt.payment();
    return connection.submit(
        () ->
            sendPayment(payment, maxExpiry)
                .thenApply(result -> applyResult(attempt, result, isCertain))
                .exceptionally(
                    failure -> applyFailure(payment, Futures.unwrap(failure), isCertain)));
  }

  private CompletableFuture<PaymentResult> sendPayment(OutgoingPayment payment, long maxExpiry) {
    Long refundedSequence = payment.paymentSequence();
    if (refundedSequence == null) {
      return wallet.pay(
          wallet.validatePayment(
              new Payment(payment.recipient(), payment.amount(), payment.reference())),
          maxExpiry,
          TIMEOUT);
    }
    return new ChainSearch<>(wallet.getReader(), Chain.CREDITS)
        .readRange(refundedSequence, 1, Deadline.after(wallet.getNetwork().getLoop(), TIMEOUT))
        .thenCompose(
            credits ->
                wallet.refund(
                    Objects.requireNonNull(credits.getFirst().toReceipt()),
                    payment.amount(),
                    payment.id(),
                    maxExpiry,
                    TIMEOUT));
  }

  private static OutgoingPayment applyResult(
      OutgoingPayments.Attempt attempt, PaymentResult result, boolean isCertain) {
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
        if (attempt.isCancelled()) {
          yield failPayment(payment, "api_key_revoked", isCertain);
        }
        yield switch (reason) {
          case LINK_DOWN, LINK_FULL, NET_DEBIT_CAP, EXPIRED, CONFLICT ->
              deferPayment(payment, name);
          default -> failPayment(payment, name, isCertain);
        };
      }
    };
  }

  /** Only a conflict proves that the payment was not made. */
  private static OutgoingPayment applyFailure(
      OutgoingPayment payment, Throwable failure, boolean isCertain) {
    return switch (failure) {
      case ReferenceConflictException _ -> failPayment(payment, "reference_conflict", isCertain);
      case ZoneSealedException _ -> deferPayment(payment, "zone_sealed");
      case ApiException _, VerificationException _ -> deferPayment(payment, "zone_unavailable");
      default -> throw new CompletionException(failure);
    };
  }

  private static OutgoingPayment failPayment(
      OutgoingPayment payment, String reason, boolean isCertain) {
    return isCertain
        ? payment.withOutcome(OutgoingPayment.Status.FAILED, reason, null)
        : deferPayment(payment, reason);
  }

  private static OutgoingPayment deferPayment(OutgoingPayment payment, String reason) {
    return payment.withOutcome(payment.status(), reason, payment.transferId());
  }
}
