package io.nereid.merchant.leader;

import io.nereid.client.Amounts;
import io.nereid.client.HistoryEntry;
import io.nereid.client.References;
import io.nereid.client.rpc.Chain;
import io.nereid.merchant.MerchantConfig;
import io.nereid.merchant.store.Event;
import io.nereid.merchant.store.Events;
import io.nereid.merchant.store.Invoices;
import io.nereid.merchant.store.Lease;
import io.nereid.merchant.store.OutgoingPayment;
import io.nereid.merchant.store.OutgoingPayments;
import io.nereid.merchant.store.Sql;
import io.nereid.merchant.store.StoredInvoice;
import io.nereid.protocol.evidence.CreditRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Matches credits with invoices. A credit's event, invoice state, refund and cursor commit
 * together.
 */
record CreditRecorder(MerchantConfig config, Lease lease, CreditFeed feed, Signal eventSignal) {
  /** A transaction delays refunds and the heartbeat. */
  private static final int MAX_CREDITS_PER_COMMIT = 2_000;

  void recordCredits() throws InterruptedException {
    List<CreditRecord> credits = feed.takeCredits(MAX_CREDITS_PER_COMMIT);
    lease.runFenced(sql -> applyCredits(sql, credits));
    eventSignal.notifyWaiter();
  }

  private void applyCredits(Sql sql, List<CreditRecord> credits) {
    Map<String, StoredInvoice> invoices =
        new Invoices(sql).findInvoices(credits.stream().map(CreditRecorder::getReference).toList());
    Amounts amounts = feed.getViewer().getAmounts();
    List<StoredInvoice> paidInvoices = new ArrayList<>();
    List<OutgoingPayment> refunds = new ArrayList<>();
    List<Event> events = new ArrayList<>();
    for (CreditRecord credit : credits) {
      StoredInvoice invoice = invoices.get(getReference(credit));
      Event.Type type = classifyCredit(credit, invoice);
      HistoryEntry payment = HistoryEntry.fromCredit(credit, amounts);
      OutgoingPayment refund = null;
      if (invoice != null && type == Event.Type.INVOICE_PAID) {
        invoice = invoice.withPayment(payment.sequence());
        invoices.put(invoice.reference(), invoice);
        paidInvoices.add(invoice);
      } else if (config.refundsAutomatically(type)) {
        // No idempotency key has a colon.
        refund = OutgoingPayment.ofRefund("auto:" + payment.sequence(), credit, payment.amount());
        refunds.add(refund);
      }
      events.add(Event.ofCredit(type, payment, invoice, refund));
    }
    new Invoices(sql).markPaid(paidInvoices);
    new OutgoingPayments(sql).insertPayments(refunds, null);
    new Events(sql).appendEvents(events);
    new Events(sql).saveCreditCursor(credits.getLast().getCreditSequence());
  }

  private static Event.Type classifyCredit(CreditRecord credit, @Nullable StoredInvoice invoice) {
    if (credit.source() != CreditRecord.Source.PAYMENT) {
      return Event.Type.DEPOSIT;
    }
    if (invoice == null) {
      return Event.Type.PAYMENT_UNMATCHED;
    }
    if (invoice.status() == StoredInvoice.Status.PAID) {
      return Event.Type.PAYMENT_DUPLICATE;
    }
    if (invoice.status() == StoredInvoice.Status.EXPIRED
        || Chain.CREDITS.getTime(credit) > invoice.parseExpiry().toEpochMilli()) {
      return Event.Type.PAYMENT_LATE;
    }
    return credit.credit().state().amount() == invoice.amount()
        ? Event.Type.INVOICE_PAID
        : Event.Type.PAYMENT_WRONG_AMOUNT;
  }

  private static String getReference(CreditRecord credit) {
    return References.canonicalize(Chain.CREDITS.getReference(credit));
  }
}
