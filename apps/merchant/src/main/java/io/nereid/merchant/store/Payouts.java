package io.nereid.merchant.store;

import io.nereid.merchant.RequestException;
import io.nereid.protocol.core.Hash;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;

/** The table of bulk payouts. Their rows are in {@link OutgoingPayments}. */
public record Payouts(Sql sql) {
  /**
   * Returns false if the same request has created the payout already, and throws if another has.
   */
  public boolean insertPayout(String id, Hash requestHash, int rowCount) {
    if (sql.update(
            "INSERT INTO payouts (id, request_hash, row_count) VALUES (?, ?, ?) ON CONFLICT DO NOTHING",
            id,
            requestHash.toString(),
            rowCount)
        == 1) {
      return true;
    }
    if (sql.queryLong(
            "SELECT COUNT(*) FROM payouts WHERE id = ? AND request_hash = ?",
            id,
            requestHash.toString())
        == 0) {
      throw new RequestException(
          RequestException.Code.CONFLICT,
          "Idempotency-Key '" + id + "' was used for a payout with other rows");
    }
    return false;
  }

  public Payout getPayout(String id) {
    return sql.queryFirst("SELECT * FROM payouts WHERE id = ?", Payouts::readPayout, id)
        .orElseThrow(() -> RequestException.ofMissing("payout", id));
  }

  public String getRequestHash(String id) {
    return sql.queryFirst(
            "SELECT request_hash FROM payouts WHERE id = ?", row -> row.getString(1), id)
        .orElseThrow(() -> RequestException.ofMissing("payout", id));
  }

  /**
   * Adds {@code rows}, which have just become final or failed, to the counts of the payout {@code
   * id}.
   */
  public Payout addFinishedRows(String id, List<OutgoingPayment> rows) {
    long finalCount =
        rows.stream().filter(row -> row.status() == OutgoingPayment.Status.FINAL).count();
    return sql.query(
            "UPDATE payouts SET final_count = final_count + ?, failed_count = failed_count + ? WHERE id = ? RETURNING *",
            Payouts::readPayout,
            finalCount,
            rows.size() - finalCount,
            id)
        .getFirst();
  }

  private static Payout readPayout(ResultSet row) throws SQLException {
    long rowCount = row.getLong("row_count");
    long finalCount = row.getLong("final_count");
    long failedCount = row.getLong("failed_count");
    return new Payout(
        row.getString("id"),
        finalCount + failedCount == rowCount,
        rowCount,
        finalCount,
        failedCount);
  }
}
