package io.nereid.merchant.leader;

import io.nereid.client.HistoryEntry;
import io.nereid.client.References;
import io.nereid.merchant.store.Charge;
import io.nereid.merchant.store.ChargeReferences;
import io.nereid.merchant.store.Charges;
import io.nereid.merchant.store.Event;
import io.nereid.merchant.store.Events;
import io.nereid.merchant.store.Invoices;
import io.nereid.merchant.store.Lease;
import io.nereid.merchant.store.Sql;
import io.nereid.merchant.store.StoredInvoice;
import io.nereid.merchant.store.UnresolvedDeposits;
import io.nereid.protocol.api.IncomingTransfer;
import io.nereid.protocol.core.Hash;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Gives a payment that the ledger has delivered the event of a payment, and pays its invoice. If
 * its lookup fails, it is reported as a deposit, and gets that event when a later lookup succeeds.
 *
 * @param matchedSequence the last credit that has its event, or will get it in this term
 */
record DeliveryRecorder(
    Lease lease,
    DeliveryFinder finder,
    ZoneMonitor zone,
    Signal eventSignal,
    AtomicLong matchedSequence,
    ChargeReferences references) {
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
  private static final int RETRY_BATCH_SIZE = 256;

  /**
   * @param reference the canonical one, or null if no invoice can have it
   */
  private record Delivery(HistoryEntry payment, @Nullable String reference, long timeMillis) {}

  /**
   * Looks {@code deposits} up, which may take seconds. Returns the work for the transaction that
   * reports them, which returns the credits' {@code events} with those of deliveries replaced.
   */
  Function<Sql, List<Event>> prepareEvents(List<Event> events, List<HistoryEntry> deposits) {
    DeliveryFinder.Result result = findDeliveries(deposits);
    List<Delivery> deliveries = listDeliveries(deposits, result);
    List<HistoryEntry> unresolved =
        deposits.stream().filter(deposit -> result.unresolvedIds().contains(deposit.id())).toList();
    return sql -> {
      new UnresolvedDeposits(sql)
          .insertDeposits(unresolved, result.isLedgerSilent(), zone.getNetworkTime());
      Map<Hash, Event> replacements = new HashMap<>();
      matchInvoices(new Invoices(sql), deliveries)
          .forEach(event -> replacements.put(getPaymentId(event), event));
      return matchCharges(
          sql,
          events.stream()
              .map(event -> replacements.getOrDefault(getPaymentId(event), event))
              .toList());
    };
  }

  /**
   * Returns the work that pays the invoices of {@code payments}, which their zone has credited, and
   * returns their events. Those have the ids that the credit chain would have given them.
   */
  Function<Sql, List<Event>> prepareReceiptEvents(List<HistoryEntry> payments) {
    List<Delivery> deliveries =
        payments.stream()
            .map(payment -> createDelivery(payment, Instant.parse(payment.time()).toEpochMilli()))
            .toList();
    return sql ->
        matchCharges(
            sql,
            matchInvoices(new Invoices(sql), deliveries).stream()
                .map(
                    event ->
                        Event.ofCredit(
                            event.type(),
                            Objects.requireNonNull(event.payment()),
                            event.invoice(),
                            null))
                .toList());
  }

  void retryLookups() throws InterruptedException {
    zone.waitForNetworkTime();
    Instant now = zone.getNetworkTime();
    List<HistoryEntry> deposits =
        lease
            .database()
            .call(sql -> new UnresolvedDeposits(sql).listDueDeposits(now, RETRY_BATCH_SIZE));
    if (deposits.isEmpty()) {
      Thread.sleep(RETRY_INTERVAL);
      return;
    }
    DeliveryFinder.Result result = findDeliveries(deposits);
    List<Delivery> deliveries = listDeliveries(deposits, result);
    lease.runFenced(
        sql -> {
          UnresolvedDeposits table = new UnresolvedDeposits(sql);
          table.deferDeposits(
              result.unresolvedIds(), result.isLedgerSilent(), zone.getNetworkTime());
          table.deleteDeposits(
              deposits.stream()
                  .map(HistoryEntry::id)
                  .filter(id -> !result.unresolvedIds().contains(id))
                  .toList());
          new Events(sql)
              .appendEvents(matchCharges(sql, matchInvoices(new Invoices(sql), deliveries)), now);
        });
    eventSignal.notifyWaiter();
  }

  /**
   * Makes the charges among these credits final, and returns {@code events} with theirs replaced.
   */
  private List<Event> matchCharges(Sql sql, List<Event> events) {
    List<Charge> paid = new ArrayList<>();
    List<Event> matched = new ArrayList<>(events.size());
    for (Event event : events) {
      Charge charge =
          event.type() == Event.Type.PAYMENT_UNMATCHED
              ? references.findCharge(Objects.requireNonNull(event.payment()))
              : null;
      if (charge != null) {
        paid.add(charge);
      }
      matched.add(charge == null ? event : event.withCharge(charge));
    }
    new Charges(sql).savePaidCharges(paid, zone.getNetworkTime().toEpochMilli());
    return matched;
  }

  private static Hash getPaymentId(Event event) {
    return Objects.requireNonNull(event.payment()).id();
  }

  private DeliveryFinder.Result findDeliveries(List<HistoryEntry> deposits) {
    return finder.findDeliveries(deposits.stream().map(HistoryEntry::id).toList());
  }

  private List<Delivery> listDeliveries(List<HistoryEntry> deposits, DeliveryFinder.Result result) {
    List<Delivery> deliveries = new ArrayList<>();
    for (HistoryEntry deposit : deposits) {
      IncomingTransfer transfer = result.transfers().get(deposit.id());
      if (transfer != null) {
        deliveries.add(
            createDelivery(
                deposit.withTerms(transfer.terms()),
                // The clock of a sealed zone has stopped, so the payer's zone dates the payment.
                deposit.type() == HistoryEntry.Type.LEDGER_CREDIT
                    ? transfer.signedAt()
                    : Instant.parse(deposit.time()).toEpochMilli()));
      }
    }
    return deliveries;
  }

  private Delivery createDelivery(HistoryEntry payment, long timeMillis) {
    String reference = References.canonicalize(payment.reference());
    return new Delivery(
        payment, lease.database().canStore(reference) ? reference : null, timeMillis);
  }

  private List<Event> matchInvoices(Invoices invoices, List<Delivery> deliveries) {
    if (deliveries.isEmpty()) {
      return List.of();
    }
    invoices.lockInvoices();
    invoices.excludeEarlierCredits(listChainCredits(deliveries));
    List<String> references =
        deliveries.stream().map(Delivery::reference).filter(Objects::nonNull).toList();
    Map<String, StoredInvoice> byReference = invoices.findInvoices(references);
    Map<String, Long> priorSequences = invoices.findPriorCreditSequences(references);
    List<StoredInvoice> paid = new ArrayList<>();
    List<Event> events = new ArrayList<>();
    for (Delivery delivery : deliveries) {
      long sequence = delivery.payment.sequence();
      StoredInvoice invoice = byReference.get(delivery.reference);
      if (invoice != null
          && sequence > 0
          && sequence <= priorSequences.getOrDefault(invoice.reference(), 0L)) {
        invoice = null;
      }
      if (invoice != null && sequence == 0) {
        // An earlier term may have matched this very payment, and ended before its event.
        invoice = invoice.rewindTo(matchedSequence.get());
      }
      Event.Type type = classifyDelivery(delivery, invoice);
      if (invoice != null && type == Event.Type.INVOICE_PAID) {
        invoice = invoice.withPayment(sequence);
        byReference.put(invoice.reference(), invoice);
        paid.add(invoice);
      }
      events.add(Event.ofDelivery(type, delivery.payment, invoice));
    }
    invoices.savePayments(paid);
    return events;
  }

  private static List<Invoices.Credit> listChainCredits(List<Delivery> deliveries) {
    List<Invoices.Credit> credits = new ArrayList<>();
    for (Delivery delivery : deliveries) {
      HistoryEntry payment = delivery.payment;
      if (delivery.reference != null && payment.sequence() > 0) {
        credits.add(
            new Invoices.Credit(
                delivery.reference,
                payment.amount(),
                delivery.timeMillis,
                payment.sequence(),
                payment.split()));
      }
    }
    credits.sort(Comparator.comparingLong(Invoices.Credit::sequence));
    return credits;
  }

  private static Event.Type classifyDelivery(Delivery delivery, @Nullable StoredInvoice invoice) {
    if (invoice == null) {
      return Event.Type.PAYMENT_UNMATCHED;
    } else if (invoice.status() == StoredInvoice.Status.PAID) {
      return Event.Type.PAYMENT_DUPLICATE;
    } else if (invoice.isExpiredAt(delivery.timeMillis)) {
      return Event.Type.PAYMENT_LATE;
    } else if (!invoice.hasAmounts(delivery.payment)) {
      return Event.Type.PAYMENT_WRONG_AMOUNT;
    }
    return invoice.status() == StoredInvoice.Status.CANCELLED
        ? Event.Type.PAYMENT_AFTER_CANCELLATION
        : Event.Type.INVOICE_PAID;
  }
}
