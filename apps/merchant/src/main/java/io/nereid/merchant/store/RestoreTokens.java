package io.nereid.merchant.store;

import java.util.List;

/**
 * The token that names the database's contents since the latest failure or retry of a payment. The
 * zone gets a marker for each retired token, so a backup's token shows whether either followed.
 * Tokens count up, also across restores, so the marked ones have no gap, and every backup from
 * before a marker has a marked token.
 */
public record RestoreTokens(Sql sql) {
  public long readCurrentToken() {
    return sql.queryLong("SELECT restore_token FROM leader");
  }

  /** Returns the latest retired token, whose marker a crash may have prevented, or -1. */
  public long readRetiredToken() {
    return readCurrentToken() - 1;
  }

  /** The marker of the previous retired token must exist. */
  public void retireToken() {
    sql.update("UPDATE leader SET restore_token = restore_token + 1");
  }

  /**
   * Repairs a database whose token has a marker. It cancels the automatic refunds of credits up to
   * {@code creditSequence}, and the queued requests unless {@link RestoreGuard} has done that.
   * Requests that {@code startupQueue} shows to be newer than the restore stay queued.
   *
   * @param unmarkedToken the lowest token without a marker. Later backups may have it, so this
   *     retires it
   */
  public void repairDatabase(long unmarkedToken, long creditSequence, StartupQueue startupQueue) {
    // A wallet's backup may be newer than the database's, and still lack the latest credits.
    sql.update(
        "UPDATE leader SET restored_credit_sequence = ? WHERE restored_credit_sequence < ?",
        creditSequence,
        creditSequence);
    List<OutgoingPayments.RequestKey> requests =
        sql.queryLong("SELECT COUNT(*) FROM leader WHERE is_restore_repaired") > 0
            ? List.of()
            : startupQueue.findRequests(readCurrentToken());
    if (requests == null) {
      new OutgoingPayments(sql).cancelAfterRestore();
    } else {
      new OutgoingPayments(sql).cancelRequestsAfterRestore(requests);
    }
    sql.update("UPDATE leader SET restore_token = ?", unmarkedToken + 1);
  }

  /** Ends a check of the current token. */
  public void finishCheck() {
    sql.update("UPDATE leader SET is_restore_repaired = FALSE");
  }
}
