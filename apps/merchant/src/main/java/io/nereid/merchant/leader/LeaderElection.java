package io.nereid.merchant.leader;

import io.nereid.merchant.MerchantConfig;
import io.nereid.merchant.store.Database;
import io.nereid.merchant.store.Events;
import io.nereid.merchant.store.Lease;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the lease when it is free or its holder is gone or silent, and runs a {@link Term} while it
 * has it.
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
  private final Thread thread;
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();
  private volatile boolean isLeader;
  private volatile boolean isClosed;

  public LeaderElection(
      MerchantConfig config, Database database, Consumer<Throwable> failureHandler) {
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
              config, workers, database.call(sql -> new Events(sql).readCursors()).creditCursor());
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
              ? Lease.tryAcquire(database, state)
              : tryAcquireAbandoned(state);
      if (lease.isPresent()) {
        return lease.get();
      }
      workers.throwFailure(POLL_INTERVAL);
    }
  }

  private Optional<Lease> tryAcquireAbandoned(Lease.State state) {
    return state.isFree() || database.isDisconnected(state.holder())
        ? Lease.tryAcquire(database, state)
        : Optional.empty();
  }

  private void runTerm(Lease lease) throws InterruptedException {
    try (Workers workers = new Workers()) {
      new Term(config, lease).startWorkers(workers);
      isLeader = true;
      LOG.info("This server is the leader of epoch {}", lease.epoch());
      workers.throwFailure(ChronoUnit.FOREVER.getDuration());
    } finally {
      isLeader = false;
      lease.release();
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
