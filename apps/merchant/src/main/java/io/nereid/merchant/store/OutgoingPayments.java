package io.nereid.merchant.store;

import io.nereid.client.HistoryEntry;
import io.nereid.merchant.store.ApiKeys.Spending;
import io.nereid.protocol.channel.SignedTransfer;
import io.nereid.protocol.core.Address;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The durable queue of refunds and payout rows. Any server adds to it, and the leader pays. */
public record OutgoingPayments(Sql sql) {
  private static final long IN_FLIGHT = Long.MAX_VALUE;
  private static final String RESTORE_REASON = "database_restored";

  /**
   * A payment that the leader has taken from the queue.
   *
   * @param maxExpiry the zone time after which no transfer of this attempt may be valid
   * @param uncertainUntil the zone time until which a transfer of an earlier leader may pay it
   * @param cancelReason why it must not be paid any more, or null
   * @param isUnmarkedRetry whether a restore to its earlier failure would go unnoticed
   * @param spending that of its API key, including this payment, if the key has a daily limit
   */
  public record Attempt(
      OutgoingPayment payment,
      long maxExpiry,
      long uncertainUntil,
      @Nullable String cancelReason,
      boolean isUnmarkedRetry,
      @Nullable Spending spending) {}

  /** Identifies a refund, or all rows of a payout. */
  record RequestKey(String id, String kind) {}

  /** Returns whether the table has recorded {@code transfer} as the outcome of a payment. */
  public boolean hasTransfer(SignedTransfer transfer) {
    return sql.queryFirst(
            "SELECT 1 FROM outgoing_payments WHERE reference = ? AND recipient = ? AND status <> 'FAILED' AND transfer_id = ?",
            _ -> true,
            transfer.terms().reference(),
            transfer.terms().recipient().toString(),
            transfer.id().toString())
        .isPresent();
  }

  /** Returns whether the table has a request that {@code transfer} may have paid. */
  public boolean hasRequest(SignedTransfer transfer) {
    return sql.queryFirst(
            "SELECT 1 FROM outgoing_payments WHERE reference = ? AND recipient = ? AND status <> 'FAILED'",
            _ -> true,
            transfer.terms().reference(),
            transfer.terms().recipient().toString())
        .isPresent();
  }

  /** Returns the payments of the API key with {@code secretHash} that may still be signed. */
  public List<OutgoingPayment> listQueuedPayments(String secretHash) {
    return sql.query(
        """
        SELECT * FROM outgoing_payments WHERE due_at IS NOT NULL AND status = 'QUEUED' AND cancel_reason IS NULL
          AND api_key IN (SELECT name FROM api_keys WHERE secret_hash = ?)
        """,
        OutgoingPayments::readPayment,
        secretHash);
  }

  /** Has each of {@code payments} fail as after a restore, unless the chain has it. */
  public void cancelForRestore(List<OutgoingPayment> payments) {
    cancelPayments(
        payments.stream()
            .map(it -> it.withOutcome(OutgoingPayment.Status.FAILED, RESTORE_REASON, null))
            .toList());
  }

  /**
   * Queues those of {@code payments} whose id and reference are unused, and returns their number.
   */
  public int insertPayments(List<OutgoingPayment> payments, @Nullable String apiKey, Instant now) {
    return sql.updateRows(
        """
        INSERT INTO outgoing_payments
          (kind, request_id, row_index, recipient, amount, reference, payment_sequence, api_key, due_at)
        VALUES :rows ON CONFLICT DO NOTHING
        """,
        payments,
        payment ->
            new Object[] {
              payment.kind().name(),
              payment.id(),
              payment.rowIndex(),
              payment.recipient().toString(),
              payment.amount(),
              payment.reference(),
              payment.paymentSequence(),
              apiKey,
              now.toEpochMilli()
            });
  }

  public Optional<OutgoingPayment> findRefund(String id) {
    return listPayments(OutgoingPayment.Kind.REFUND, id).stream().findFirst();
  }

  public List<OutgoingPayment> listPayments(OutgoingPayment.Kind kind, String id) {
    return sql.query(
        "SELECT * FROM outgoing_payments WHERE request_id = ? AND kind = ? ORDER BY row_index",
        OutgoingPayments::readPayment,
        id,
        kind.name());
  }

