package io.nereid.merchant.leader;

import io.nereid.client.Connection;
import io.nereid.client.ZoneSealedException;
import io.nereid.client.rpc.Futures;
import io.nereid.client.wallet.AbandonReason;
import io.nereid.client.wallet.Payee;
import io.nereid.client.wallet.PaymentResult;
import io.nereid.client.wallet.ReferenceConflictException;
import io.nereid.merchant.store.Charge;
import io.nereid.merchant.store.OutgoingPayment;
import io.nereid.merchant.store.StoredGrant;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.channel.Transfer;
import io.nereid.protocol.codec.MalformedException;
import io.nereid.protocol.core.VerificationException;
import io.nereid.protocol.evidence.DebitEvidence;
import io.nereid.protocol.grant.GrantStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Makes one attempt at a grant: its queued charges, a requested end, and a read of its status. The
 * payer's channel pays each reference once, so any server may repeat an attempt at any time.
 */
final class ChargeExecutor {
  private static final Duration TIMEOUT = PaymentExecutor.TIMEOUT;
  private static final String SILENCE = "zone_unavailable";

  /** A draw that an earlier leader signed may be valid for this long, and is not in this store. */
  private static final Duration MAX_DRAW_LIFETIME =
      Duration.ofMillis(Transfer.MAX_LIFETIME_MILLIS).plusSeconds(5);

  /** The payer's zone may still be in the previous period for this long. */
  private static final long MAX_CLOCK_LAG_MILLIS = 15_000;

  /** While a zone is silent, only this many attempts wait for it, so that it delays no other. */
  private static final int MAX_PROBES = 16;

  /** {@code startMillis} is the network's time at the start of the attempt. */
  record Attempt(StoredGrant grant, List<Charge> charges, long startMillis) {}

  /** {@code grant} and {@code charges} have their new statuses. */
  record Outcome(StoredGrant grant, List<Charge> charges, long startMillis, boolean isFinished) {}

  /** Owned by the event loop. */
  private static final class PayerZone {
    int openCount;
    long answerCount;
    boolean isSilent;
  }

  private final Payee payee;
  private final Connection connection;
  private final long startNanos = System.nanoTime();
  private final Map<Integer, PayerZone> zones = new HashMap<>();

  ChargeExecutor(Payee payee, Connection connection) {
    this.payee = payee;
    this.connection = connection;
  }

  /** It fails only if the wallet has stopped. */
  CompletableFuture<Outcome> runAttempt(Attempt attempt) {
    return connection.submit(
        () -> {
          PayerZone zone =
              zones.computeIfAbsent(attempt.grant.terms().channel().zone(), _ -> new PayerZone());
          if (zone.isSilent && zone.openCount >= MAX_PROBES) {
            return CompletableFuture.completedFuture(deferAttempt(attempt));
          }
          long priorAnswerCount = zone.answerCount;
          zone.openCount++;
          return runSteps(attempt)
              .whenComplete(
                  (outcome, _) -> {
                    zone.openCount--;
                    zone.answerCount += outcome != null && outcome.isFinished ? 1 : 0;
                    zone.isSilent = zone.answerCount == priorAnswerCount;
                  });
        });
  }

  private CompletableFuture<Outcome> runSteps(Attempt attempt) {
    StoredGrant grant = attempt.grant;
    // A cancellation stops the queued charges, whereas a void follows the queued captures.
    boolean isCancelled =
        grant.status() == StoredGrant.Status.ENDING
            && grant.kind() == StoredGrant.Kind.SUBSCRIPTION;
    CompletableFuture<?> start =
        isCancelled
            ? payee.endMandate(grant.chain(), TIMEOUT)
            : CompletableFuture.completedFuture(null);
    return start
        .thenCompose(
            _ -> {
              List<CompletableFuture<Charge>> charges =
                  attempt.charges.stream()
                      .map(charge -> attemptCharge(attempt, charge, isCancelled))
                      .toList();
              return Futures.joinAll(charges)
                  .thenApply(_ -> charges.stream().map(CompletableFuture::join).toList());
            })
        .thenCompose(charges -> finishAttempt(new Attempt(grant, charges, attempt.startMillis)))
        .exceptionally(failure -> requireTransient(failure, deferAttempt(attempt)));
  }

