package io.nereid.merchant.store;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;

/**
 * The table of events that the endpoint has rejected. Each stays until it is accepted or deleted.
 */
public record DeadLetters(Sql sql) {
  /** An event, its latest failure, and the Unix millisecond of its next attempt. */
  public record DeadLetter(Events.Stored event, String failure, int retryCount, long retryAt) {}

  public void saveLetter(DeadLetter letter) {
    Events.Stored event = letter.event;
    if (letter.retryCount == 0) {
      sql.update(
          "INSERT INTO dead_letters VALUES (?, ?, ?, ?, 0, ?) ON CONFLICT DO NOTHING",
          event.sequence(),
          event.id(),
          event.json(),
          letter.failure,
          letter.retryAt);
    } else {
      // A letter that was deleted during its retry stays deleted.
      sql.update(
          "UPDATE dead_letters SET failure = ?, retry_count = ?, retry_at = ? WHERE sequence = ?",
          letter.failure,
          letter.retryCount,
          letter.retryAt,
          event.sequence());
    }
  }

  public List<DeadLetter> listLettersAfter(long sequence, int limit) {
    return sql.query(
        "SELECT * FROM dead_letters WHERE sequence > ? ORDER BY sequence LIMIT ?",
        DeadLetters::readLetter,
        sequence,
        limit);
  }

  public List<DeadLetter> listDueLetters(long timeMillis, int limit) {
    return sql.query(
        "SELECT * FROM dead_letters WHERE retry_at <= ? ORDER BY retry_at LIMIT ?",
        DeadLetters::readLetter,
        timeMillis,
        limit);
  }

  /** Makes every letter due, and returns their number. */
  public int replayLetters() {
    return sql.update("UPDATE dead_letters SET retry_at = 0");
  }

  /** Makes those letters due whose next attempt is after {@code timeMillis}. */
  public void replayLettersAfter(long timeMillis) {
    sql.update("UPDATE dead_letters SET retry_at = 0 WHERE retry_at > ?", timeMillis);
  }

  public int deleteLetter(long sequence) {
    return sql.update("DELETE FROM dead_letters WHERE sequence = ?", sequence);
  }

  public long countLetters() {
    return sql.queryLong("SELECT COUNT(*) FROM dead_letters");
  }

  private static DeadLetter readLetter(ResultSet row) throws SQLException {
    return new DeadLetter(
        Events.readEvent(row),
        row.getString("failure"),
        row.getInt("retry_count"),
        row.getLong("retry_at"));
  }
}
