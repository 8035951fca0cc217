package io.nereid.merchant.leader;

import io.nereid.client.Amounts;
import io.nereid.client.HistoryEntry;
import io.nereid.client.References;
import io.nereid.client.rpc.Chain;
import io.nereid.merchant.store.Event;
import io.nereid.merchant.store.Invoices;
import io.nereid.merchant.store.Lease;
import io.nereid.merchant.store.StoredInvoice;
import io.nereid.merchant.store.UnresolvedDeposits;
import io.nereid.protocol.evidence.CreditRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Pays invoices with credits, ahead of the {@link CreditRecorder}. An invoice names the credit that
 * paid it, so the next leader gets the same matches for the credits that have no event yet.
 */
final class InvoiceMatcher {
  /** The recorder's transaction delays refunds and the heartbeat. */
  private static final int MAX_CREDITS_PER_COMMIT = 2_000;

  private static final Duration RECORD_TIMEOUT = Duration.ofSeconds(1);

  /** A credit, with its invoice as of that credit. */
  record Match(
      CreditRecord credit,
      HistoryEntry payment,
      Event.Type type,
      @Nullable StoredInvoice invoice) {}

  private final Lease lease;
  private final CreditFeed feed;
  private final Amounts amounts;
  private final BlockingQueue<List<Match>> batches = new ArrayBlockingQueue<>(8);
  private final DeliveryFinder finder;
  private final AtomicLong matchedSequence;
  private final Signal recordSignal = new Signal();
  private volatile long recordedSequence;

  InvoiceMatcher(Lease lease, CreditFeed feed, DeliveryRecorder deliveries) {
    this.finder = deliveries.finder();
    this.matchedSequence = deliveries.matchedSequence();
    this.lease = lease;
    this.feed = feed;
    this.amounts = feed.getViewer().getAmounts();
  }

  void matchCredits() throws InterruptedException {
    List<CreditRecord> credits = feed.takeCredits(MAX_CREDITS_PER_COMMIT);
    int start = 0;
    for (int end = 1; end <= credits.size(); end++) {
      CreditRecord last = credits.get(end - 1);
      // The recorder matches a delivery, and no later payment may take its invoice first.
      if (isDeposit(last)
          && (end == credits.size() || !isDeposit(credits.get(end)))
          && finder.mayHaveDeliveries(last.credit().inclusion().header().ledgerHeight())) {
        matchBatch(credits.subList(start, end));
        start = end;
        while (recordedSequence < last.getCreditSequence()) {
          recordSignal.await(RECORD_TIMEOUT);
        }
      }
    }
    if (start < credits.size()) {
      matchBatch(credits.subList(start, credits.size()));
    }
  }

  /** Takes the last credit whose event is committed. */
  void acceptRecorded(long sequence) {
    recordedSequence = sequence;
    recordSignal.notifyWaiter();
  }

  private static boolean isDeposit(CreditRecord credit) {
    return credit.source() == CreditRecord.Source.DEPOSIT;
  }

  private void matchBatch(List<CreditRecord> credits) throws InterruptedException {
    // The payer chooses the reference. No invoice has one that the database cannot store.
    List<CreditRecord> candidates =
        credits.stream().filter(credit -> lease.database().canStore(getReference(credit))).toList();
    List<String> references = candidates.stream().map(InvoiceMatcher::getReference).toList();
    // The invoice may belong to a delivery, and a replay must repeat the first match.
    while (lease.database().call(sql -> new UnresolvedDeposits(sql).holdsInvoice(references))) {
      Thread.sleep(RECORD_TIMEOUT);
    }
    // Before the transaction, so that whoever sees its payments also sees this.
    matchedSequence.set(credits.getLast().getCreditSequence());
    Map<Long, StoredInvoice> invoices =
        lease.callFencedOnInvoices(sql -> applyCredits(new Invoices(sql), candidates));
    batches.put(
        credits.stream()
            .map(credit -> createMatch(credit, invoices.get(credit.getCreditSequence())))
            .toList());
  }

