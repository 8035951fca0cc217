package io.nereid.merchant.store;

import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The right to act as the leader. Its safety needs no clock: a transaction commits only in the
 * current epoch.
 */
public record Lease(Database database, long epoch) {
  /** The lease as a standby sees it. It changes as long as the leader is alive. */
  public record State(long epoch, long heartbeat, String holder) {
    public boolean isFree() {
      return heartbeat == 0;
    }
  }

  /** Another server has become the leader. */
  public static final class LostException extends RuntimeException {
    private static final long serialVersionUID = 1;

    LostException(long epoch) {
      super("the lease of epoch " + epoch + " has ended");
    }
  }

  public static State readState(Database database) {
    return database
        .call(
            sql ->
                sql.query(
                    "SELECT epoch, heartbeat, holder FROM leader",
                    row -> new State(row.getLong(1), row.getLong(2), row.getString(3))))
        .getFirst();
  }

  /** Starts the next epoch, unless the state has changed from {@code observed}. */
  public static Optional<Lease> tryAcquire(Database database, State observed) {
    if (!observed.isFree()) {
      database.abortLeaderTransactions();
    }
    return database.callInTransaction(
        sql -> {
          if (sql.update(
                  "UPDATE leader SET epoch = epoch + 1, heartbeat = 1, holder = ? WHERE epoch = ? AND heartbeat = ?",
                  database.getClientName(),
                  observed.epoch,
                  observed.heartbeat)
              == 0) {
            return Optional.empty();
          }
          sql.update("UPDATE invoice_fence SET epoch = ?", observed.epoch + 1);
          return Optional.of(new Lease(database, observed.epoch + 1));
        });
  }

  /**
   * Renews the lease and commits {@code work} with it, or throws {@link LostException}. These
   * transactions are serial.
   */
  public <T> T callFenced(Function<Sql, T> work) {
    return callAfterFence("UPDATE leader SET heartbeat = heartbeat + 1 WHERE epoch = ?", work);
  }

  /** Like {@link #callFenced}, but concurrent with it. {@code work} may change only invoices. */
  public <T> T callFencedOnInvoices(Function<Sql, T> work) {
    return callAfterFence("UPDATE invoice_fence SET epoch = epoch WHERE epoch = ?", work);
  }

  private <T> T callAfterFence(String fence, Function<Sql, T> work) {
    return database.callInTransaction(
        sql -> {
          if (sql.update(fence, epoch) == 0) {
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

  /** Lets another server take over at once. */
  public void release() {
    database.call(
        sql ->
            sql.update(
                "UPDATE leader SET epoch = epoch + 1, heartbeat = 0 WHERE epoch = ?", epoch));
  }
}
