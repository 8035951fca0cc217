package io.nereid.merchant.leader;

import io.nereid.merchant.MerchantConfig;
import io.nereid.merchant.store.Database;
import io.nereid.merchant.store.Events;
import io.nereid.merchant.store.Lease;
import io.nereid.merchant.store.RestoreGuard;
import io.nereid.merchant.store.StartupQueue;
import io.nereid.runtime.disk.Disk;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the lease when it is free or its holder is gone, silent or cut off from the zone, and runs
 * a {@link Term} while it has it.
 */
public final class LeaderElection implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderElection.class);
  private static final Duration LEASE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /**
   * Longer than the poll interval, so that a healthy standby wins over a leader that has failed.
   */
  private static final Duration FAILURE_DELAY = Duration.ofMillis(250);

  private final MerchantConfig config;
  private final Database database;
  private final ZoneMonitor zone;
  private final KeySpending spending;
  private final DrawChallenger challenger;
  private final RestoreGuard guard;
  private final StartupQueue startupQueue;
  private final Disk walletStore;
  private final Thread thread;
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();
  private volatile boolean isLeader;
  private volatile boolean isClosed;

  public LeaderElection(
      MerchantConfig config,
      Database database,
      Monitors monitors,
      RestoreGuard guard,
      StartupQueue startupQueue,
      Disk walletStore,
      Consumer<Throwable> failureHandler) {
    this.zone = monitors.getZone();
    this.spending = monitors.getSpending();
    this.challenger = monitors.getChallenger();
    this.guard = guard;
    this.startupQueue = startupQueue;
    this.walletStore = walletStore;
    this.config = config;
    this.database = database;
    this.thread =
        Thread.ofPlatform()
            .name("merchant-election")
            .daemon()
            .uncaughtExceptionHandler((_, cause) -> failureHandler.accept(cause))
            .unstarted(this::runElections);
  }

  public void start() {
    thread.start();
  }

  public boolean isLeader() {
    return isLeader;
  }

  private void runElections() {
    try {
      while (!isClosed) {
        try {
          Optional<Lease> lease = tryAcquireAbandoned(Lease.readState(database));
          runTerm(lease.isPresent() ? lease.get() : runStandby());
        } catch (RuntimeException e) {
          LOG.warn("This server is now a standby: {}", e.toString());
          Thread.sleep(FAILURE_DELAY);
        }
      }
    } catch (InterruptedException e) {
      LOG.debug("The server is closing");
    } finally {
      stopped.complete(null);
    }
  }

  /**
   * A standby follows the channel too: the exit evidence then outlives the leader's disk, and the
   * code is compiled before a takeover.
   */
  private Lease runStandby() throws InterruptedException {
    try (Workers workers = new Workers()) {
      CreditFeed feed =
          new CreditFeed(
              config,
              workers,
              challenger,
              database.call(sql -> new Events(sql).readCursors()).creditCursor());
      workers.startWorker("standby", () -> feed.takeCredits(Integer.MAX_VALUE));
      return acquireLease(workers);
    }
  }

  private Lease acquireLease(Workers workers) throws InterruptedException {
    Lease.State previous = null;
    long changeNanos = 0;
    while (true) {
      Lease.State state = Lease.readState(database);
      if (!state.equals(previous)) {
        previous = state;
        changeNanos = System.nanoTime();
      }
      Optional<Lease> lease =
          System.nanoTime() - changeNanos > LEASE_TIMEOUT.toNanos()
              ? tryAcquire(state)
              : tryAcquireAbandoned(state);
      if (lease.isPresent()) {
        return lease.get();
      }
      workers.throwFailure(POLL_INTERVAL);
    }
  }

  private Optional<Lease> tryAcquireAbandoned(Lease.State state) {
    return state.isFree()
            || (state.isIsolated() && zone.hasSteadyContact())
            || database.isDisconnected(state.holder())
        ? tryAcquire(state)
        : Optional.empty();
  }

  private Optional<Lease> tryAcquire(Lease.State observed) {
    guard.checkDatabase();
    return Lease.tryAcquire(database, observed);
  }

  private void runTerm(Lease lease) throws InterruptedException {
    try (Workers workers = new Workers()) {
      // Saves the new epoch, before the term does anything that a restore could lose.
      guard.checkDatabase();
      new Term(config, lease, zone, spending, challenger, walletStore, startupQueue)
          .startWorkers(workers);
      isLeader = true;
      LOG.info("This server is the leader of epoch {}", lease.epoch());
      workers.throwFailure(ChronoUnit.FOREVER.getDuration());
    } finally {
      isLeader = false;
      guard.recordLease(lease);
      lease.release();
      guard.checkDatabase();
    }
  }

  @Override
  public void close() {
    isClosed = true;
    if (thread.isAlive()) {
      thread.interrupt();
      stopped.join();
    }
  }
}
