package io.nereid.merchant.leader;

import io.nereid.client.ChannelViewer;
import io.nereid.client.Connection;
import io.nereid.client.rpc.Chain;
import io.nereid.client.rpc.ChannelReader;
import io.nereid.merchant.MerchantConfig;
import io.nereid.merchant.store.Database;
import io.nereid.merchant.store.RestoreGuard;
import io.nereid.merchant.store.StartupQueue;
import io.nereid.protocol.evidence.CreditRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The periodic work of every server, in any role. It outlives terms, and each step is retried. */
public final class Monitors implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Monitors.class);
  private static final Duration INTERVAL = Duration.ofMillis(500);
  private static final Duration ZONE_TIMEOUT = Duration.ofSeconds(5);

  private final Workers workers = new Workers();
  private final MerchantConfig config;
  private final Connection connection;
  private final ChannelViewer viewer;
  private final ZoneMonitor zone;
  private final HealthMonitor health;
  private final RestoreGuard guard;
  private final KeySpending spending;
  private final PayoutCancellations cancellations;
  private final DrawChallenger challenger;
  private boolean hasSavedEarlierCredits;
  private boolean hasCheckedStartupQueue;

  public Monitors(
      MerchantConfig config, Database database, RestoreGuard guard, StartupQueue startupQueue) {
    this.config = config;
    this.connection = workers.openConnection(config.wallet());
    this.viewer = new ChannelViewer(connection, config.signer().toCredentials(), ZONE_TIMEOUT);
    this.zone = new ZoneMonitor(connection, viewer);
    this.health = new HealthMonitor(database, zone);
    workers.runOnClose(zone::releaseWaiters);
    startMonitor("zone-monitor", zone::sampleView);
    startMonitor("clock-monitor", zone::sampleClock);
    startMonitor("ledger-monitor", zone::sampleLedger);
    startMonitor("health-monitor", health::sampleProgress);
    startMonitor("transaction-monitor", database::abortStalledTransactions);
    startMonitor("restore-monitor", guard::checkDatabase);
    startMonitor("evidence-monitor", this::saveEarlierCredits);
    this.challenger = new DrawChallenger(config.wallet());
    startMonitor("challenge-monitor", challenger::resumeChallenges);
    ZoneMarkers markers = new ZoneMarkers(connection, config.signer());
    this.cancellations = new PayoutCancellations(database, markers);
    startMonitor(
        "startup-monitor",
        () -> {
          if (!hasCheckedStartupQueue && !zone.isSealed()) {
            FailureGuard.checkStartupQueue(startupQueue, markers);
            hasCheckedStartupQueue = true;
          }
        });
    KeyRevocations revocations = new KeyRevocations(database, markers);
    // The first attempt precedes the API's first request.
    Runnable mergeRevocations =
        () -> {
          if (!zone.isSealed()) {
            revocations.importRevocations();
            revocations.exportRevocations();
          }
        };
    runStep("revocation-monitor", mergeRevocations, new AtomicBoolean());
    startMonitor("revocation-monitor", mergeRevocations);
    this.guard = guard;
    this.spending = new KeySpending(database, markers, zone, viewer);
    runStep("spending-monitor", () -> mergeSpending(false), new AtomicBoolean());
    startMonitor("spending-monitor", () -> mergeSpending(false));
  }

  public ZoneMonitor getZone() {
    return zone;
  }

  public HealthMonitor getHealth() {
    return health;
  }

  public KeySpending getSpending() {
    return spending;
  }

  public PayoutCancellations getCancellations() {
    return cancellations;
  }

  DrawChallenger getChallenger() {
    return challenger;
  }

  private void startMonitor(String name, Runnable step) {
    AtomicBoolean isFailing = new AtomicBoolean();
    workers.startWorker(
        name,
        () -> {
          runStep(name, step, isFailing);
          Thread.sleep(INTERVAL);
        });
  }

  private static void runStep(String name, Runnable step, AtomicBoolean isFailing) {
    try {
      step.run();
      isFailing.set(false);
    } catch (RuntimeException e) {
      if (!isFailing.getAndSet(true) && !Thread.currentThread().isInterrupted()) {
        LOG.warn("{} fails, and is retried: {}", name, e.toString());
      }
    }
  }

  private void mergeSpending(boolean includesSmallChanges) {
    if (!zone.isSealed()) {
      spending.importSpending();
      spending.exportSpending(includesSmallChanges);
    }
  }

  /** A feed starts at the database's cursor, so this wallet may lack the credits before it. */
  private void saveEarlierCredits() {
    long last = zone.getCreditSequence();
    if (!hasSavedEarlierCredits && last > 0) {
      List<CreditRecord> credits = new ArrayList<>();
      (zone.isSealed() ? viewer.withWatchtowers() : viewer)
          .iterate(Chain.CREDITS, Math.max(1, last - ChannelReader.MAX_PAGE_SIZE + 1), last)
          .forEachRemaining(credits::add);
      config.wallet().getReceivedCredits(viewer.getAddress(), connection).saveCredits(credits);
      hasSavedEarlierCredits = true;
    }
  }

  @Override
  public void close() {
    // Both steps save the requests since the last sample.
    runStep("spending-monitor", () -> mergeSpending(true), new AtomicBoolean());
    workers.close();
    challenger.close();
    runStep("restore-monitor", guard::mergeSpending, new AtomicBoolean());
  }
}