  /** Returns the next matches, which are committed. For one thread. */
  List<Match> takeMatches() throws InterruptedException {
    List<Match> matches = new ArrayList<>(batches.take());
    for (List<Match> next;
        (next = batches.peek()) != null
            && matches.size() + next.size() <= MAX_CREDITS_PER_COMMIT; ) {
      matches.addAll(batches.remove());
    }
    return matches;
  }

  /** Returns, by credit sequence, the invoices that {@code credits} name and follow. */
  private static Map<Long, StoredInvoice> applyCredits(
      Invoices invoices, List<CreditRecord> credits) {
    List<Invoices.Credit> payments =
        credits.stream()
            .filter(credit -> credit.source() == CreditRecord.Source.PAYMENT)
            .map(InvoiceMatcher::toInvoiceCredit)
            .toList();
    invoices.excludeEarlierCredits(payments);
    Map<String, StoredInvoice> byReference = invoices.payInvoices(payments);
    byReference.putAll(
        invoices.findInvoices(
            credits.stream()
                .map(InvoiceMatcher::getReference)
                .filter(reference -> !byReference.containsKey(reference))
                .toList()));
    Map<Long, StoredInvoice> bySequence = new HashMap<>();
    List<CreditRecord> others = new ArrayList<>();
    for (CreditRecord credit : credits) {
      StoredInvoice invoice = byReference.get(getReference(credit));
      if (invoice != null) {
        bySequence.put(credit.getCreditSequence(), invoice);
        if (!Objects.equals(invoice.paymentSequence(), credit.getCreditSequence())) {
          others.add(credit);
        }
      }
    }
    // An older credit may have paid an invoice that a restore has lost, so it must not be refunded.
    Map<String, Long> priorSequences =
        invoices.findPriorCreditSequences(
            others.stream().map(InvoiceMatcher::getReference).toList());
    others.stream()
        .filter(
            credit ->
                credit.getCreditSequence() <= priorSequences.getOrDefault(getReference(credit), 0L))
        .forEach(credit -> bySequence.remove(credit.getCreditSequence()));
    return bySequence;
  }

  private Match createMatch(CreditRecord credit, @Nullable StoredInvoice stored) {
    StoredInvoice invoice = stored == null ? null : stored.rewindTo(credit.getCreditSequence());
    HistoryEntry payment = HistoryEntry.fromCredit(credit, amounts);
    Event.Type type = classifyCredit(credit, payment, invoice);
    return new Match(credit, payment, type, type == Event.Type.PAYMENT_UNMATCHED ? null : invoice);
  }

  private static Event.Type classifyCredit(
      CreditRecord credit, HistoryEntry payment, @Nullable StoredInvoice invoice) {
    if (credit.source() != CreditRecord.Source.PAYMENT) {
      return Event.Type.DEPOSIT;
    }
    if (invoice == null) {
      return Event.Type.PAYMENT_UNMATCHED;
    }
    if (invoice.status() == StoredInvoice.Status.PAID) {
      return Objects.equals(invoice.paymentSequence(), credit.getCreditSequence())
          ? Event.Type.INVOICE_PAID
          : Event.Type.PAYMENT_DUPLICATE;
    }
    if (invoice.isExpiredAt(Chain.CREDITS.getTime(credit))) {
      return Event.Type.PAYMENT_LATE;
    }
    if (!invoice.hasAmounts(payment)) {
      return Event.Type.PAYMENT_WRONG_AMOUNT;
    }
    // An open invoice that the credit could have paid was created after the credit.
    return invoice.status() == StoredInvoice.Status.CANCELLED
        ? Event.Type.PAYMENT_AFTER_CANCELLATION
        : Event.Type.PAYMENT_UNMATCHED;
  }

  private static Invoices.Credit toInvoiceCredit(CreditRecord credit) {
    return new Invoices.Credit(
        getReference(credit),
        credit.credit().state().amount(),
        Chain.CREDITS.getTime(credit),
        credit.getCreditSequence(),
        Objects.requireNonNull(credit.debit()).terms().split());
  }

  private static String getReference(CreditRecord credit) {
    return References.canonicalize(Chain.CREDITS.getReference(credit));
  }
}
