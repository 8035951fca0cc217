package io.nereid.merchant.store;

import java.util.List;
import java.util.UUID;

/**
 * The random token that names the database's contents since the latest failure of a payment. The
 * zone gets a marker for each retired token, so a backup's token shows whether a failure followed.
 */
public record RestoreTokens(Sql sql) {
  public String readCurrentToken() {
    return readColumn("restore_token");
  }

  /** Returns the latest retired token, whose marker a crash may have prevented. */
  public String readRetiredToken() {
    return readColumn("retired_token");
  }

  /** The marker of the previous retired token must exist. */
  public void retireToken() {
    sql.update(
        "UPDATE leader SET retired_token = restore_token, restore_token = ?",
        UUID.randomUUID().toString());
  }

  /**
   * Takes the result of a check of the current token. After a restore that {@link RestoreGuard} has
   * not repaired, it cancels the queued payments and the automatic refunds of credits up to {@code
   * creditSequence}, and returns true. Requests that {@code startupQueue} shows to be newer than
   * the restore stay queued.
   */
  public boolean applyCheck(boolean isRestored, long creditSequence, StartupQueue startupQueue) {
    boolean needsRepair =
        isRestored
            && sql.update(
                    "UPDATE leader SET restored_credit_sequence = ? WHERE NOT is_restore_repaired",
                    creditSequence)
                == 1;
    if (needsRepair) {
      List<OutgoingPayments.RequestKey> requests = startupQueue.findRequests(readCurrentToken());
      if (requests == null) {
        new OutgoingPayments(sql).cancelAfterRestore();
      } else {
        new OutgoingPayments(sql).cancelRequestsAfterRestore(requests);
      }
    }
    if (isRestored) {
      retireToken();
    }
    sql.update("UPDATE leader SET is_restore_repaired = FALSE");
    return needsRepair;
  }

  private String readColumn(String name) {
    return sql.query("SELECT " + name + " FROM leader", row -> row.getString(1)).getFirst();
  }
}
