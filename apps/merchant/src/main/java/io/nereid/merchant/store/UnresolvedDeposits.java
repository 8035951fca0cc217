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
  /** The condition on a row of {@code invoices} and one of this table, named {@code deposit}. */
  static final String MAY_PAY_INVOICE =
      "deposit.amount = invoices.amount AND credited_at <= expires_at AND credit_sequence > prior_credit_sequence";

  private static final long MIN_RETRY_MILLIS = 2_000;
  private static final long MAX_RETRY_MILLIS = 3_600_000;

  public void insertDeposits(List<HistoryEntry> deposits, boolean isLedgerSilent, Instant now) {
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
              Instant.parse(deposit.time()).toEpochMilli(),
              isLedgerSilent
            });
  }

  public List<HistoryEntry> listDueDeposits(Instant now, int limit) {
    return sql.query(
        "SELECT entry FROM unresolved_deposits WHERE retry_at <= ? ORDER BY retry_at LIMIT ?",
        row -> Json.decode(row.getString(1).getBytes(StandardCharsets.UTF_8), HistoryEntry.class),
        now.toEpochMilli(),
        limit);
  }

  /**
   * Schedules the next lookup of each of {@code ids}, with twice the previous delay if the ledger
   * has answered.
   */
  public void deferDeposits(Collection<Hash> ids, boolean isLedgerSilent, Instant now) {
    for (Hash id : ids) {
      sql.update(
          "UPDATE unresolved_deposits SET is_ledger_silent = ?, retry_at = ? + retry_delay, retry_delay = CASE WHEN retry_delay < ? THEN retry_delay * 2 ELSE retry_delay END WHERE id = ?",
          isLedgerSilent,
          now.toEpochMilli(),
          isLedgerSilent ? 0 : MAX_RETRY_MILLIS / 2,
          id.toString());
    }
  }

  /**
   * Returns whether a deposit that waits for the ledger may have paid one of these open invoices.
   */
  public boolean holdsInvoice(List<String> references) {
    return sql.queryFirst(
                "SELECT 1 FROM unresolved_deposits WHERE is_ledger_silent LIMIT 1", _ -> true)
            .isPresent()
        && !sql.queryByKeys(
                "SELECT 1 FROM invoices JOIN unresolved_deposits AS deposit ON "
                    + MAY_PAY_INVOICE
                    + " WHERE is_ledger_silent AND status = 'OPEN' AND reference IN (:keys)",
                _ -> true,
                references)
            .isEmpty();
  }

  public void deleteDeposits(Collection<Hash> ids) {
    ids.forEach(id -> sql.update("DELETE FROM unresolved_deposits WHERE id = ?", id.toString()));
  }
}
