package io.nereid.merchant.leader;

import io.nereid.client.HistoryEntry;
import io.nereid.merchant.MerchantConfig;
import io.nereid.merchant.store.Event;
import io.nereid.merchant.store.Events;
import io.nereid.merchant.store.Lease;
import io.nereid.merchant.store.OutgoingPayment;
import io.nereid.merchant.store.OutgoingPayments;
import io.nereid.merchant.store.Sql;
import io.nereid.protocol.evidence.CreditRecord;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/** Writes each credit's event. The event, an automatic refund and the cursor commit together. */
record CreditRecorder(
    MerchantConfig config,
    Lease lease,
    InvoiceMatcher matcher,
    DeliveryRecorder deliveries,
    ZoneMonitor zone,
    Signal eventSignal) {
  void recordCredits() throws InterruptedException {
    List<InvoiceMatcher.Match> matches = matcher.takeMatches();
    List<OutgoingPayment> refunds = new ArrayList<>();
    List<Event> events = new ArrayList<>();
    for (InvoiceMatcher.Match match : matches) {
      HistoryEntry payment = match.payment();
      OutgoingPayment refund = null;
      if (config.refundsAutomatically(match.type())) {
        // No idempotency key has a colon.
        refund =
            OutgoingPayment.ofRefund(
                "auto:" + payment.sequence(), match.credit(), payment.amount());
        refunds.add(refund);
      }
      events.add(Event.ofCredit(match.type(), payment, match.invoice(), refund));
    }
    Function<Sql, List<Event>> resolveEvents =
        deliveries.prepareEvents(events, listPossibleDeliveries(matches));
    Instant now = zone.getNetworkTime();
    lease.runFenced(
        sql -> {
          new OutgoingPayments(sql).insertPayments(refunds, null, now);
          if (!refunds.isEmpty()) {
            // Before a restore, these may have been reported as failed.
            long restoredSequence = new Events(sql).readRestoredCreditSequence();
            new OutgoingPayments(sql)
                .cancelAfterRestore(
                    refunds.stream()
                        .filter(
                            refund ->
                                Objects.requireNonNull(refund.paymentSequence())
                                    <= restoredSequence)
                        .toList(),
                    now.plus(PaymentExecutor.TIMEOUT));
          }
          new Events(sql).appendEvents(resolveEvents.apply(sql), now);
          new Events(sql)
              .saveCreditCursor(
                  matches.getFirst().payment().sequence() - 1,
                  matches.getLast().payment().sequence());
        });
    matcher.acceptRecorded(matches.getLast().payment().sequence());
    eventSignal.notifyWaiter();
  }

  private List<HistoryEntry> listPossibleDeliveries(List<InvoiceMatcher.Match> matches) {
    List<InvoiceMatcher.Match> deposits =
        matches.stream()
            .filter(match -> match.credit().source() == CreditRecord.Source.DEPOSIT)
            .toList();
    return !deposits.isEmpty()
            && deliveries
                .finder()
                .mayHaveDeliveries(
                    deposits.getLast().credit().credit().inclusion().header().ledgerHeight())
        ? deposits.stream().map(InvoiceMatcher.Match::payment).toList()
        : List.of();
  }
}
