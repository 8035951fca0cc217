package io.nereid.merchant.store;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.nereid.protocol.codec.Json;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;

/** The event log, whose sequences have no gaps. Only the leader writes it. */
public record Events(Sql sql) {
  private static final int MIN_PARALLEL_EVENTS = 500;

  /** An event with its JSON. */
  public record Stored(long sequence, String id, String json) {}

  /** How far the leader has come. */
  public record Cursors(long creditCursor, long lastEvent, long webhookCursor) {}

  record Body(long sequence, @JsonUnwrapped Event event) {}

  /** Call it in the transaction that makes the changes that {@code events} report. */
  public void appendEvents(List<Event> events) {
    if (events.isEmpty()) {
      return;
    }
    long first =
        sql.queryLong(
                "UPDATE leader SET last_event = last_event + ? RETURNING last_event", events.size())
            - events.size()
            + 1;
    // Every other transaction of the leader waits for this one.
    IntStream indices = IntStream.range(0, events.size());
    List<Stored> rows =
        (events.size() >= MIN_PARALLEL_EVENTS ? indices.parallel() : indices)
            .mapToObj(index -> encodeEvent(first + index, events.get(index)))
            .toList();
    long now = System.currentTimeMillis();
    sql.updateRows(
        "INSERT INTO events VALUES :rows",
        rows,
        row -> new Object[] {row.sequence, now, row.id, row.json});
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

  public void saveCreditCursor(long sequence) {
    sql.update("UPDATE leader SET credit_cursor = ?", sequence);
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
        sequence, event.id(), Json.MAPPER.writeValueAsString(new Body(sequence, event)));
  }

  static Stored readEvent(ResultSet row) throws SQLException {
    return new Stored(row.getLong("sequence"), row.getString("id"), row.getString("body"));
  }
}
