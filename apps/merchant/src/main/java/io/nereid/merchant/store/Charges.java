package io.nereid.merchant.store;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The table of charges. A transaction that needs a charge's grant too locks that first. */
public record Charges(Sql sql) {
  /** The most captures of a hold, and the most charges that a view shows. */
  public static final int MAX_LISTED = 100;

  /** Queues those of {@code charges} whose reference is new. */
  public void insertCharges(List<Charge> charges, long timeMillis) {
    sql.updateRows(
        "INSERT INTO charges (reference, id, kind, name, amount, created_at) VALUES :rows ON CONFLICT DO NOTHING",
        charges,
        charge ->
            new Object[] {
              charge.reference(),
              charge.id(),
              charge.kind().name(),
              charge.name(),
              charge.amount(),
              timeMillis
            });
  }

  public Optional<Charge> findCharge(String reference) {
    return sql.queryFirst(
        "SELECT * FROM charges WHERE reference = ?", Charges::readCharge, reference);
  }

  /** Returns the latest charges of {@code grant}, newest first. */
  public List<Charge> listCharges(StoredGrant grant) {
    return sql.query(
        "SELECT * FROM charges WHERE id = ? AND kind = ? ORDER BY created_at DESC, name DESC LIMIT ?",
        Charges::readCharge,
        grant.id(),
        grant.kind().name(),
        MAX_LISTED);
  }

  /** Returns the queued charges of the subscriptions and the holds that have one of {@code ids}. */
  public List<Charge> listQueuedCharges(List<String> ids) {
    return sql.queryByKeys(
        "SELECT * FROM charges WHERE status = 'QUEUED' AND id IN (:keys) ORDER BY created_at",
        Charges::readCharge,
        ids);
  }

  public void requeueFailedCharge(String reference) {
    sql.update(
        "UPDATE charges SET status = 'QUEUED', reason = NULL WHERE reference = ? AND status = 'FAILED'",
        reference);
  }

  /** Stores the outcomes of those {@code charges} that are not final yet, and returns those. */
  public List<Charge> saveOutcomes(List<Charge> charges) {
    return sql.queryRows(
        """
        UPDATE charges SET status = outcome.column1, reason = outcome.column2, transfer_id = outcome.column3
        FROM (VALUES :rows) AS outcome WHERE reference = outcome.column4 AND status <> 'FINAL'
        RETURNING reference, id, kind, name, amount, status, reason, transfer_id
        """,
        charges,
        charge ->
            new @Nullable Object[] {
              charge.status().name(), charge.reason(), charge.transferId(), charge.reference()
            },
        Charges::readCharge);
  }

  /** Makes {@code paid} final, and inserts those of them that a restore has lost. */
  public void savePaidCharges(List<Charge> paid, long timeMillis) {
    Set<Charge> saved = Set.copyOf(saveOutcomes(paid));
    List<Charge> others = paid.stream().filter(charge -> !saved.contains(charge)).toList();
    insertCharges(others, timeMillis);
    saveOutcomes(others);
  }

  private static Charge readCharge(ResultSet row) throws SQLException {
    return new Charge(
        StoredGrant.Kind.valueOf(row.getString("kind")),
        row.getString("id"),
        row.getString("name"),
        row.getLong("amount"),
        row.getString("reference"),
        OutgoingPayment.Status.valueOf(row.getString("status")),
        row.getString("reason"),
        row.getString("transfer_id"));
  }
}
