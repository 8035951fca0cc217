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
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * Moves queued payments to the wallet, and their outcomes back. Each kind has its own window, so a
 * refund waits for at most one window of payout rows.
 */
final class PaymentScheduler {
  private static final int WINDOW = 256;

  /** Any server may queue a payment, so the leader polls. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private static final Backoff RETRY_BACKOFF = new Backoff(500, 60_000);

  private final Lease lease;
  private final PaymentExecutor executor;
  private final ZoneMonitor zone;
  private final Signal eventSignal;
  private final Signal outcomeSignal = new Signal();
  private final BlockingQueue<CompletableFuture<OutgoingPayment>> outcomes =
      new LinkedBlockingQueue<>();
  private final Map<OutgoingPayment.Kind, Integer> inFlightCounts =
      new EnumMap<>(OutgoingPayment.Kind.class);

  private long maxExpiry;

  PaymentScheduler(Lease lease, PaymentExecutor executor, ZoneMonitor zone, Signal eventSignal) {
    this.lease = lease;
    this.executor = executor;
    this.zone = zone;
    this.eventSignal = eventSignal;
    lease.runFenced(sql -> new OutgoingPayments(sql).recoverAttempts());
  }

  void runRound() throws InterruptedException {
    outcomeSignal.await(POLL_INTERVAL);
    List<CompletableFuture<OutgoingPayment>> completed = new ArrayList<>();
    outcomes.drainTo(completed);
    List<OutgoingPayment> attempted = completed.stream().map(CompletableFuture::join).toList();
    attempted.forEach(payment -> inFlightCounts.merge(payment.kind(), -1, Integer::sum));
    long now = System.currentTimeMillis();
    List<OutgoingPayment.Kind> kinds =
        Stream.of(OutgoingPayment.Kind.values()).filter(kind -> getCapacity(kind) > 0).toList();
    if (attempted.isEmpty()
        && lease
            .database()
            .call(
                sql ->
                    kinds.stream()
                        .noneMatch(kind -> new OutgoingPayments(sql).hasDuePayment(kind, now)))) {
      return;
    }
    // Store, then send: the next leader knows each payment that this one may sign, and until when
    // the zone would accept it. A wrong estimate only delays payments.
    maxExpiry = Math.max(maxExpiry, zone.estimateTime() + PaymentExecutor.TIMEOUT.toMillis());
    List<OutgoingPayments.Attempt> attempts =
        lease.callFenced(
            sql -> {
              saveOutcomes(sql, attempted, now);
              return kinds.stream()
                  .flatMap(
                      kind ->
                          new OutgoingPayments(sql)
                              .startAttempts(kind, now, maxExpiry, getCapacity(kind)).stream())
                  .toList();
            });
    eventSignal.notifyWaiter();
    for (OutgoingPayments.Attempt attempt : attempts) {
      inFlightCounts.merge(attempt.payment().kind(), 1, Integer::sum);
      CompletableFuture<OutgoingPayment> outcome = executor.runAttempt(attempt);
      var _ =
          outcome.whenComplete(
              (_, _) -> {
                outcomes.add(outcome);
                outcomeSignal.notifyWaiter();
              });
    }
  }

  private int getCapacity(OutgoingPayment.Kind kind) {
    return !zone.isStarted() || (kind == OutgoingPayment.Kind.PAYOUT && executor.isIndexing())
        ? 0
        : WINDOW - inFlightCounts.getOrDefault(kind, 0);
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
            events.add(Event.ofPayout(payout));
          }
        });
    new Events(sql).appendEvents(events);
  }
}
