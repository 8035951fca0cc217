package io.nereid.merchant.leader;

import io.nereid.client.Amounts;
import io.nereid.client.ChannelViewer;
import io.nereid.client.HistoryEntry;
import io.nereid.client.References;
import io.nereid.client.ZoneSealedException;
import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.Futures;
import io.nereid.merchant.MerchantConfig;
import io.nereid.merchant.store.Event;
import io.nereid.merchant.store.Events;
import io.nereid.merchant.store.Invoices;
import io.nereid.merchant.store.Lease;
import io.nereid.merchant.store.OutgoingPayment;
import io.nereid.merchant.store.OutgoingPayments;
import io.nereid.merchant.store.Sql;
import io.nereid.merchant.store.StoredInvoice;
import io.nereid.protocol.api.ApiException;
import io.nereid.protocol.api.ErrorCode;
import io.nereid.protocol.evidence.CreditRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Matches credits with invoices. A credit's event, invoice state, refund and cursor commit
 * together.
 */
final class CreditRecorder {
  private static final Logger LOG = LoggerFactory.getLogger(CreditRecorder.class);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration SEALED_ZONE_INTERVAL = Duration.ofSeconds(10);
  private static final int MAX_QUEUED_PAGES = 2;

  private final MerchantConfig config;
  private final Lease lease;
  private final Amounts amounts;
  private final ChannelViewer.Subscription<CreditRecord> subscription;
  private final Signal eventSignal;
  private final BlockingQueue<List<CreditRecord>> pages =
      new ArrayBlockingQueue<>(MAX_QUEUED_PAGES);

  CreditRecorder(
      MerchantConfig config, Lease lease, ChannelViewer viewer, long cursor, Signal eventSignal) {
    this.config = config;
    this.lease = lease;
    this.amounts = viewer.getAmounts();
    this.subscription = viewer.subscribe(Chain.CREDITS, cursor + 1);
    this.eventSignal = eventSignal;
  }

  /** Has its own thread, so that the next page is saved as exit evidence during a commit. */
  void readCredits() throws InterruptedException {
    try {
      List<CreditRecord> credits = subscription.poll(POLL_TIMEOUT);
      if (!credits.isEmpty()) {
        pages.put(credits);
      }
    } catch (ApiException e) {
      if (!Futures.hasCode(e, ErrorCode.UNAVAILABLE)) {
        throw e;
      }
      LOG.warn("The credit stream is interrupted: {}", e.getMessage());
    } catch (ZoneSealedException e) {
      LOG.error("No more credits can arrive: {}", e.getMessage());
      Thread.sleep(SEALED_ZONE_INTERVAL);
    }
  }

  void recordCredits() throws InterruptedException {
    List<List<CreditRecord>> batch = new ArrayList<>(List.of(pages.take()));
    pages.drainTo(batch);
    List<CreditRecord> credits = batch.stream().flatMap(List::stream).toList();
    lease.runFenced(sql -> applyCredits(sql, credits));
    eventSignal.notifyWaiter();
  }

  private void applyCredits(Sql sql, List<CreditRecord> credits) {
    Map<String, StoredInvoice> invoices =
        new Invoices(sql).findInvoices(credits.stream().map(CreditRecorder::getReference).toList());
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
