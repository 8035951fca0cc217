package io.nereid.merchant.leader;

import io.nereid.client.rpc.Backoff;
import io.nereid.merchant.store.Event;
import io.nereid.merchant.store.Events;
import io.nereid.merchant.store.Lease;
import io.nereid.merchant.store.OutgoingPayment;
import io.nereid.merchant.store.OutgoingPayments;
import io.nereid.merchant.store.Payout;
import io.nereid.merchant.store.Payouts;
import io.nereid.merchant.store.Sql;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Moves the queued payments of one kind to the wallet, and their outcomes back. Each kind has its
 * own window and transactions, so a refund waits for at most one window of payout rows.
 */
final class PaymentScheduler {
  private static final int WINDOW = 256;

  /** A refund waits for the running transaction twice. */
  private static final int MAX_ROWS_PER_COMMIT = 96;

  /** Any server may queue a payment, so the leader polls. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private static final Backoff RETRY_BACKOFF = new Backoff(500, 60_000);

  private final OutgoingPayment.Kind kind;
  private final Lease lease;
  private final PaymentExecutor executor;
  private final FailureGuard failures;
  private final KeySpending spending;
  private final ZoneMonitor zone;
  private final Signal eventSignal;
  private final Signal outcomeSignal = new Signal();
  private final BlockingQueue<CompletableFuture<OutgoingPayment>> outcomes =
      new LinkedBlockingQueue<>();
  private int inFlightCount;
  private long maxExpiry;

  PaymentScheduler(
      OutgoingPayment.Kind kind,
      Lease lease,
      PaymentExecutor executor,
      FailureGuard failures,
      KeySpending spending,
      ZoneMonitor zone,
      Signal eventSignal) {
    this.kind = kind;
    this.lease = lease;
    this.executor = executor;
    this.failures = failures;
    this.spending = spending;
    this.zone = zone;
    this.eventSignal = eventSignal;
  }

  void runRound() throws InterruptedException {
    if (outcomes.isEmpty()) {
      outcomeSignal.await(POLL_INTERVAL);
    }
    List<CompletableFuture<OutgoingPayment>> completed = new ArrayList<>();
    outcomes.drainTo(completed, MAX_ROWS_PER_COMMIT);
    List<OutgoingPayment> attempted =
        failures.protectFailures(completed.stream().map(CompletableFuture::join).toList());
    inFlightCount -= attempted.size();
    int capacity = getCapacity();
    long now = zone.getNetworkTime().toEpochMilli();
    if (attempted.isEmpty()
        && (capacity == 0
            || !lease.database().call(sql -> new OutgoingPayments(sql).hasDuePayment(kind, now)))) {
      return;
    }
    // Store, then send: the next leader knows each payment that this one may sign, and until when
    // the zone would accept it. A wrong estimate only delays payments.
    maxExpiry = Math.max(maxExpiry, zone.estimateTime() + PaymentExecutor.TIMEOUT.toMillis());
    List<OutgoingPayments.Attempt> attempts =
        lease.callFenced(
            sql -> {
              saveOutcomes(sql, attempted, now);
              return new OutgoingPayments(sql).startAttempts(kind, now, maxExpiry, capacity);
            });
    eventSignal.notifyWaiter();
    inFlightCount += attempts.size();
    boolean mayPay = attempts.isEmpty() || spending.protectPayments();
    boolean mayPayRetries = mayPay && failures.protectRetries(attempts);
    for (OutgoingPayments.Attempt attempt : attempts) {
      CompletableFuture<OutgoingPayment> outcome =
          (attempt.isUnmarkedRetry() ? mayPayRetries : mayPay)
              ? executor.runAttempt(attempt)
              : CompletableFuture.completedFuture(
                  PaymentExecutor.deferPayment(attempt.payment(), "zone_unavailable"));
      var _ =
          outcome.whenComplete(
              (_, _) -> {
                outcomes.add(outcome);
                outcomeSignal.notifyWaiter();
              });
    }
  }

  private int getCapacity() {
    return !zone.isStarted()
            || !zone.hasNetworkTime()
            || !failures.checkDatabase()
            || (kind == OutgoingPayment.Kind.PAYOUT && executor.isIndexing())
        ? 0
        : Math.min(MAX_ROWS_PER_COMMIT, WINDOW - inFlightCount);
  }

  private static void saveOutcomes(Sql sql, List<OutgoingPayment> attempted, long now) {
    new OutgoingPayments(sql)
        .finishAttempts(
            attempted,
            payment ->
                now
                    + RETRY_BACKOFF
                        .computeDelay(payment.attemptCount(), 0, ThreadLocalRandom.current())
                        .toMillis());
    List<Event> events = new ArrayList<>();
    Map<String, List<OutgoingPayment>> rowsByPayout = new TreeMap<>();
    for (OutgoingPayment payment :
        attempted.stream().filter(OutgoingPayment::isFinished).toList()) {
      if (payment.kind() == OutgoingPayment.Kind.REFUND) {
        events.add(Event.ofRefund(payment));
      } else {
        rowsByPayout.computeIfAbsent(payment.id(), _ -> new ArrayList<>()).add(payment);
      }
    }
    rowsByPayout.forEach(
        (id, rows) -> {
          Payout payout = new Payouts(sql).addFinishedRows(id, rows);
          if (payout.completed()) {
            events.add(
                Event.ofPayout(
                    payout,
                    new OutgoingPayments(sql).listPayments(OutgoingPayment.Kind.PAYOUT, id)));
          }
        });
    new Events(sql).appendEvents(events, Instant.ofEpochMilli(now));
  }
}