  private CompletableFuture<Charge> attemptCharge(
      Attempt attempt, Charge charge, boolean isCancelled) {
    StoredGrant grant = attempt.grant;
    CompletableFuture<Charge> outcome;
    if (grant.kind() == StoredGrant.Kind.HOLD) {
      outcome =
          payee
              .capture(grant.chain(), charge.amount(), charge.reference(), TIMEOUT)
              .thenCompose(result -> checkResult(attempt, charge, result));
    } else if (isCancelled) {
      outcome = findCharge(attempt, charge, "cancelled");
    } else if (Long.parseLong(charge.name()) < grant.computePeriod(attempt.startMillis)) {
      // It would spend the limit of the next period's charge.
      outcome = findCharge(attempt, charge, "period_ended");
    } else {
      outcome =
          payee
              .charge(grant.chain(), charge.amount(), charge.reference(), TIMEOUT)
              .thenCompose(result -> checkResult(attempt, charge, result));
    }
    return outcome.exceptionally(
        failure ->
            Futures.unwrap(failure) instanceof ReferenceConflictException
                ? failCharge(grant, charge, "reference_conflict")
                : requireTransient(failure, deferCharge(charge, SILENCE)));
  }

  /** Draws nothing. The charge fails with {@code reason} unless an earlier attempt has paid it. */
  private CompletableFuture<Charge> findCharge(Attempt attempt, Charge charge, String reason) {
    return payee
        .getCharge(attempt.grant.chain(), charge.reference(), TIMEOUT)
        .thenApply(
            lookup -> {
              if (lookup.debit() != null) {
                return applyDebit(charge, lookup.status(), lookup.debit());
              }
              return lookup.status() == PaymentResult.Status.NOT_FOUND
                  ? failCharge(attempt.grant, charge, reason)
                  : deferCharge(charge, SILENCE);
            });
  }

  /** An amount above the bond would stay queued for ever, and its hold's void with it. */
  private CompletableFuture<Charge> checkResult(
      Attempt attempt, Charge charge, PaymentResult result) {
    int payerZone = attempt.grant.terms().channel().zone();
    return BondCheck.exceedsBond(connection.getNetwork(), payerZone, result)
        .thenApply(
            isAboveBond ->
                isAboveBond
                    ? failCharge(attempt.grant, charge, "net_debit_cap")
                    : applyResult(attempt, charge, result));
  }

  private Charge applyResult(Attempt attempt, Charge charge, PaymentResult result) {
    AbandonReason reason = result.reason();
    if (result.debit() != null) {
      return applyDebit(charge, result.status(), result.debit());
    } else if (reason == null) {
      return deferCharge(charge, SILENCE);
    }
    StoredGrant grant = attempt.grant;
    long validFrom =
        grant.kind() == StoredGrant.Kind.HOLD
            ? grant.terms().startsAt()
            : grant.computePeriodStart(Long.parseLong(charge.name()));
    boolean isTransient =
        switch (reason) {
          case LINK_DOWN, LINK_FULL, NET_DEBIT_CAP, EXPIRED, CONFLICT -> true;
          case GRANT_LIMIT, GRANT_INACTIVE ->
              attempt.startMillis < validFrom + MAX_CLOCK_LAG_MILLIS;
          default -> false;
        };
    String name = reason.name().toLowerCase(Locale.ROOT);
    return isTransient ? deferCharge(charge, name) : failCharge(grant, charge, name);
  }

