package io.nereid.protocol.audit;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.nereid.protocol.core.Int128;
import java.util.List;

/**
 * What a verified {@link AuditProof} shows.
 *
 * @param time the time of ledger block {@code epoch}, in Unix milliseconds
 * @param pool equal to the total of {@code liabilities}
 * @param unverifiedZones the zones without a checkpoint in the cut, whose titles nothing proves
 * @param provedExitPayouts payouts that a signed checkpoint shows to have left no title negative
 * @param attestedExitPayouts other payouts, each of which a watchtower signed to be within its
 *     title
 * @param unverifiedExitPayouts the remaining payouts, of which only the sum is signed
 */
public record AuditResult(
    long epoch,
    long time,
    long ageBlocks,
    int zoneCount,
    Int128 pool,
    Liabilities liabilities,
    List<UnverifiedZone> unverifiedZones,
    Int128 provedExitPayouts,
    Int128 attestedExitPayouts,
    Int128 unverifiedExitPayouts) {
  /** What the ledger has signed about a zone that has no checkpoint in the cut. */
  public record UnverifiedZone(int zone, boolean sealed, Int128 slice) {}

  @JsonProperty("zones_without_checkpoint")
  public List<Integer> zonesWithoutCheckpoint() {
    return unverifiedZones.stream().map(UnverifiedZone::zone).toList();
  }

  /** Returns the unverified zones that are not sealed, and so should have signed a checkpoint. */
  public List<Integer> listUnprovedZones() {
    return unverifiedZones.stream().filter(it -> !it.sealed).map(UnverifiedZone::zone).toList();
  }
}
