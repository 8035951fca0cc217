package io.nereid.merchant.store;

import io.nereid.runtime.config.JsonFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps in the wallet's directory what a restore of the database must not undo: how far the leaders
 * have come, which API keys are revoked, and what each has spent. Thread-safe.
 */
public final class RestoreGuard {
  private static final Logger LOG = LoggerFactory.getLogger(RestoreGuard.class);

  /** Passes the epochs in the wallets of servers that stopped later, so none repairs it again. */
  private static final long EPOCHS_PER_RESTORE = 1_000_000_000;

  /** It only rises, unless the database is restored. */
  record Progress(long epoch, long heartbeat, long creditCursor) {
    boolean isBefore(Progress other) {
      return epoch < other.epoch || (epoch == other.epoch && heartbeat < other.heartbeat);
    }
  }

  record Revocations(List<String> secretHashes) {}

  record SpendingList(List<ApiKeys.Spending> keys) {}

  private final Database database;
  private final Path progressFile;
  private final Path revocationsFile;
  private final Path spendingFile;

  public RestoreGuard(Database database, Path walletPath) {
    this.database = database;
    this.progressFile = walletPath.resolve("merchant-progress.json");
    this.revocationsFile = walletPath.resolve("merchant-revocations.json");
    this.spendingFile = walletPath.resolve("merchant-spending.json");
  }

  /**
   * After a restore, ends the lease and cancels the queued payments: they may have been reported as
   * failed since the backup. Call it before each acquisition of the lease, which hides a restore.
   */
  public synchronized void checkDatabase() {
    mergeRevocations();
    mergeSpending();
    Progress saved = readProgress();
    Lease.State state = Lease.readState(database);
    long creditCursor = database.call(sql -> new Events(sql).readCursors()).creditCursor();
    Progress current =
        new Progress(state.epoch(), state.heartbeat(), Math.max(creditCursor, saved.creditCursor));
    if (current.isBefore(saved)) {
      database.callInTransaction(sql -> repairDatabase(sql, saved));
    } else if (saved.isBefore(current)) {
      JsonFiles.writeSecret(progressFile, current);
    }
  }

  /**
   * Saves how far the ended {@code lease} came. A backup that is newer than the last sample would
   * otherwise pass for the current database, although it lacks the lease's last payments.
   */
  public synchronized void recordLease(Lease lease) {
    Progress saved = readProgress();
    Progress last = new Progress(lease.epoch(), lease.getCommittedHeartbeat(), saved.creditCursor);
    if (saved.isBefore(last)) {
      JsonFiles.writeSecret(progressFile, last);
    }
  }

  private Progress readProgress() {
    return Files.exists(progressFile)
        ? JsonFiles.read(progressFile, Progress.class)
        : new Progress(0, 0, 0);
  }

  /** Revokes each key that either the database or the wallet knows as revoked, in both. */
  public synchronized void mergeRevocations() {
    List<String> saved =
        Files.exists(revocationsFile)
            ? JsonFiles.read(revocationsFile, Revocations.class).secretHashes
            : List.of();
    Set<String> merged = new TreeSet<>(saved);
    merged.addAll(database.call(sql -> new ApiKeys(sql).mergeRevocations(saved)));
    if (merged.size() > saved.size()) {
      // It holds no secret, and a server must be able to read what root has written.
      JsonFiles.write(revocationsFile, new Revocations(List.copyOf(merged)));
    }
  }

  /** Raises what each key has spent to the higher of the database's and the wallet's, in both. */
  public synchronized void mergeSpending() {
    List<ApiKeys.Spending> saved =
        Files.exists(spendingFile)
            ? JsonFiles.read(spendingFile, SpendingList.class).keys
            : List.of();
    List<ApiKeys.Spending> merged = database.call(sql -> new ApiKeys(sql).mergeSpending(saved));
    if (!merged.equals(saved)) {
      JsonFiles.writeSecret(spendingFile, new SpendingList(merged));
    }
  }

  /** Returns false if another server has done it. */
  private static boolean repairDatabase(Sql sql, Progress saved) {
    if (sql.update(
            "UPDATE leader SET epoch = ?, heartbeat = 0, restored_credit_sequence = ?, is_restore_repaired = TRUE WHERE (epoch, heartbeat) < (?, ?)",
            saved.epoch + EPOCHS_PER_RESTORE,
            saved.creditCursor,
            saved.epoch,
            saved.heartbeat)
        == 0) {
      return false;
    }
    int count = new OutgoingPayments(sql).cancelAfterRestore();
    LOG.warn(
        "The database was restored; of its {} queued payments, the unpaid ones will fail", count);
    return true;
  }
}