  /** Decides the status of the grant, given the outcomes of its charges in {@code attempt}. */
  private CompletableFuture<Outcome> finishAttempt(Attempt attempt) {
    StoredGrant grant = attempt.grant;
    boolean isFinished = attempt.charges.stream().noneMatch(Charge::isQueued);
    boolean isHold = grant.kind() == StoredGrant.Kind.HOLD;
    CompletableFuture<Outcome> outcome;
    if (isFinished && grant.status() == StoredGrant.Status.ENDING) {
      outcome =
          isHold
              ? payee
                  .voidHold(grant.chain(), TIMEOUT)
                  .thenApply(_ -> toOutcome(attempt, StoredGrant.Status.VOIDED))
              : CompletableFuture.completedFuture(toOutcome(attempt, StoredGrant.Status.CANCELLED));
    } else if (!isHold
        && !attempt.charges.isEmpty()
        && attempt.charges.stream().allMatch(Charge::isPaid)) {
      outcome = CompletableFuture.completedFuture(toOutcome(attempt, grant.status()));
    } else {
      outcome =
          payee
              .getGrantStatus(grant.chain(), TIMEOUT)
              .thenApply(status -> applyState(attempt, status.state()));
    }
    return outcome.exceptionally(
        failure ->
            requireTransient(
                failure, new Outcome(grant, attempt.charges, attempt.startMillis, false)));
  }

  private static Outcome applyState(Attempt attempt, GrantStatus.State state) {
    return switch (state) {
      case NOT_LOGGED, ACTIVE -> toOutcome(attempt, attempt.grant.status());
      case EXPIRED -> toOutcome(attempt, StoredGrant.Status.EXPIRED);
      case EXITED -> toOutcome(attempt, StoredGrant.Status.EXITED);
      case ENDED -> toOutcome(attempt, StoredGrant.Status.ENDED);
      // That zone answers no more. If it did debit a charge, the credit's event overrides this.
      case ZONE_SEALED ->
          toOutcome(
              new Attempt(
                  attempt.grant,
                  attempt.charges.stream()
                      .map(
                          it ->
                              it.isQueued()
                                  ? it.withOutcome(
                                      OutgoingPayment.Status.FAILED, "zone_sealed", null)
                                  : it)
                      .toList(),
                  attempt.startMillis),
              StoredGrant.Status.ZONE_SEALED);
    };
  }

  /** A grant keeps its status until each of its charges is decided. */
  private static Outcome toOutcome(Attempt attempt, StoredGrant.Status status) {
    boolean isFinished = attempt.charges.stream().noneMatch(Charge::isQueued);
    return new Outcome(
        isFinished ? attempt.grant.withStatus(status) : attempt.grant,
        attempt.charges,
        attempt.startMillis,
        isFinished);
  }

  private static Outcome deferAttempt(Attempt attempt) {
    return new Outcome(
        attempt.grant,
        attempt.charges.stream().map(charge -> deferCharge(charge, SILENCE)).toList(),
        attempt.startMillis,
        false);
  }

  private static Charge applyDebit(
      Charge charge, PaymentResult.Status status, DebitEvidence debit) {
    return charge.withOutcome(
        status == PaymentResult.Status.FINAL
            ? OutgoingPayment.Status.FINAL
            : OutgoingPayment.Status.PENDING,
        null,
        debit.transfer().id().toString());
  }

  private Charge failCharge(StoredGrant grant, Charge charge, String reason) {
    boolean isCertain =
        grant.attemptCount() == 1 || System.nanoTime() - startNanos > MAX_DRAW_LIFETIME.toNanos();
    return isCertain
        ? charge.withOutcome(OutgoingPayment.Status.FAILED, reason, null)
        : deferCharge(charge, reason);
  }

  private static Charge deferCharge(Charge charge, String reason) {
    return charge.withOutcome(OutgoingPayment.Status.QUEUED, reason, null);
  }

  /** Returns {@code fallback}, or throws {@code failure} if no later attempt could avoid it. */
  private static <T> T requireTransient(Throwable failure, T fallback) {
    return switch (Futures.unwrap(failure)) {
      case ApiException _, VerificationException _, MalformedException _, ZoneSealedException _ ->
          fallback;
      case Throwable cause -> throw new CompletionException(cause);
    };
  }
}
