package io.nereid.ledger;

import io.nereid.replication.SnapshotPolicy;
import java.time.Duration;

/**
 * The thresholds of a ledger process, which tests lower.
 *
 * @param snapshotInterval the instructions and events between two snapshots of the contract, where
 *     a block counts as 50. It bounds a restart's replay
 * @param leaderTimeout the silence after which the other copies replace a leader
 */
public record LedgerOptions(int snapshotInterval, Duration leaderTimeout) {
  /** An election loses the queue, so a busy leader gets far longer than a zone's. */
  public static final LedgerOptions DEFAULT = new LedgerOptions(100_000, Duration.ofSeconds(3));

  /** The replicated log's snapshots have a few bytes, so it takes them more often. */
  private static final int LOG_SNAPSHOTS_PER_INTERVAL = 10;

  SnapshotPolicy getLogSnapshotPolicy() {
    return new SnapshotPolicy(
        Math.ceilDiv(snapshotInterval, LOG_SNAPSHOTS_PER_INTERVAL),
        SnapshotPolicy.DEFAULT.minLogBytes());
  }
}