  /**
   * Returns, by sequence, the requests that {@code debits} have paid. The chain pays each recipient
   * and reference once, so they identify one even before its outcome is stored.
   */
  public Map<Long, OutgoingPayment> findRequests(List<HistoryEntry> debits) {
    return sql
        .queryRows(
            """
        SELECT outgoing_payments.*, debit.column4 AS debit_sequence FROM (VALUES :rows) AS debit JOIN outgoing_payments
          ON reference = debit.column1 AND recipient = debit.column2 AND amount = debit.column3 AND status <> 'FAILED'
        """,
            debits,
            debit ->
                new Object[] {
                  debit.reference(),
                  String.valueOf(debit.counterparty()),
                  -debit.amount(),
                  debit.sequence()
                },
            row -> Map.entry(row.getLong("debit_sequence"), readPayment(row)))
        .stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  /**
   * Has each queued row of the payout {@code id} fail at its next attempt, unless the chain has it.
   */
  public void cancelPayout(String id) {
    // The leader's transactions start with this lock, so neither can deadlock on the rows.
    sql.update("UPDATE leader SET epoch = epoch");
    sql.update(
        """
        UPDATE outgoing_payments SET cancel_reason = 'cancelled', due_at = CASE WHEN due_at = ? THEN due_at ELSE 0 END
        WHERE request_id = ? AND kind = 'PAYOUT' AND status = 'QUEUED' AND cancel_reason IS NULL
        """,
        IN_FLIGHT,
        id);
  }

  /** Returns the ids of the payouts that have a row which may still be signed. */
  public List<String> listPayablePayouts() {
    return sql.query(
        "SELECT DISTINCT request_id FROM outgoing_payments WHERE kind = 'PAYOUT' AND due_at IS NOT NULL AND status = 'QUEUED' AND cancel_reason IS NULL",
        row -> row.getString(1));
  }

  /** Queues the refund {@code id} again. Returns false unless it had failed. */
  public boolean requeueRefund(String id, String apiKey) {
    return sql.update(
            """
        UPDATE outgoing_payments SET status = 'QUEUED', reason = NULL, cancel_reason = NULL, api_key = ?, due_at = 0, is_unmarked_retry = TRUE
        WHERE request_id = ? AND kind = 'REFUND' AND status = 'FAILED'
        """,
            apiKey,
            id)
        == 1;
  }

  /**
   * Queues the attempts of earlier leaders again, first in line. One that timed out may have left a
   * transfer too, and so may one that a restore has lost, until {@code maxLostExpiry}.
   */
  public void recoverAttempts(Instant maxLostExpiry) {
    sql.update(
        "UPDATE outgoing_payments SET uncertain_until = ? WHERE due_at IS NOT NULL AND cancel_reason IS NOT NULL",
        maxLostExpiry.toEpochMilli());
    sql.update(
        "UPDATE outgoing_payments SET uncertain_until = max_expiry WHERE due_at IS NOT NULL AND max_expiry > uncertain_until");
    sql.update(
        "UPDATE outgoing_payments SET due_at = 0 WHERE kind IN ('REFUND', 'PAYOUT') AND due_at = ?",
        IN_FLIGHT);
  }

  /**
   * Takes up to {@code limit} due payments from the queue. {@code maxExpiry} must not fall within
   * an epoch.
   */
  public List<Attempt> startAttempts(
      OutgoingPayment.Kind kind, long timeMillis, long maxExpiry, int limit) {
    return sql.query(
        """
        UPDATE outgoing_payments SET due_at = ?, max_expiry = ?, attempt_count = attempt_count + 1
        WHERE (request_id, kind, row_index) IN (
          SELECT request_id, kind, row_index FROM outgoing_payments
          WHERE kind = ? AND due_at <= ? ORDER BY due_at, row_index LIMIT ?)
        RETURNING *, (SELECT revoked FROM api_keys WHERE name = api_key) AS revoked,
          (SELECT secret_hash FROM api_keys WHERE name = api_key AND daily_limit IS NOT NULL) AS limited_key_hash,
          (SELECT spent_day FROM api_keys WHERE name = api_key) AS spent_day,
          (SELECT spent_amount FROM api_keys WHERE name = api_key) AS spent_amount
        """,
        row ->
            new Attempt(
                readPayment(row),
                maxExpiry,
                row.getLong("uncertain_until"),
                row.getBoolean("revoked") ? "api_key_revoked" : row.getString("cancel_reason"),
                row.getBoolean("is_unmarked_retry"),
                row.getString("limited_key_hash") == null
                    ? null
                    : new Spending(
                        row.getString("limited_key_hash"),
                        row.getLong("spent_day"),
                        row.getLong("spent_amount"))),
        IN_FLIGHT,
        maxExpiry,
        kind.name(),
        timeMillis,
        limit);
  }

  /**
   * Has each unfinished payment fail unless the chain has it, and returns their number. It also has
   * the failed refunds looked up.
   */
  int cancelAfterRestore() {
    scheduleRechecks();
    return sql.update(
        "UPDATE outgoing_payments SET cancel_reason = ? WHERE due_at IS NOT NULL", RESTORE_REASON);
  }

  /** The same for {@code requests} and for automatic refunds, which a replay queues again. */
  void cancelRequestsAfterRestore(List<RequestKey> requests) {
    scheduleRechecks();
    sql.update(
        "UPDATE outgoing_payments SET cancel_reason = ? WHERE due_at IS NOT NULL AND api_key IS NULL",
        RESTORE_REASON);
    sql.updateRows(
        """
        UPDATE outgoing_payments SET cancel_reason = request.column1 FROM (VALUES :rows) AS request
        WHERE request_id = request.column2 AND kind = request.column3 AND due_at IS NOT NULL
        """,
        requests,
        request -> new Object[] {RESTORE_REASON, request.id, request.kind});
  }

  List<RequestKey> listQueuedRequests() {
    return sql.query(
        "SELECT DISTINCT request_id, kind FROM outgoing_payments WHERE due_at IS NOT NULL",
        row -> new RequestKey(row.getString(1), row.getString(2)));
  }

  private void scheduleRechecks() {
    sql.update(
        "UPDATE outgoing_payments SET needs_recheck = TRUE WHERE kind = 'REFUND' AND status = 'FAILED' AND transfer_id IS NULL");
  }

  /** The same for {@code refunds}, whose lost attempts expire by {@code maxLostExpiry}. */
  public void cancelAfterRestore(List<OutgoingPayment> refunds, Instant maxLostExpiry) {
    for (OutgoingPayment refund : refunds) {
      sql.update(
          "UPDATE outgoing_payments SET cancel_reason = ?, uncertain_until = ? WHERE request_id = ? AND kind = 'REFUND'",
          RESTORE_REASON,
          maxLostExpiry.toEpochMilli(),
          refund.id());
    }
  }

  /** Has each of {@code failures} fail with its reason at any later attempt. */
  public void cancelPayments(List<OutgoingPayment> failures) {
    sql.updateRows(
        """
        UPDATE outgoing_payments SET cancel_reason = failure.column1 FROM (VALUES :rows) AS failure
        WHERE request_id = failure.column2 AND kind = failure.column3 AND row_index = failure.column4
        """,
        failures,
        payment ->
            new Object[] {
              payment.reason(), payment.id(), payment.kind().name(), payment.rowIndex()
            });
  }

  /** Returns the first refunds after the id {@code afterId} that need a lookup since a restore. */
  public List<OutgoingPayment> listRechecks(String afterId, int limit) {
    return sql.query(
        "SELECT * FROM outgoing_payments WHERE needs_recheck AND request_id > ? ORDER BY request_id LIMIT ?",
        OutgoingPayments::readPayment,
        afterId,
        limit);
  }

  public void saveMarkedRetries(List<OutgoingPayment> refunds) {
    updateRefunds("is_unmarked_retry = FALSE", "is_unmarked_retry", refunds);
  }

  public void finishRechecks(List<OutgoingPayment> refunds) {
    updateRefunds("needs_recheck = FALSE", "needs_recheck", refunds);
  }

  /** Queues those of {@code refunds} that are still failed, for an attempt that signs nothing. */
  public void requeuePaidRefunds(List<OutgoingPayment> refunds) {
    updateRefunds(
        "status = 'QUEUED', cancel_reason = reason, reason = NULL, due_at = 0, needs_recheck = FALSE",
        "status = 'FAILED'",
        refunds);
  }

  private void updateRefunds(String assignments, String condition, List<OutgoingPayment> refunds) {
    sql.updateRows(
        "UPDATE outgoing_payments SET %s WHERE kind = 'REFUND' AND %s AND request_id IN (VALUES :rows)"
            .formatted(assignments, condition),
        refunds,
        refund -> new Object[] {refund.id()});
  }

  public boolean hasDuePayment(OutgoingPayment.Kind kind, long timeMillis) {
    return sql.queryFirst(
            "SELECT 1 FROM outgoing_payments WHERE kind = ? AND due_at <= ? ORDER BY due_at DESC LIMIT 1",
            _ -> true,
            kind.name(),
            timeMillis)
        .isPresent();
  }

  /**
   * Stores the outcomes of attempts. {@code retryTime} gives the next attempt of an unfinished
   * payment.
   */
  public void finishAttempts(
      List<OutgoingPayment> payments, ToLongFunction<OutgoingPayment> retryTime) {
    sql.updateRows(
        """
        UPDATE outgoing_payments
        SET status = outcome.column1, reason = outcome.column2, transfer_id = outcome.column3, due_at = CAST(outcome.column4 AS BIGINT)
        FROM (VALUES :rows) AS outcome
        WHERE request_id = outcome.column5 AND kind = outcome.column6 AND row_index = outcome.column7
        """,
        payments,
        payment ->
            new Object[] {
              payment.status().name(),
              payment.reason(),
              payment.transferId(),
              payment.isFinished() ? null : retryTime.applyAsLong(payment),
              payment.id(),
              payment.kind().name(),
              payment.rowIndex()
            });
  }

  private static OutgoingPayment readPayment(ResultSet row) throws SQLException {
    return new OutgoingPayment(
        OutgoingPayment.Kind.valueOf(row.getString("kind")),
        row.getString("request_id"),
        row.getInt("row_index"),
        Address.parse(row.getString("recipient")),
        row.getLong("amount"),
        row.getString("reference"),
        Sql.readNullableLong(row, "payment_sequence"),
        row.getInt("attempt_count"),
        OutgoingPayment.Status.valueOf(row.getString("status")),
        row.getString("reason"),
        row.getString("transfer_id"));
  }
}
