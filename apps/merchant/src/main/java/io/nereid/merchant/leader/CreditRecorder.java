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
    Map<Long, StoredInvoice> paid =
        new Invoices(sql)
            .payInvoices(
                credits.stream()
                    .filter(credit -> credit.source() == CreditRecord.Source.PAYMENT)
                    .map(CreditRecorder::toInvoiceCredit)
                    .toList());
    Map<String, StoredInvoice> others =
        new Invoices(sql)
            .findInvoices(
                credits.stream()
                    .filter(credit -> !paid.containsKey(credit.getCreditSequence()))
                    .map(CreditRecorder::getReference)
                    .toList());
    Amounts amounts = feed.getViewer().getAmounts();
    List<OutgoingPayment> refunds = new ArrayList<>();
    List<Event> events = new ArrayList<>();
    for (CreditRecord credit : credits) {
      HistoryEntry payment = HistoryEntry.fromCredit(credit, amounts);
      StoredInvoice invoice = paid.get(payment.sequence());
      Event.Type type = Event.Type.INVOICE_PAID;
      if (invoice == null) {
        invoice = findUnpayableInvoice(others, credit);
        type = classifyCredit(credit, invoice);
      }
      OutgoingPayment refund = null;
      if (config.refundsAutomatically(type)) {
        // No idempotency key has a colon.
        refund = OutgoingPayment.ofRefund("auto:" + payment.sequence(), credit, payment.amount());
        refunds.add(refund);
      }
      events.add(Event.ofCredit(type, payment, invoice, refund));
    }
    new OutgoingPayments(sql).insertPayments(refunds, null);
    new Events(sql).appendEvents(events);
    new Events(sql).saveCreditCursor(credits.getLast().getCreditSequence());
  }

  private static @Nullable StoredInvoice findUnpayableInvoice(
      Map<String, StoredInvoice> invoices, CreditRecord credit) {
    StoredInvoice stored = invoices.get(getReference(credit));
    if (stored == null) {
      return null;
    }
    StoredInvoice invoice = stored.rewindTo(credit.getCreditSequence());
    // If the credit could have paid it, it was created after the update, and so after the credit.
    return invoice.status() == StoredInvoice.Status.OPEN
            && invoice.amount() == credit.credit().state().amount()
            && !isLate(credit, invoice)
        ? null
        : invoice;
  }

  /** Classifies a credit that has paid no invoice. */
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
    return isLate(credit, invoice) ? Event.Type.PAYMENT_LATE : Event.Type.PAYMENT_WRONG_AMOUNT;
  }

  private static boolean isLate(CreditRecord credit, StoredInvoice invoice) {
    return invoice.status() == StoredInvoice.Status.EXPIRED
        || Chain.CREDITS.getTime(credit) > invoice.parseExpiry().toEpochMilli();
  }

  private static Invoices.Credit toInvoiceCredit(CreditRecord credit) {
    return new Invoices.Credit(
        getReference(credit),
        credit.credit().state().amount(),
        Chain.CREDITS.getTime(credit),
        credit.getCreditSequence());
  }

  private static String getReference(CreditRecord credit) {
    return References.canonicalize(Chain.CREDITS.getReference(credit));
  }
}
