package io.nereid.protocol.api;

import io.nereid.protocol.core.Hash;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of a watchtower's {@code GET /v1/status}.
 *
 * @param recovering true until it has read the ledger and backfilled every zone
 * @param ledgerHeight the newest ledger block that it has seen
 * @param zones the zones that are assigned to it
 */
public record WatchtowerStatus(
    String node, boolean recovering, long ledgerHeight, List<Zone> zones) {
  /** Whether the watchtower acknowledges a zone's blocks, and if not, why. */
  public enum State {
    ACCEPTING,
    /** It has restarted, and has not yet read a fresh ledger head and backfilled. */
    RECOVERING,
    /** It has had no fresh ledger head for half a challenge window. */
    LEDGER_STALE,
    /** The key of {@code generation} is retired. The zone can add nothing to the stored head. */
    RETIRED,
    SEALED,
    /** The topology lists the zone, and the ledger has not registered it yet. */
    UNREGISTERED
  }

  /**
   * One zone's chain in this watchtower.
   *
   * @param generation the newest key generation that the watchtower has seen on the ledger
   * @param storedHeight the last block on its disk, whose hash is {@code storedHash}
   * @param releasedHeight the last block that it serves and acts on
   * @param processNumbers for each of the zone's watchtowers, the number of the newest process that
   *     this one knows, or 0; absent in earlier releases
   */
  public record Zone(
      int zone,
      State state,
      int generation,
      long storedHeight,
      Hash storedHash,
      long releasedHeight,
      @Nullable List<Long> processNumbers) {}

  public @Nullable Zone findZone(int zone) {
    return zones.stream().filter(it -> it.zone == zone).findFirst().orElse(null);
  }
}
