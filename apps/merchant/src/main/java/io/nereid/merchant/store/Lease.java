package io.nereid.merchant.store;

import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The right to act as the leader. Its safety needs no clock: a transaction commits only in the
 * current epoch, and only if the database holds every earlier one of this lease. So a restore ends
 * the lease, as does a transaction that fails.
 */
public final class Lease {
  /** The lease as a standby sees it. It changes as long as the leader is alive. */
  public record State(long epoch, long heartbeat, String holder, boolean isIsolated) {
    public boolean isFree() {
      return heartbeat == 0;
    }
  }

  /** Another server has become the leader, or the database has lost a transaction. */
  public static final class LostException extends RuntimeException {
    private static final long serialVersionUID = 1;

    LostException(long epoch) {
      super("the lease of epoch " + epoch + " has ended");
    }
  }

  private final Database database;
  private final long epoch;

  /** What this lease last wrote to each fence. The fence's row lock orders the updates. */
  private final AtomicLong heartbeat = new AtomicLong(1);

  private final AtomicLong invoiceHeartbeat = new AtomicLong(1);

  /** The leader's highest heartbeat that is known to be committed. */
  private final AtomicLong committedHeartbeat = new AtomicLong(1);

  private Lease(Database database, long epoch) {
    this.database = database;
    this.epoch = epoch;
  }

  public Database database() {
    return database;
  }

  public long epoch() {
    return epoch;
  }

  long getCommittedHeartbeat() {
    return committedHeartbeat.get();
  }

  public static State readState(Database database) {
    return database
        .call(
            sql ->
                sql.query(
                    "SELECT epoch, heartbeat, holder, is_isolated FROM leader",
                    row ->
                        new State(
                            row.getLong(1), row.getLong(2), row.getString(3), row.getBoolean(4))))
        .getFirst();
  }

  /** Starts the next epoch, unless the state has changed from {@code observed}. */
  public static Optional<Lease> tryAcquire(Database database, State observed) {
    if (!observed.isFree()) {
      database.abortLeaderTransactions(observed.epoch);
    }
    return database.callInTransaction(
        sql -> {
          if (sql.update(
                  "UPDATE leader SET epoch = epoch + 1, heartbeat = 1, holder = ?, is_isolated = FALSE, is_new_term = TRUE WHERE epoch = ? AND heartbeat = ?",
                  database.getClientName(),
                  observed.epoch,
                  observed.heartbeat)
              == 0) {
            return Optional.empty();
          }
          sql.update(
              "UPDATE invoice_fence SET epoch = ?, heartbeat = 1, holder = ?",
              observed.epoch + 1,
              database.getClientName());
          return Optional.of(new Lease(database, observed.epoch + 1));
        });
  }

  /**
   * Renews the lease and commits {@code work} with it, or throws {@link LostException}. These
   * transactions are serial.
   */
  public <T> T callFenced(Function<Sql, T> work) {
    AtomicLong written = new AtomicLong();
    T result =
        callAfterFence(
            "leader",
            heartbeat,
            sql -> {
              written.set(heartbeat.get());
              return work.apply(sql);
            });
    committedHeartbeat.accumulateAndGet(written.get(), Math::max);
    return result;
  }

  /** Like {@link #callFenced}, but concurrent with it. {@code work} may change only invoices. */
  public <T> T callFencedOnInvoices(Function<Sql, T> work) {
    return callAfterFence("invoice_fence", invoiceHeartbeat, work);
  }

  private <T> T callAfterFence(String table, AtomicLong expected, Function<Sql, T> work) {
    return database.callInTransaction(
        sql -> {
          // A restore lets an epoch occur again, but not with the same holder.
          Optional<Long> stored =
              sql.queryFirst(
                  "UPDATE "
                      + table
                      + " SET heartbeat = heartbeat + 1 WHERE epoch = ? AND holder = ? RETURNING heartbeat",
                  row -> row.getLong(1),
                  epoch,
                  database.getClientName());
          if (stored.isEmpty() || stored.get() != expected.incrementAndGet()) {
            throw new LostException(epoch);
          }
          return work.apply(sql);
        });
  }

  public void runFenced(Consumer<Sql> work) {
    callFenced(
        sql -> {
          work.accept(sql);
          return true;
        });
  }

  /** Renews the lease, and tells the standbys whether this server is cut off from its zone. */
  public void renew(boolean isIsolated) {
    runFenced(sql -> sql.update("UPDATE leader SET is_isolated = ?", isIsolated));
  }

  /**
   * Lets another server take over at once, unless a new epoch would hide a restore from {@link
   * RestoreGuard}.
   */
  public void release() {
    database.call(
        sql ->
            sql.update(
                "UPDATE leader SET epoch = epoch + 1, heartbeat = 0 WHERE epoch = ? AND holder = ? AND heartbeat >= ?",
                epoch,
                database.getClientName(),
                committedHeartbeat.get()));
  }
}
