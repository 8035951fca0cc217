package io.nereid.merchant.store;

import io.nereid.client.HistoryEntry;
import io.nereid.protocol.core.Hash;
import java.util.List;
import java.util.Set;

/** The credits that were reported from the ledger, so that no other source reports them again. */
public record LedgerCredits(Sql sql) {
  public void insertCredits(List<HistoryEntry> credits) {
    sql.updateRows(
        "INSERT INTO ledger_credits VALUES :rows ON CONFLICT DO NOTHING",
        credits,
        credit -> new Object[] {credit.id().toString()});
  }

  /**
   * Returns false if {@code payment} was reported as unconfirmed before. Its credit still can be.
   */
  public boolean insertUnconfirmed(HistoryEntry payment) {
    return sql.update(
            "INSERT INTO ledger_credits VALUES (?) ON CONFLICT DO NOTHING",
            "unconfirmed " + payment.id())
        == 1;
  }

  /** Returns the ids of those of {@code credits} that the table has. */
  public Set<Hash> findReportedIds(List<HistoryEntry> credits) {
    // The table is empty until a seal.
    return sql.queryFirst("SELECT 1 FROM ledger_credits LIMIT 1", _ -> true).isEmpty()
        ? Set.of()
        : Set.copyOf(
            sql.queryByKeys(
                "SELECT id FROM ledger_credits WHERE id IN (:keys)",
                row -> Hash.parse(row.getString(1)),
                credits.stream().map(credit -> credit.id().toString()).toList()));
  }
}
