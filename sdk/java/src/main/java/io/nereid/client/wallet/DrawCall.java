package io.nereid.client.wallet;

import io.nereid.client.Amounts;
import io.nereid.client.ZoneSealedException;
import io.nereid.client.rpc.Deadline;
import io.nereid.client.rpc.DrawClient;
import io.nereid.client.rpc.Futures;
import io.nereid.client.store.StoredDraws;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.api.Outcome;
import io.nereid.protocol.block.RefusalReason;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.grant.Draw;
import io.nereid.protocol.grant.DrawRequest;
import io.nereid.protocol.grant.GrantChain;
import io.nereid.protocol.grant.PreparedDraw;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * One call that draws a payment: prepare, sign, store, submit, and again after a conflict. The
 * zone's search makes it exactly-once. The store keeps a refusal truthful: while an earlier draw of
 * the payment can be debited, this call submits that one and signs no other. Owned by the event
 * loop.
 */
final class DrawCall {
  /** Before an attempt that repeats a draw, or follows an error other than a conflict. */
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private final WalletContext wallet;
  private final DrawClient client;
  private final StoredDraws draws;
  private final GrantChain grants;
  private final Payment payment;
  private final StoredDraws.Key key;
  private final Deadline deadline;
  private @Nullable Hash signedId;
  private @Nullable Hash submittedId;
  private String lastFailure = "the payer's other transfers took each sequence";

  /** The reference of {@code payment} is canonical. */
  DrawCall(WalletContext wallet, GrantChain grants, Payment payment, Deadline deadline) {
    this.wallet = wallet;
    this.client = new DrawClient(wallet.network());
    this.draws = wallet.store().getDraws();
    this.grants = grants;
    this.payment = payment;
    this.key =
        new StoredDraws.Key(grants.terms().channel(), payment.recipient(), payment.reference());
    this.deadline = deadline;
  }

  /** Draws the payment once {@code turn} has completed. */
  CompletableFuture<PaymentResult> drawPayment(CompletableFuture<?> turn) {
    return waitForTurn(turn)
        .thenCompose(unused -> Futures.repeatUntilPresent(wallet.getLoop(), this::attemptDraw))
        .exceptionally(this::describeFailure);
  }

  /**
   * Reports the payment, whatever its amount, after the calls of {@code turn}, which may still draw
   * it. It signs and submits no transfer.
   */
  CompletableFuture<PaymentLookup> findPayment(CompletableFuture<?> turn) {
    return waitForTurn(turn)
        .thenCompose(unused -> prepareDraw())
        .thenApply(
            answer -> {
              if (answer instanceof PreparedDraw.Paid paid) {
                return PaymentLookup.fromResult(toResult(paid.outcome()));
              }
              return findLiveDraw(answer) == null
                  ? PaymentLookup.ofNotFound()
                  : PaymentLookup.ofUnknown("the zone may still debit a draw of this wallet");
            })
        .exceptionally(
            failure -> {
              requireTransient(failure);
              return PaymentLookup.ofUnknown(Futures.describeFailure(failure));
            });
  }

  private CompletableFuture<?> waitForTurn(CompletableFuture<?> turn) {
    return turn.isDone()
        ? turn
        : Futures.limitWait(wallet.getLoop(), turn, deadline.getRemaining());
  }

  private CompletableFuture<PreparedDraw> prepareDraw() {
    Hash nonce = Hash.generate(wallet.getLoop().getRandom());
    DrawRequest request =
        DrawRequest.sign(
            grants, payment.amount(), payment.reference(), nonce, wallet.signer().key());
    return client.prepareDraw(request, deadline);
  }

  private CompletableFuture<Optional<PaymentResult>> attemptDraw() {
    if (deadline.isExpired()) {
      return CompletableFuture.failedFuture(new ApiException(ErrorCode.UNAVAILABLE, lastFailure));
    }
    return prepareDraw().thenCompose(this::handleAnswer);
  }

  private CompletableFuture<Optional<PaymentResult>> handleAnswer(PreparedDraw answer) {
    if (answer instanceof PreparedDraw.Paid paid) {
      PaymentResult result = toResult(paid.outcome());
      return removeDraw(result)
          .thenApply(
              finished -> {
                requireSameAmount(Objects.requireNonNull(result.debit()).terms());
                return finished;
              });
    }
    Draw earlier = findLiveDraw(answer);
    if (earlier != null) {
      requireSameAmount(earlier.terms());
      Duration delay = earlier.transfer().id().equals(submittedId) ? RETRY_DELAY : Duration.ZERO;
      return Futures.delay(wallet.getLoop(), deadline.clamp(delay))
          .thenCompose(unused -> submitDraw(earlier));
    }
    if (!(answer instanceof PreparedDraw.Unpaid unpaid)) {
      return removeDraw(createAbandonment(AbandonReason.GRANT_ENDED, null));
    }
    long limit = grants.computePaymentLimit();
    if (payment.amount() > limit) {
      String detail = "it pays at most " + getAmounts().format(limit) + " at once";
      return removeDraw(createAbandonment(AbandonReason.GRANT_LIMIT, detail));
    }
    Draw draw =
        new Draw(
            SignedTransfer.sign(unpaid.terms(), wallet.signer().key(), grants),
            unpaid.encryptedOpening());
    signedId = draw.transfer().id();
    return wallet
        .store()
        .commitAfter(
            CompletableFuture.completedFuture(draw), it -> draws.put(it, unpaid.blockTime()))
        .thenCompose(this::submitDraw);
  }

