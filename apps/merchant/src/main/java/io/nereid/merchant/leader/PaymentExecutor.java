package io.nereid.merchant.leader;

import io.nereid.client.Connection;
import io.nereid.client.Signer;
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
import io.nereid.client.wallet.TransferOptions;
import io.nereid.merchant.store.OutgoingPayment;
import io.nereid.merchant.store.OutgoingPayments;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.DebitEvidence;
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
  private final SealedPayments sealedPayments;
  private final LinkBreaker links;
  private final SpendingSalts salts;
  private final CompletableFuture<?> indexing;

  PaymentExecutor(AsyncWallet core, Signer signer, Connection connection, ZoneMonitor zone) {
    this.salts = new SpendingSalts(signer);
    this.connection = connection;
    this.wallet = core;
    this.zone = zone;
    this.sealedPayments =
        new SealedPayments(
            core,
            connection.call(() -> core.getNetwork().createWatchtowerReader(signer.toCredentials())),
            zone);
    // In a later task, since the wallet is still reporting the refusal.
    this.links =
        new LinkBreaker(key -> core.getNetwork().getLoop().execute(() -> core.abortPayment(key)));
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
    long maxExpiry = attempt.cancelReason() != null ? 0 : attempt.maxExpiry();
    TransferOptions options =
        new TransferOptions(
            maxExpiry, attempt.spending() == null ? null : salts.createSalt(attempt.spending()));
    OutgoingPayment payment = attempt.payment();
    Payment.Key key = new Payment.Key(payment.recipient(), payment.reference());
    return connection.submit(
        () -> {
          if (zone.isSealed()) {
            return sealedPayments.resolvePayment(payment);
          }
          // A cancelled attempt neither needs the recipient's zone nor shows whether it is up.
          boolean usesLink = attempt.cancelReason() == null;
          if (usesLink && !links.tryStartPayment(key)) {
            return CompletableFuture.completedFuture(deferPayment(payment, "link_down"));
          }
          return sendPayment(payment, options)
              .whenComplete(
                  (result, _) -> {
                    if (usesLink) {
                      links.finishPayment(key, result);
                    }
                  })
              .thenCompose(
                  result ->
                      BondCheck.exceedsBond(wallet.getNetwork(), wallet.getAddress().zone(), result)
                          .thenApply(
                              isAboveCap ->
                                  isAboveCap
                                      ? failPayment(payment, "net_debit_cap", isCertain)
                                      : applyResult(attempt, result, isCertain)))
              .exceptionally(failure -> applyFailure(payment, Futures.unwrap(failure), isCertain));
        });
  }

  private CompletableFuture<PaymentResult> sendPayment(
      OutgoingPayment payment, TransferOptions options) {
    Long refundedSequence = payment.paymentSequence();
    if (refundedSequence == null) {
      return wallet.pay(
          wallet.validatePayment(
              new Payment(payment.recipient(), payment.amount(), payment.reference())),
          options,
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
                    options,
                    TIMEOUT));
  }

  private static OutgoingPayment applyResult(
      OutgoingPayments.Attempt attempt, PaymentResult result, boolean isCertain) {
    OutgoingPayment payment = attempt.payment();

    return switch (result.status()) {
      case FINAL, PENDING, RECLAIMED ->
          applyDebit(payment, result.status(), Objects.requireNonNull(result.debit()));
      case UNKNOWN, NOT_SENT, NOT_FOUND -> deferPayment(payment, "zone_unavailable");
      case ABANDONED -> {
        AbandonReason reason = Objects.requireNonNull(result.reason());
        String name = reason.name().toLowerCase(Locale.ROOT);
        if (attempt.cancelReason() != null) {
          yield failPayment(payment, attempt.cancelReason(), isCertain);
        }
        yield switch (reason) {
          case LINK_DOWN, LINK_FULL, NET_DEBIT_CAP, EXPIRED, CONFLICT ->
              deferPayment(payment, name);
          default -> failPayment(payment, name, isCertain);
        };
      }
    };
  }

  /** Returns {@code payment}, which the zone has signed as {@code debit}. */
  static OutgoingPayment applyDebit(
      OutgoingPayment payment, PaymentResult.Status status, DebitEvidence debit) {
    String transferId = debit.transfer().id().toString();
    return switch (status) {
      case FINAL -> payment.withOutcome(OutgoingPayment.Status.FINAL, null, transferId);
      case RECLAIMED -> payment.withOutcome(OutgoingPayment.Status.FAILED, "reclaimed", transferId);
      default ->
          payment.withOutcome(
              OutgoingPayment.Status.PENDING,
              debit.terms().isWithdrawal() ? null : "finality_unknown",
              transferId);
    };
  }

  /** Only a conflict proves that the payment was not made. */
  private static OutgoingPayment applyFailure(
      OutgoingPayment payment, Throwable failure, boolean isCertain) {
    return switch (failure) {
      case ReferenceConflictException _ -> failPayment(payment, "reference_conflict", isCertain);
      case ZoneSealedException _ -> deferPayment(payment, SealedPayments.REASON);
      // This server may not have learned of a recipient's new zone yet.
      case ApiException _, VerificationException _, MalformedException _ ->
          deferPayment(payment, "zone_unavailable");
      default -> throw new CompletionException(failure);
    };
  }

  private static OutgoingPayment failPayment(
      OutgoingPayment payment, String reason, boolean isCertain) {
    return isCertain
        ? payment.withOutcome(OutgoingPayment.Status.FAILED, reason, null)
        : deferPayment(payment, reason);
  }

  static OutgoingPayment deferPayment(OutgoingPayment payment, String reason) {
    return payment.withOutcome(payment.status(), reason, payment.transferId());
  }
}
