package io.nereid.protocol.audit;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.nereid.protocol.core.Int128;
import java.util.List;

/**
 * What a verified {@link AuditProof} shows.
 *
 * @param time the time of ledger block {@code epoch}, in Unix milliseconds
 * @param pool equal to the total of {@code liabilities}
 * @param unverifiedZones the zones without a checkpoint in the cut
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
  /**
   * What the ledger has signed about a zone that has no checkpoint in the cut.
   *
   * @param attested two watchtowers signed that the zone is down at the books in the cut
   */
  public record UnverifiedZone(int zone, boolean sealed, Int128 slice, boolean attested) {
    public UnverifiedZone(int zone, boolean sealed, Int128 slice) {
      this(zone, sealed, slice, false);
    }
  }

  @JsonProperty("zones_without_checkpoint")
  public List<Integer> zonesWithoutCheckpoint() {
    return unverifiedZones.stream().map(UnverifiedZone::zone).toList();
  }

  /** Returns the unverified zones that are neither sealed nor attested to be down. */
  public List<Integer> listUnprovedZones() {
    return unverifiedZones.stream()
        .filter(it -> !it.sealed && !it.attested)
        .map(UnverifiedZone::zone)
        .toList();
  }
}
