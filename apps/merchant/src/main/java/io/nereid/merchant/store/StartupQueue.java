package io.nereid.merchant.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The requests that were queued when this server started. If the zone later shows that the database
 * was already restored then, the other requests are newer than the restore. It is kept in memory,
 * where no backup can hold it. Thread-safe.
 */
public final class StartupQueue {
  private record Snapshot(long token, List<OutgoingPayments.RequestKey> requests) {}

  private volatile @Nullable Snapshot snapshot;

  /** Call it before the API accepts a request. */
  public StartupQueue(Database database) {
    this.snapshot =
        database.call(
            sql ->
                new Snapshot(
                    new RestoreTokens(sql).readCurrentToken(),
                    new OutgoingPayments(sql).listQueuedRequests()));
  }

  /** Returns the database's token at the start, or null after {@link #discardSnapshot}. */
  public @Nullable Long findToken() {
    Snapshot current = snapshot;
    return current == null ? null : current.token;
  }

  /** Returns null unless the database has had {@code token} since the start. */
  @Nullable List<OutgoingPayments.RequestKey> findRequests(long token) {
    Snapshot current = snapshot;
    return current != null && current.token == token ? current.requests : null;
  }

  /** Call it once payments may run: the backup of a later restore can hold any request. */
  public void discardSnapshot() {
    snapshot = null;
  }
}