  /** Returns the stored draw, unless {@code answer} shows that the zone can never debit it. */
  private @Nullable Draw findLiveDraw(PreparedDraw answer) {
    Draw stored = draws.find(key);
    if (stored == null) {
      return null;
    }
    boolean isVoid =
        answer instanceof PreparedDraw.Unpaid unpaid
            ? unpaid.excludes(stored.terms())
            : answer instanceof PreparedDraw.Ended ended
                && ended.excludes(stored.terms(), grants.terms().computeId());
    return isVoid ? null : stored;
  }

  /** Returns no result if another attempt must follow. */
  private CompletableFuture<Optional<PaymentResult>> submitDraw(Draw draw) {
    submittedId = draw.transfer().id();
    return client
        .submitDraw(draw, deadline)
        .thenCompose(outcome -> handleOutcome(draw, outcome))
        .exceptionallyCompose(this::handleError);
  }

  private CompletableFuture<Optional<PaymentResult>> handleOutcome(Draw draw, Outcome outcome) {
    if (outcome.findDebit() != null) {
      return removeDraw(toResult(outcome));
    }
    if (!(outcome instanceof Outcome.Refused refused)) {
      throw new VerificationException("outcome is " + outcome + ", expected a debit or a refusal");
    }
    // The refusal of an earlier call's draw says nothing about the present. And after the grant's
    // expiry, the next attempt reports its end, as every later call does.
    boolean isVerdict =
        draw.transfer().id().equals(signedId)
            && refused.reason() != RefusalReason.EXPIRED
            && refused.inclusion().header().time() <= grants.terms().expiresAt();
    AbandonReason reason = AbandonReason.fromRefusal(refused.reason());
    lastFailure = reason.getDescription();
    return removeDraw(isVerdict ? createAbandonment(reason, null) : null);
  }

  /** No signature covers an error, so the draw stays until a verified answer decides it. */
  private CompletableFuture<Optional<PaymentResult>> handleError(Throwable failure) {
    if (!(Futures.unwrap(failure) instanceof ApiException exception)) {
      return CompletableFuture.failedFuture(failure);
    }
    lastFailure = exception.getError().message();
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /** Returns {@code result} once the store has durably forgotten the payment's draw. */
  private CompletableFuture<Optional<PaymentResult>> removeDraw(@Nullable PaymentResult result) {
    CompletableFuture<Optional<PaymentResult>> done =
        CompletableFuture.completedFuture(Optional.ofNullable(result));
    return draws.find(key) == null
        ? done
        : wallet.store().commitAfter(done, unused -> draws.remove(key));
  }

  private PaymentResult toResult(Outcome outcome) {
    Hash id = Objects.requireNonNull(outcome.findDebit()).transfer().id();
    return PaymentResult.ofOutcome(payment, outcome, !id.equals(signedId));
  }

  private PaymentResult createAbandonment(AbandonReason reason, @Nullable String detail) {
    return PaymentResult.ofAbandonment(payment, reason, detail).withTransferId(signedId);
  }

  private PaymentResult describeFailure(Throwable failure) {
    Draw stored = draws.find(key);
    if (stored == null || Futures.unwrap(failure) instanceof ReferenceConflictException) {
      requireTransient(failure);
    }
    String message = Futures.describeFailure(failure);
    return stored == null
        ? PaymentResult.ofNotSent(payment, message).withTransferId(signedId)
        : PaymentResult.ofUnknown(payment, message).withTransferId(stored.transfer().id());
  }

  /** Throws {@code failure}, unless it only says that the payer's zone did not answer. */
  private static void requireTransient(Throwable failure) {
    Throwable cause = Futures.unwrap(failure);
    if (!Futures.hasCode(cause, ErrorCode.UNAVAILABLE)
        && !(cause instanceof ZoneSealedException)
        && !(cause instanceof VerificationException)) {
      throw new CompletionException(cause);
    }
  }

  private void requireSameAmount(Transfer earlier) {
    if (earlier.amount() != payment.amount()) {
      throw new ReferenceConflictException(payment, earlier.amount(), getAmounts());
    }
  }

  private Amounts getAmounts() {
    return new Amounts(wallet.network().getGenesis().currency());
  }
}
