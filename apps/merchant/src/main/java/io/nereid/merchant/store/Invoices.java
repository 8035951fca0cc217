package io.nereid.merchant.store;

import io.nereid.protocol.api.Invoice;
import io.nereid.protocol.channel.Split;
import io.nereid.protocol.channel.SplitMember;
import io.nereid.protocol.codec.Json;
import io.nereid.protocol.core.Hash;
import java.nio.charset.StandardCharsets;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The table of invoices, by canonical reference. Only the leader pays or expires one. */
public record Invoices(Sql sql) {
  /** A credit with the canonical {@code reference}, and the time of its block. */
  public record Credit(
      String reference, long amount, long timeMillis, long sequence, @Nullable SplitMember split) {
    String formatSplitHash() {
      return split == null ? "" : split.hash().toString();
    }
  }

  /**
   * Inserts those of {@code invoices} whose reference is new. No credit up to {@code
   * priorCreditSequence} pays them: if a restore has lost an earlier invoice with that reference,
   * it may have been refunded. Neither does one from before {@code notBeforeMillis}.
   */
  public void insertInvoices(
      List<Invoice.Terms> invoices, long priorCreditSequence, long notBeforeMillis) {
    // One order of insertion keeps two servers from deadlocking.
    sql.updateRows(
        "INSERT INTO invoices (reference, amount, description, expires_at, prior_credit_sequence, not_before, shares, split_hash) VALUES :rows ON CONFLICT DO NOTHING",
        invoices.stream().sorted(Comparator.comparing(Invoice.Terms::reference)).toList(),
        terms -> {
          Split split = terms.toSplit();
          return new @Nullable Object[] {
            terms.reference(),
            terms.amount() - StoredInvoice.sumShares(terms.shares()),
            terms.description(),
            terms.expiresAt(),
            priorCreditSequence,
            notBeforeMillis,
            terms.shares() == null
                ? null
                : new String(Json.encode(terms.shares()), StandardCharsets.UTF_8),
            split == null ? "" : split.computeHash().toString()
          };
        });
  }

  /**
   * Makes each of {@code credits} that precedes the {@code not_before} of its invoice a prior one.
   * Call it before {@link #payInvoices}.
   */
  public void excludeEarlierCredits(List<Credit> credits) {
    if (credits.isEmpty()
        || sql.queryFirst(
                "SELECT 1 FROM invoices WHERE not_before > 0 AND not_before > ? LIMIT 1",
                _ -> true,
                credits.getFirst().timeMillis)
            .isEmpty()) {
      return;
    }
    sql.updateRows(
        """
        UPDATE invoices SET prior_credit_sequence = earlier.sequence FROM (
          SELECT credit.column1 AS reference, MAX(credit.column3) AS sequence
          FROM (VALUES :rows) AS credit JOIN invoices ON reference = credit.column1 AND not_before > credit.column2
          GROUP BY credit.column1) AS earlier
        WHERE invoices.reference = earlier.reference AND prior_credit_sequence < earlier.sequence
        """,
        credits,
        credit -> new Object[] {credit.reference, credit.timeMillis, credit.sequence});
  }

  /** Returns a mutable map of the invoices that have one of {@code references}. */
  public Map<String, StoredInvoice> findInvoices(List<String> references) {

    Map<String, StoredInvoice> invoices = new HashMap<>();
    sql.queryByKeys(
            "SELECT * FROM invoices WHERE reference IN (:keys)", Invoices::readInvoice, references)
        .forEach(invoice -> invoices.put(invoice.reference(), invoice));
    return invoices;
  }

