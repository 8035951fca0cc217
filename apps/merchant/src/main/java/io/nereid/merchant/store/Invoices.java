package io.nereid.merchant.store;

import io.nereid.protocol.api.Invoice;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The table of invoices, by canonical reference. Only the leader changes a status. */
public record Invoices(Sql sql) {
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
    // A payer's reference may hold a NUL, which PostgreSQL rejects and no invoice has.
    List<String> storable =
        references.stream().filter(reference -> reference.indexOf(0) < 0).toList();
    Map<String, StoredInvoice> invoices = new HashMap<>();
    sql.queryByKeys(
            "SELECT * FROM invoices WHERE reference IN (:keys)", Invoices::readInvoice, storable)
        .forEach(invoice -> invoices.put(invoice.reference(), invoice));
    return invoices;
  }

  public void markPaid(List<StoredInvoice> invoices) {
    sql.updateRows(
        "UPDATE invoices SET status = 'PAID', payment_sequence = paid.column2 FROM (VALUES :rows) AS paid WHERE reference = paid.column1",
        invoices,
        invoice -> new Object[] {invoice.reference(), invoice.paymentSequence()});
  }

  /**
   * Expires and returns up to {@code limit} open invoices whose expiry is before {@code
   * timeMillis}.
   */
  public List<StoredInvoice> expireInvoices(long timeMillis, int limit) {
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
