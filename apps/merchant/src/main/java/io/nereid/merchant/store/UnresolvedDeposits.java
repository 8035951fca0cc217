package io.nereid.merchant.store;

import io.nereid.client.HistoryEntry;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Hash;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Collection;
import java.util.List;

/** The deposits that may be payments which the ledger has delivered, until a lookup decides it. */
public record UnresolvedDeposits(Sql sql) {
  private static final long MIN_RETRY_MILLIS = 2_000;
  private static final long MAX_RETRY_MILLIS = 3_600_000;

  public void insertDeposits(List<HistoryEntry> deposits, Instant now) {
    sql.updateRows(
        "INSERT INTO unresolved_deposits VALUES :rows ON CONFLICT DO NOTHING",
        deposits,
        deposit ->
            new Object[] {
              deposit.id().toString(),
              new String(Json.encode(deposit), StandardCharsets.UTF_8),
              MIN_RETRY_MILLIS,
              now.toEpochMilli() + MIN_RETRY_MILLIS,
              deposit.amount(),
              deposit.sequence(),
              Instant.parse(deposit.time()).toEpochMilli()
            });
  }

  public List<HistoryEntry> listDueDeposits(Instant now, int limit) {
    return sql.query(
        "SELECT entry FROM unresolved_deposits WHERE retry_at <= ? ORDER BY retry_at LIMIT ?",
        row -> Json.decode(row.getString(1).getBytes(StandardCharsets.UTF_8), HistoryEntry.class),
        now.toEpochMilli(),
        limit);
  }

  /** Schedules the next lookup of each of {@code ids}, with twice the previous delay. */
  public void deferDeposits(Collection<Hash> ids, Instant now) {
    for (Hash id : ids) {
      sql.update(
          "UPDATE unresolved_deposits SET retry_at = ? + retry_delay, retry_delay = CASE WHEN retry_delay < ? THEN retry_delay * 2 ELSE retry_delay END WHERE id = ?",
          now.toEpochMilli(),
          MAX_RETRY_MILLIS / 2,
          id.toString());
    }
  }

  public void deleteDeposits(Collection<Hash> ids) {
    ids.forEach(id -> sql.update("DELETE FROM unresolved_deposits WHERE id = ?", id.toString()));
  }
}
