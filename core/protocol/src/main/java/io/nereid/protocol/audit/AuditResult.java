package io.nereid.protocol.audit;

import io.nereid.protocol.core.Int128;
import java.util.List;

/**
 * What a verified {@link AuditProof} shows.
 *
 * @param time the time of ledger block {@code epoch}, in Unix milliseconds
 * @param pool equal to the total of {@code liabilities}
 * @param zonesWithoutCheckpoint the zones whose latest block stands in the cut
 * @param provedExitPayouts payouts that a signed sum tree shows to have left no title negative
 * @param attestedExitPayouts the other payouts: their sum is proved to be within their zone's
 *     titles, but only a watchtower has compared them channel by channel
 */
public record AuditResult(
    long epoch,
    long time,
    long ageBlocks,
    int zoneCount,
    Int128 pool,
    Liabilities liabilities,
    List<Integer> zonesWithoutCheckpoint,
    Int128 provedExitPayouts,
    Int128 attestedExitPayouts) {}
