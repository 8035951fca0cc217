package io.nereid.protocol.api;

import io.nereid.protocol.core.Int128;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of the ledger's {@code GET /v1/status}.
 *
 * @param time the newest block's time, in Unix milliseconds
 * @param pausedBlockCount the blocks in which no window advanced, since challenges filled them
 * @param lanes empty at a copy that does not lead
 * @param leader whether this copy leads; absent for a ledger without copies
 * @param caughtUp whether this copy has joined its peers and knows a leader; absent likewise
 */
public record LedgerStatus(
    long height,
    long time,
    long pausedBlockCount,
    Int128 pool,
    List<Lane> lanes,
    @Nullable Boolean leader,
    @Nullable Boolean caughtUp) {
  /**
   * One lane of the claim queue.
   *
   * @param name {@code books}, {@code receipts}, {@code transfers}, {@code challenges}, {@code
   *     exits} or {@code top_ups}
   * @param includedCount the lane's claims in the blocks since this process began to lead
   */
  public record Lane(String name, int queueDepth, long includedCount) {}
}
