package io.nereid.merchant.leader;

import io.nereid.client.ChannelViewer;
import io.nereid.client.Connection;
import io.nereid.client.Wallet;
import io.nereid.client.merchant.WebhookEndpoint;
import io.nereid.merchant.MerchantConfig;
import io.nereid.merchant.store.Events;
import io.nereid.merchant.store.Lease;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * The leader's work in one epoch. Any failure ends the term, and the next one starts from the
 * database alone, so a failed commit, a crash and a takeover have one recovery path.
 */
final class Term implements AutoCloseable {
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(250);
  private static final Duration ZONE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration PRUNING_INTERVAL = Duration.ofSeconds(1);
  private static final int PRUNING_BATCH_SIZE = 1_000;

  private interface Step {
    void run() throws InterruptedException;
  }

  private final MerchantConfig config;
  private final Lease lease;
  private final ExecutorService workers =
      Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().factory());
  private final List<Runnable> closers = new ArrayList<>();
  private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  private final Signal eventSignal = new Signal();

  Term(MerchantConfig config, Lease lease) {
    this.config = config;
    this.lease = lease;
  }

  void startWorkers() {
    startWorker(
        "heartbeat",
        () -> {
          Thread.sleep(HEARTBEAT_INTERVAL);
          lease.runFenced(_ -> {});
        });
    Events.Cursors cursors = lease.callFenced(sql -> new Events(sql).readCursors());

    Connection connection = openConnection();
    ChannelViewer viewer =
        new ChannelViewer(connection, config.signer().toCredentials(), ZONE_TIMEOUT)
            .withCreditStore(
                config.wallet().getReceivedCredits(config.signer().address(), connection)
                    ::saveCredits);
    CreditRecorder recorder =
        new CreditRecorder(config, lease, viewer, cursors.creditCursor(), eventSignal);
    startWorker("credit-reader", recorder::readCredits);
    startWorker("credit-recorder", recorder::recordCredits);
    startWorker("expiry", new InvoiceExpiry(lease, viewer, eventSignal)::expireInvoices);
    startWorker("pruning", this::pruneEvents);

    WebhookEndpoint endpoint = config.webhook();
    if (endpoint != null) {
      EventPublisher publisher =
          new EventPublisher(
              lease, openConnection(), endpoint, cursors.webhookCursor(), eventSignal);
      startWorker("webhook-sender", publisher::publishEvents);
      startWorker("webhook-cursor", publisher::saveProgress);
    }

    Connection walletConnection = openConnection();
    Wallet wallet = Wallet.open(config.wallet(), config.signer(), _ -> walletConnection);
    closers.addFirst(wallet::close);
    startWorker(
        "payments",
        new PaymentScheduler(lease, new PaymentExecutor(wallet, walletConnection), eventSignal)
            ::runRound);
  }

  /** Blocks until a worker fails. */
  void throwFirstFailure() throws InterruptedException {
    switch (failures.take()) {
      case RuntimeException e -> throw e;
      case Error e -> throw e;
      case Throwable e -> throw new IllegalStateException(e);
    }
  }

  /** Each has its own event loop, so that a payout delays neither credits nor webhooks. */
  private Connection openConnection() {
    Connection connection = Connection.open(config.wallet().readConfig());
    closers.add(connection::close);
    return connection;
  }

  private void startWorker(String name, Step step) {
    workers.execute(
        () -> {
          Thread.currentThread().setName("merchant-" + name);
          try {
            while (!workers.isShutdown()) {
              step.run();
            }
          } catch (InterruptedException | RuntimeException | Error e) {
            failures.add(e);
          }
        });
  }

  private void pruneEvents() throws InterruptedException {
    Thread.sleep(PRUNING_INTERVAL);
    long cutoff = System.currentTimeMillis() - config.eventRetention().toMillis();
    int deletedCount;
    do {
      deletedCount =
          lease.callFenced(
              sql -> {
                Events events = new Events(sql);
                long maxSequence =
                    config.webhook() == null
                        ? Long.MAX_VALUE
                        : events.readCursors().webhookCursor();
                return events.deleteEvents(cutoff, maxSequence, PRUNING_BATCH_SIZE);
              });
    } while (deletedCount == PRUNING_BATCH_SIZE && !workers.isShutdown());
  }

  /** The wallet closes first, so that a former leader stops paying at once. */
  @Override
  public void close() {
    try (workers) {
      workers.shutdownNow();
      closers.forEach(Runnable::run);
    }
  }
}
