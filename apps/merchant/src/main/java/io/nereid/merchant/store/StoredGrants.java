package io.nereid.merchant.store;

import io.nereid.protocol.codec.Codec;
import io.nereid.protocol.grant.GrantChain;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** The table of subscriptions and holds, which is the leader's queue of them too. */
public record StoredGrants(Sql sql) {
  private static final long IN_FLIGHT = Long.MAX_VALUE;
  private static final Codec<GrantChain> CHAIN = Codec.of(GrantChain.class).withVersion(1);

  /**
   * How an attempt leaves its grant.
   *
   * @param grant with its new status, and the counts that the attempt started with
   * @param isFinished whether the attempt left nothing to repeat
   */
  public record Progress(StoredGrant grant, boolean isFinished, long dueAt) {}

  /** Inserts those of {@code grants} whose id is new, and makes them due. */
  public int insertGrants(List<StoredGrant> grants) {
    // One order of insertion keeps two servers from deadlocking.
    return sql.updateRows(
        "INSERT INTO grants (id, kind, chain, amount, created_at, due_at) VALUES :rows ON CONFLICT DO NOTHING",
        grants.stream()
            .sorted(Comparator.comparing(StoredGrant::id).thenComparing(StoredGrant::kind))
            .toList(),
        grant ->
            new Object[] {
              grant.id(),
              grant.kind().name(),
              Base64.getEncoder().encodeToString(CHAIN.encode(grant.chain())),
              grant.amount(),
              grant.createdAt(),
              grant.createdAt()
            });
  }

  public Optional<StoredGrant> findGrant(StoredGrant.Kind kind, String id) {
    return sql.queryFirst(
        "SELECT * FROM grants WHERE id = ? AND kind = ?", StoredGrants::readGrant, id, kind.name());
  }

  /** Locks the grant for a request's change, and puts it first in the queue unless it has ended. */
  public Optional<StoredGrant> lockGrant(StoredGrant.Kind kind, String id) {
    return sql.queryFirst(
        """
        UPDATE grants SET request_count = request_count + 1, due_at = CASE WHEN due_at < ? THEN 0 ELSE due_at END
        WHERE id = ? AND kind = ? RETURNING *
        """,
        StoredGrants::readGrant,
        IN_FLIGHT,
        id,
        kind.name());
  }

  /** Has the leader end {@code grant}, which is locked, if it is active. */
  public void requestEnd(StoredGrant grant) {
    sql.update(
        "UPDATE grants SET status = 'ENDING' WHERE id = ? AND kind = ? AND status = 'ACTIVE'",
        grant.id(),
        grant.kind().name());
  }

  /** Queues the attempts of earlier leaders again, first in line. */
  public void recoverAttempts() {
    sql.update("UPDATE grants SET due_at = 0 WHERE due_at = ?", IN_FLIGHT);
  }

  public boolean hasDueGrant(long timeMillis) {
    return sql.queryFirst(
            "SELECT 1 FROM grants WHERE due_at <= ? ORDER BY due_at DESC LIMIT 1",
            _ -> true,
            timeMillis)
        .isPresent();
  }

  /** Takes up to {@code limit} due grants from the queue. */
  public List<StoredGrant> startAttempts(long timeMillis, int limit) {
    return sql.query(
        """
        UPDATE grants SET due_at = ?, attempt_count = attempt_count + 1
        WHERE (id, kind) IN (SELECT id, kind FROM grants WHERE due_at <= ? ORDER BY due_at LIMIT ?) RETURNING *
        """,
        StoredGrants::readGrant,
        IN_FLIGHT,
        timeMillis,
        limit);
  }

  /**
   * Stores the ends of attempts, and returns the grants as they are now. One that a request has
   * changed meanwhile keeps its status and is due at once, so that no new capture is lost.
   */
  public List<StoredGrant> finishAttempts(List<Progress> attempts) {
    return sql.queryRows(
        """
        UPDATE grants SET
          status = CASE WHEN request_count = progress.column3 THEN progress.column4 ELSE status END,
          due_at = CASE WHEN request_count = progress.column3 THEN NULLIF(progress.column5, -1) ELSE 0 END,
          attempt_count = progress.column6
        FROM (VALUES :rows) AS progress WHERE id = progress.column1 AND kind = progress.column2
        RETURNING id, kind, chain, amount, created_at, status, attempt_count, request_count
        """,
        attempts,
        attempt ->
            new Object[] {
              attempt.grant.id(),
              attempt.grant.kind().name(),
              attempt.grant.requestCount(),
              attempt.grant.status().name(),
              attempt.grant.hasEnded() ? -1 : attempt.dueAt,
              attempt.isFinished ? 0 : attempt.grant.attemptCount()
            },
        StoredGrants::readGrant);
  }

  public void saveStatus(StoredGrant grant) {
    sql.update(
        "UPDATE grants SET status = ? WHERE id = ? AND kind = ?",
        grant.status().name(),
        grant.id(),
        grant.kind().name());
  }

  private static StoredGrant readGrant(ResultSet row) throws SQLException {
    return new StoredGrant(
        StoredGrant.Kind.valueOf(row.getString("kind")),
        row.getString("id"),
        CHAIN.decode(Base64.getDecoder().decode(row.getString("chain"))),
        row.getLong("amount"),
        row.getLong("created_at"),
        StoredGrant.Status.valueOf(row.getString("status")),
        row.getInt("attempt_count"),
        row.getLong("request_count"));
  }
}
