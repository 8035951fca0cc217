package io.nereid.merchant.store;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.nereid.protocol.codec.Json;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.ObjectWriter;

/** The event log, whose sequences rise, with a gap before each term. Only the leader writes it. */
public record Events(Sql sql) {
  private static final int MIN_PARALLEL_EVENTS = 500;

  /** Far above any rate of events. Sequences stay below 2^53, which JavaScript's numbers hold. */
  private static final long SEQUENCES_PER_MILLISECOND = 1_000;

  /** A payer's reference may have any character, and every database encoding has ASCII. */
  private static final ObjectWriter ASCII_WRITER =
      Json.MAPPER.writer().with(JsonWriteFeature.ESCAPE_NON_ASCII);

  /** An event with its JSON. */
  public record Stored(long sequence, String id, String json) {}

  /** How far the leader has come. */
  public record Cursors(long creditCursor, long lastEvent, long webhookCursor) {}

  record Body(long sequence, @JsonUnwrapped Event event) {}

  /** Call it in the transaction that makes the changes that {@code events} report. */
  public void appendEvents(List<Event> events, Instant now) {
    if (events.isEmpty()) {
      return;
    }
    // The log cannot tell which sequences earlier terms have used, since a restore may have removed
    // them. The clock can.
    long floor = now.toEpochMilli() * SEQUENCES_PER_MILLISECOND;
    long first =
        sql.queryLong(
                "UPDATE leader SET last_event = ? + CASE WHEN is_new_term AND last_event < ? THEN ? ELSE last_event END, is_new_term = FALSE RETURNING last_event",
                events.size(),
                floor,
                floor)
            - events.size()
            + 1;
    // Every other transaction of the leader waits for this one.
    IntStream indices = IntStream.range(0, events.size());
    List<Stored> rows =
        (events.size() >= MIN_PARALLEL_EVENTS ? indices.parallel() : indices)
            .mapToObj(index -> encodeEvent(first + index, events.get(index)))
            .toList();

    sql.updateRows(
        "INSERT INTO events VALUES :rows",
        rows,
        row -> new Object[] {row.sequence, now.toEpochMilli(), row.id, row.json});
  }

  public List<Stored> listEventsAfter(long sequence, int limit) {
    return sql.query(
        "SELECT * FROM events WHERE sequence > ? ORDER BY sequence LIMIT ?",
        Events::readEvent,
        sequence,
        limit);
  }

  public Cursors readCursors() {
    return sql.query(
            "SELECT credit_cursor, last_event, webhook_cursor FROM leader",
            row -> new Cursors(row.getLong(1), row.getLong(2), row.getLong(3)))
        .getFirst();
  }

  /**
   * Moves the cursor from {@code expected} to {@code sequence}, or throws: it passes no other
   * credit.
   */
  public void saveCreditCursor(long expected, long sequence) {
    if (sql.update(
            "UPDATE leader SET credit_cursor = ? WHERE credit_cursor = ?", sequence, expected)
        == 0) {
      throw new IllegalStateException(
          "credit_cursor is " + readCursors().creditCursor + ", expected " + expected);
    }
  }

  /** Returns the last credit whose event a restore has removed, or an earlier one. */
  public long readRestoredCreditSequence() {
    return sql.queryLong("SELECT restored_credit_sequence FROM leader");
  }

  /** Returns the last credit that has had an event, before a restore or since. */
  public long readLastKnownCredit() {
    return sql.queryLong(
        "SELECT CASE WHEN credit_cursor > restored_credit_sequence THEN credit_cursor ELSE restored_credit_sequence END FROM leader");
  }

  public long readLedgerCursor() {
    return sql.queryLong("SELECT ledger_cursor FROM leader");
  }

  public void saveLedgerCursor(long height) {
    sql.update("UPDATE leader SET ledger_cursor = ?", height);
  }

  public void saveWebhookCursor(long sequence) {
    sql.update("UPDATE leader SET webhook_cursor = ?", sequence);
  }

  /**
   * Of the oldest {@code limit} events, deletes those before {@code timeMillis}, up to {@code
   * maxSequence}.
   */
  public int deleteEvents(long timeMillis, long maxSequence, int limit) {
    long first = sql.queryLong("SELECT MIN(sequence) FROM events");
    return sql.update(
        "DELETE FROM events WHERE sequence BETWEEN ? AND ? AND created_at < ?",
        first,
        Math.min(maxSequence, first + limit - 1),
        timeMillis);
  }

  private static Stored encodeEvent(long sequence, Event event) {
    return new Stored(
        sequence, event.id(), ASCII_WRITER.writeValueAsString(new Body(sequence, event)));
  }

  static Stored readEvent(ResultSet row) throws SQLException {
    return new Stored(row.getLong("sequence"), row.getString("id"), row.getString("body"));
  }
}
