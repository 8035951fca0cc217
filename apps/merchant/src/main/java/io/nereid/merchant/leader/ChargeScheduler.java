package io.nereid.merchant.leader;

import io.nereid.client.rpc.Backoff;
import io.nereid.merchant.store.Charge;
import io.nereid.merchant.store.ChargeReferences;
import io.nereid.merchant.store.Charges;
import io.nereid.merchant.store.Event;
import io.nereid.merchant.store.Events;
import io.nereid.merchant.store.Lease;
import io.nereid.merchant.store.OutgoingPayment;
import io.nereid.merchant.store.Sql;
import io.nereid.merchant.store.StoredGrant;
import io.nereid.merchant.store.StoredGrants;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Moves the due subscriptions and holds to the {@link ChargeExecutor}, and their outcomes back. */
final class ChargeScheduler {
  private static final int WINDOW = 512;

  /** A refund and the credits wait for the running transaction. */
  private static final int MAX_GRANTS_PER_COMMIT = 128;

  /** Any server may queue a capture, so the leader polls. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private static final Backoff RETRY_BACKOFF = new Backoff(500, 30_000);

  /** No credit shows a payer's exit, so a hold's status is read after each tenth of its age. */
  private static final int STATUS_READS_PER_AGE = 10;

  private static final long MIN_STATUS_INTERVAL_MILLIS = 1_000;
  private static final long MAX_STATUS_INTERVAL_MILLIS = 300_000;

  private final Lease lease;
  private final ChargeExecutor executor;
  private final ChargeReferences references;
  private final ZoneMonitor zone;
  private final Signal eventSignal;
  private final Signal outcomeSignal = new Signal();
  private final BlockingQueue<CompletableFuture<ChargeExecutor.Outcome>> outcomes =
      new LinkedBlockingQueue<>();
  private int inFlightCount;

  /** The last credit from before this term, or null before its first round. */
  private @Nullable Long initialCreditSequence;

  /** Until then, the table of charges may lack a capture that a restore has lost. */
  private boolean areInitialCreditsRecorded;

  ChargeScheduler(
      Lease lease,
      ChargeExecutor executor,
      ChargeReferences references,
      ZoneMonitor zone,
      Signal eventSignal) {
    this.lease = lease;
    this.executor = executor;
    this.references = references;
    this.zone = zone;
    this.eventSignal = eventSignal;
  }

  void runRound() throws InterruptedException {
    zone.waitForNetworkTime();
    checkInitialCredits();
    if (outcomes.isEmpty()) {
      outcomeSignal.await(POLL_INTERVAL);
    }
    List<CompletableFuture<ChargeExecutor.Outcome>> completed = new ArrayList<>();
    outcomes.drainTo(completed, MAX_GRANTS_PER_COMMIT);
    List<ChargeExecutor.Outcome> attempted =
        completed.stream().map(CompletableFuture::join).toList();
    inFlightCount -= attempted.size();
    int capacity = Math.min(MAX_GRANTS_PER_COMMIT, WINDOW - inFlightCount);
    long now = zone.getNetworkTime().toEpochMilli();
    if (attempted.isEmpty()
        && (capacity == 0
            || !lease.database().call(sql -> new StoredGrants(sql).hasDueGrant(now)))) {
      return;
    }
    List<ChargeExecutor.Attempt> attempts =
        lease.callFenced(
            sql -> {
              saveOutcomes(sql, attempted, now);
              return startAttempts(sql, now, capacity);
            });
    eventSignal.notifyWaiter();
    inFlightCount += attempts.size();
    for (ChargeExecutor.Attempt attempt : attempts) {
      CompletableFuture<ChargeExecutor.Outcome> outcome = runAttempt(attempt);
      var _ =
          outcome.whenComplete(
              (_, _) -> {
                outcomes.add(outcome);
                outcomeSignal.notifyWaiter();
              });
    }
  }

  private void checkInitialCredits() {
    if (areInitialCreditsRecorded) {
      return;
    }
    if (initialCreditSequence == null) {
      initialCreditSequence = zone.getCreditSequence();
    }
    areInitialCreditsRecorded =
        lease.database().call(sql -> new Events(sql).readCursors()).creditCursor()
            >= initialCreditSequence;
  }

