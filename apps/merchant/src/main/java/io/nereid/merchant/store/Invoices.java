package io.nereid.merchant.store;

import io.nereid.protocol.api.Invoice;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The table of invoices, by canonical reference. Only the leader changes a status. */
public record Invoices(Sql sql) {
  /** A credit with the canonical {@code reference}, and the time of its block. */
  public record Credit(String reference, long amount, long timeMillis, long sequence) {}

  /** Inserts those of {@code invoices} whose reference is new. */
  public void insertInvoices(List<Invoice.Terms> invoices) {
    // One order of insertion keeps two servers from deadlocking.
    sql.updateRows(
        "INSERT INTO invoices (reference, amount, description, expires_at) VALUES :rows ON CONFLICT DO NOTHING",
        invoices.stream().sorted(Comparator.comparing(Invoice.Terms::reference)).toList(),
        terms ->
            new Object[] {
              terms.reference(), terms.amount(), terms.description(), terms.expiresAt()
            });
  }

  /** Returns a mutable map of the invoices that have one of {@code references}. */
  public Map<String, StoredInvoice> findInvoices(List<String> references) {
    List<String> storable = references.stream().filter(Invoices::isStorable).toList();
    Map<String, StoredInvoice> invoices = new HashMap<>();
    sql.queryByKeys(
            "SELECT * FROM invoices WHERE reference IN (:keys)", Invoices::readInvoice, storable)
        .forEach(invoice -> invoices.put(invoice.reference(), invoice));
    return invoices;
  }

  /**
   * Pays each open invoice with the first of {@code credits} that is timely and has its amount.
   * Returns a mutable map of those invoices.
   */
  public Map<String, StoredInvoice> payInvoices(List<Credit> credits) {
    Map<String, StoredInvoice> paid = new HashMap<>();
    // With a plain test for 'OPEN', old statistics would make the planner scan the open invoices.
    // An invoice has one amount, and a later credit is no more timely, so at most one row matches
    // it.
    Set<Map.Entry<String, Long>> seen = new HashSet<>();
    sql.queryRows(
            """
        UPDATE invoices SET status = 'PAID', payment_sequence = credit.column4 FROM (VALUES :rows) AS credit
        WHERE reference = credit.column1 AND expires_at >= credit.column3 AND amount = CASE status WHEN 'OPEN' THEN credit.column2 END
        RETURNING reference, amount, description, expires_at, status, payment_sequence
        """,
            credits.stream()
                .filter(
                    credit ->
                        isStorable(credit.reference)
                            && seen.add(Map.entry(credit.reference, credit.amount)))
                .toList(),
            credit ->
                new Object[] {credit.reference, credit.amount, credit.timeMillis, credit.sequence},
            Invoices::readInvoice)
        .forEach(invoice -> paid.put(invoice.reference(), invoice));
    return paid;
  }

  /**
   * Expires and returns up to {@code limit} open invoices whose expiry is before {@code
   * timeMillis}.
   */
  public List<StoredInvoice> expireInvoices(long timeMillis, int limit) {
    // Waits for a concurrent payInvoices.
    sql.update("UPDATE invoice_fence SET epoch = epoch");
    return sql.query(
        """
        UPDATE invoices SET status = 'EXPIRED' WHERE reference IN (
          SELECT reference FROM invoices WHERE status = 'OPEN' AND expires_at < ? ORDER BY expires_at LIMIT ?)
        RETURNING *
        """,
        Invoices::readInvoice,
        timeMillis,
        limit);
  }

  /** A payer's reference may hold a NUL, which PostgreSQL rejects and no invoice has. */
  private static boolean isStorable(String reference) {
    return reference.indexOf(0) < 0;
  }

  private static StoredInvoice readInvoice(ResultSet row) throws SQLException {
    return new StoredInvoice(
        row.getString("reference"),
        row.getLong("amount"),
        row.getString("description"),
        Instant.ofEpochMilli(row.getLong("expires_at")).toString(),
        StoredInvoice.Status.valueOf(row.getString("status")),
        Sql.readNullableLong(row, "payment_sequence"));
  }
}