  /** Returns, by reference, the last credit that existed before each of these invoices. */
  public Map<String, Long> findPriorCreditSequences(List<String> references) {
    return sql
        .queryByKeys(
            "SELECT reference, prior_credit_sequence FROM invoices WHERE reference IN (:keys)",
            row -> Map.entry(row.getString(1), row.getLong(2)),
            references)
        .stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  /**
   * Pays each open invoice with the first of {@code credits} that follows it, is timely and has its
   * amount and split. Returns a mutable map of those invoices.
   */
  public Map<String, StoredInvoice> payInvoices(List<Credit> credits) {
    Map<String, StoredInvoice> paid = new HashMap<>();
    // A later credit is no more timely, so only the first that follows the invoice can pay it.
    Map<List<Object>, Long> previousSequences = new HashMap<>();
    // With a plain test for 'OPEN', old statistics would make the planner scan the open invoices.
    sql.queryRows(
            """
        UPDATE invoices SET status = 'PAID', payment_sequence = credit.column4 FROM (VALUES :rows) AS credit
        WHERE reference = credit.column1 AND expires_at >= credit.column3 AND amount = CASE status WHEN 'OPEN' THEN credit.column2 END
          AND prior_credit_sequence BETWEEN credit.column5 AND credit.column4 - 1 AND split_hash = credit.column6
        RETURNING reference, amount, description, expires_at, status, payment_sequence, cancelled_at, shares, split_hash
        """,
            credits,
            credit -> {
              Long previous =
                  previousSequences.put(
                      List.of(credit.reference, credit.amount, credit.formatSplitHash()),
                      credit.sequence);
              return new Object[] {
                credit.reference,
                credit.amount,
                credit.timeMillis,
                credit.sequence,
                Objects.requireNonNullElse(previous, 0L),
                credit.formatSplitHash()
              };
            },
            Invoices::readInvoice)
        .forEach(invoice -> paid.put(invoice.reference(), invoice));
    return paid;
  }

  /** Cancels the invoice {@code reference} if it is open. */
  public void cancelInvoice(String reference, Instant now) {
    lockInvoices();
    sql.update(
        "UPDATE invoices SET status = 'CANCELLED', cancelled_at = ? WHERE reference = ? AND status = 'OPEN'",
        now.toEpochMilli(),
        reference);
  }

  /** Waits for a concurrent {@link #payInvoices}, and keeps others out until the commit. */
  public void lockInvoices() {
    sql.update("UPDATE invoice_fence SET epoch = epoch");
  }

  /** Stores the payments of {@code invoices}, which were read after {@link #lockInvoices}. */
  public void savePayments(List<StoredInvoice> invoices) {
    sql.updateRows(
        "UPDATE invoices SET status = 'PAID', payment_sequence = paid.column2 FROM (VALUES :rows) AS paid WHERE reference = paid.column1",
        invoices,
        invoice -> new Object[] {invoice.reference(), invoice.paymentSequence()});
  }

  /**
   * Expires and returns up to {@code limit} open invoices whose expiry is before {@code
   * timeMillis}. One that an unresolved deposit may have paid stays open until that is decided.
   */
  public List<StoredInvoice> expireInvoices(long timeMillis, int limit) {
    lockInvoices();
    return sql.query(
        """
        UPDATE invoices SET status = 'EXPIRED' WHERE reference IN (
          SELECT reference FROM invoices WHERE status = 'OPEN' AND expires_at < ? AND NOT EXISTS (
            SELECT 1 FROM unresolved_deposits AS deposit WHERE %s)
          ORDER BY expires_at LIMIT ?)
        RETURNING *
        """
            .formatted(UnresolvedDeposits.MAY_PAY_INVOICE),
        Invoices::readInvoice,
        timeMillis,
        limit);
  }

  private static StoredInvoice readInvoice(ResultSet row) throws SQLException {
    Long cancelledAt = Sql.readNullableLong(row, "cancelled_at");
    String sharesJson = row.getString("shares");
    List<Split.Part> shares =
        sharesJson == null
            ? null
            : List.of(Json.decode(sharesJson.getBytes(StandardCharsets.UTF_8), Split.Part[].class));
    return new StoredInvoice(
        row.getString("reference"),
        row.getLong("amount") + StoredInvoice.sumShares(shares),
        row.getString("description"),
        Instant.ofEpochMilli(row.getLong("expires_at")).toString(),
        StoredInvoice.Status.valueOf(row.getString("status")),
        Sql.readNullableLong(row, "payment_sequence"),
        cancelledAt == null ? null : Instant.ofEpochMilli(cancelledAt).toString(),
        shares,
        shares == null ? null : Hash.parse(row.getString("split_hash")));
  }
}