  /** The end of a hold is repeated later if its {@code captured_amount} could be too low. */
  private CompletableFuture<ChargeExecutor.Outcome> runAttempt(ChargeExecutor.Attempt attempt) {
    boolean mayEnd = areInitialCreditsRecorded || attempt.grant().kind() != StoredGrant.Kind.HOLD;
    return executor
        .runAttempt(attempt)
        .thenApply(
            outcome ->
                mayEnd || !outcome.grant().hasEnded()
                    ? outcome
                    : new ChargeExecutor.Outcome(
                        attempt.grant(), outcome.charges(), outcome.startMillis(), false));
  }

  /** Store, then draw: a subscription gets the charge of its current period, unless it has it. */
  private List<ChargeExecutor.Attempt> startAttempts(Sql sql, long now, int limit) {
    List<StoredGrant> grants = new StoredGrants(sql).startAttempts(now, limit);
    Charges charges = new Charges(sql);
    charges.insertCharges(
        grants.stream()
            .filter(
                grant ->
                    grant.kind() == StoredGrant.Kind.SUBSCRIPTION
                        && grant.status() == StoredGrant.Status.ACTIVE)
            .filter(grant -> grant.terms().startsAt() <= now && now < grant.terms().expiresAt())
            .map(
                grant ->
                    references.createCharge(
                        grant, Long.toString(grant.computePeriod(now)), grant.amount()))
            .toList(),
        now);
    Map<String, List<Charge>> queuedById =
        charges.listQueuedCharges(grants.stream().map(StoredGrant::id).toList()).stream()
            .collect(Collectors.groupingBy(Charge::id));
    return grants.stream()
        .map(
            grant ->
                new ChargeExecutor.Attempt(
                    grant,
                    queuedById.getOrDefault(grant.id(), List.of()).stream()
                        .filter(charge -> charge.kind() == grant.kind())
                        .toList(),
                    now))
        .toList();
  }

  private static void saveOutcomes(Sql sql, List<ChargeExecutor.Outcome> attempted, long now) {
    StoredGrants grants = new StoredGrants(sql);
    Charges charges = new Charges(sql);
    List<StoredGrant> saved =
        grants.finishAttempts(
            attempted.stream()
                .map(
                    it ->
                        new StoredGrants.Progress(
                            it.grant(), it.isFinished(), computeDueTime(it, now)))
                .toList());
    List<Event> events = new ArrayList<>();
    charges.saveOutcomes(attempted.stream().flatMap(it -> it.charges().stream()).toList()).stream()
        .filter(charge -> charge.status() == OutgoingPayment.Status.FAILED)
        .forEach(charge -> events.add(Event.ofFailedCharge(charge)));
    for (StoredGrant grant : saved.stream().filter(StoredGrant::hasEnded).toList()) {
      List<Charge> latest = charges.listCharges(grant);
      // The zone keeps nothing of an ended grant, so it cannot tell a full capture from a void.
      if (grant.kind() == StoredGrant.Kind.HOLD && Charge.sumPaid(latest) == grant.amount()) {
        grant = grant.withStatus(StoredGrant.Status.CAPTURED);
        grants.saveStatus(grant);
      }
      events.add(Event.ofEnd(grant.toView(latest)));
    }
    new Events(sql).appendEvents(events, Instant.ofEpochMilli(now));
  }

  private static long computeDueTime(ChargeExecutor.Outcome outcome, long now) {
    StoredGrant grant = outcome.grant();
    long nextPeriodStart =
        grant.kind() == StoredGrant.Kind.HOLD
            ? Long.MAX_VALUE
            : grant.computePeriodStart(grant.computePeriod(outcome.startMillis()) + 1);
    if (!outcome.isFinished()) {
      return Math.min(
          nextPeriodStart,
          now
              + RETRY_BACKOFF
                  .computeDelay(grant.attemptCount(), 0, ThreadLocalRandom.current())
                  .toMillis());
    }
    long next =
        grant.kind() == StoredGrant.Kind.HOLD
            ? now
                + Math.clamp(
                    (now - grant.createdAt()) / STATUS_READS_PER_AGE,
                    MIN_STATUS_INTERVAL_MILLIS,
                    MAX_STATUS_INTERVAL_MILLIS)
            : nextPeriodStart;
    return Math.min(next, Math.max(grant.terms().expiresAt(), now + MIN_STATUS_INTERVAL_MILLIS));
  }
}
