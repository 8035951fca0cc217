package io.nereid.merchant.leader;

import io.nereid.client.HistoryEntry;
import io.nereid.merchant.MerchantConfig;
import io.nereid.merchant.store.Event;
import io.nereid.merchant.store.Events;
import io.nereid.merchant.store.Lease;
import io.nereid.merchant.store.LedgerCredits;
import io.nereid.merchant.store.OutgoingPayment;
import io.nereid.merchant.store.OutgoingPayments;
import io.nereid.merchant.store.Sql;
import io.nereid.protocol.core.Hash;
import io.nereid.protocol.evidence.CreditRecord;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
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
    zone.waitForNetworkTime();
    List<OutgoingPayment> refunds = new ArrayList<>();
    List<Event> events = new ArrayList<>();
    List<InvoiceMatcher.Match> unreported = listUnreported(matches);
    for (InvoiceMatcher.Match match : unreported) {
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
        deliveries.prepareEvents(events, listPossibleDeliveries(unreported));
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

  /** Omits credits that were reported from the ledger, unless one has only now paid an invoice. */
  private List<InvoiceMatcher.Match> listUnreported(List<InvoiceMatcher.Match> matches) {
    List<HistoryEntry> payments = matches.stream().map(InvoiceMatcher.Match::payment).toList();
    Set<Hash> reportedIds =
        lease.database().call(sql -> new LedgerCredits(sql).findReportedIds(payments));
    return matches.stream()
        .filter(
            match ->
                match.type() == Event.Type.INVOICE_PAID
                    || !reportedIds.contains(match.payment().id()))
        .toList();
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
