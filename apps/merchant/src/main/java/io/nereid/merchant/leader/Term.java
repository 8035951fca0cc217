package io.nereid.merchant.leader;

import io.nereid.client.Connection;
import io.nereid.client.Signer;
import io.nereid.client.merchant.WebhookEndpoint;
import io.nereid.client.wallet.AsyncWallet;
import io.nereid.merchant.MerchantConfig;
import io.nereid.merchant.store.ChargeReferences;
import io.nereid.merchant.store.Events;
import io.nereid.merchant.store.Lease;
import io.nereid.merchant.store.OutgoingPayment;
import io.nereid.merchant.store.OutgoingPayments;
import io.nereid.merchant.store.StartupQueue;
import io.nereid.merchant.store.StoredGrants;
import io.nereid.protocol.api.ChannelView;
import io.nereid.runtime.disk.Disk;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The leader's work in one epoch. Any failure ends the term, and the next one starts from the
 * database alone, so a failed commit, a crash and a takeover have one recovery path.
 */
record Term(
    MerchantConfig config,
    Lease lease,
    ZoneMonitor zone,
    KeySpending spending,
    DrawChallenger challenger,
    Disk walletStore,
    StartupQueue startupQueue) {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(250);
  private static final Duration PRUNING_INTERVAL = Duration.ofSeconds(1);
  private static final int PRUNING_BATCH_SIZE = 1_000;

  void startWorkers(Workers workers) {
    workers.startWorker(
        "heartbeat",
        () -> {
          Thread.sleep(HEARTBEAT_INTERVAL);
          lease.renew(zone.isIsolated());
        });
    Events.Cursors cursors = lease.callFenced(sql -> new Events(sql).readCursors());
    Signal eventSignal = new Signal();

    ChargeReferences references = new ChargeReferences(config.signer().key());
    CreditFeed feed = new CreditFeed(config, workers, challenger, cursors.creditCursor());
    DeliveryRecorder deliveries =
        new DeliveryRecorder(
            lease,
            new DeliveryFinder(feed.getConnection(), config.signer().toCredentials()),
            zone,
            eventSignal,
            new AtomicLong(cursors.creditCursor()),
            references);
    workers.startWorker("delivery-recorder", deliveries::retryLookups);
    InvoiceMatcher matcher = new InvoiceMatcher(lease, feed, deliveries);
    workers.startWorker("invoice-matcher", matcher::matchCredits);
    workers.startWorker(
        "credit-recorder",
        new CreditRecorder(config, lease, matcher, deliveries, zone, eventSignal)::recordCredits);
    LedgerCreditRecorder ledgerCredits =
        new LedgerCreditRecorder(
            config, lease, feed.getConnection(), deliveries, zone, eventSignal);
    workers.startWorker("ledger-credit-recorder", ledgerCredits::recordCredits);
    workers.startWorker(
        "unconfirmed-payment-recorder",
        new UnconfirmedPaymentRecorder(ledgerCredits)::recordPayments);
    workers.startWorker(
        "receipt-recorder",
        new ReceiptRecorder(config, feed.getConnection(), deliveries)::recordReceipts);
    workers.startWorker("expiry", new InvoiceExpiry(lease, zone, eventSignal)::expireInvoices);
    workers.startWorker("pruning", this::pruneEvents);

    WebhookEndpoint endpoint = config.webhook();
    if (endpoint != null) {
      EventPublisher publisher =
          new EventPublisher(
              lease,
              workers.openConnection(config.wallet()),
              endpoint,
              cursors.webhookCursor(),
              zone,
              eventSignal);
      workers.startWorker("webhook-sender", publisher::publishEvents);
      workers.startWorker("webhook-cursor", publisher::saveProgress);
    }

    // It closes first, so that a former leader stops paying at once.
    Connection connection = workers.openConnection(config.wallet());
    Signer signer = config.signer();
    AsyncWallet wallet =
        connection.call(
            () ->
                new AsyncWallet(
                    connection.getNetwork(), walletStore, signer.address().zone(), signer.key()));
    workers.runOnClose(
        () -> {
          try (wallet) {
            connection.close();
          }
        });
    PaymentExecutor executor = new PaymentExecutor(wallet, signer, connection, zone);
    Instant maxLostExpiry = zone.getNetworkTime().plus(PaymentExecutor.TIMEOUT);
    lease.runFenced(sql -> new OutgoingPayments(sql).recoverAttempts(maxLostExpiry));
    ZoneMarkers markers = new ZoneMarkers(connection, signer);
    FailureGuard failures = new FailureGuard(lease, markers, zone, startupQueue, spending);
    workers.startWorker("block-requester", new BlockRequester(markers, zone)::requestBlockIfIdle);
    workers.startWorker(
        "refund-recheck",
        new RefundRecheck(lease, connection, signer.toCredentials(), zone, maxLostExpiry)
            ::recheckRefunds);
    lease.runFenced(sql -> new StoredGrants(sql).recoverAttempts());
    workers.startWorker(
        "charge-scheduler",
        new ChargeScheduler(
                lease,
                new ChargeExecutor(wallet.getPayee(), connection),
                references,
                zone,
                eventSignal)
            ::runRound);
    for (OutgoingPayment.Kind kind : OutgoingPayment.Kind.values()) {
      workers.startWorker(
          kind.name().toLowerCase(Locale.ROOT) + "-scheduler",
          new PaymentScheduler(kind, lease, executor, failures, spending, zone, eventSignal)
              ::runRound);
    }
  }

  private void pruneEvents() throws InterruptedException {
    // A deletion is final, so only the zone's own clock may cause one.
    ChannelView view = zone.findLatestView();
    long cutoff = view == null ? 0 : view.zoneTime() - config.eventRetention().toMillis();
    int deletedCount =
        lease.callFenced(
            sql -> {
              Events events = new Events(sql);
              long maxSequence =
                  config.webhook() == null ? Long.MAX_VALUE : events.readCursors().webhookCursor();
              return events.deleteEvents(cutoff, maxSequence, PRUNING_BATCH_SIZE);
            });
    if (deletedCount < PRUNING_BATCH_SIZE) {
      Thread.sleep(PRUNING_INTERVAL);
    }
  }
}
