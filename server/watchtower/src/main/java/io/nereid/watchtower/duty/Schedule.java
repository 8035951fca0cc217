package io.nereid.watchtower.duty;

import io.nereid.runtime.config.Topology;
import java.time.Duration;

/**
 * When one of a zone's three watchtowers files a claim. Each claim has a first, second and third
 * watchtower, and the later ones file only what the ledger still lacks after their delay.
 *
 * @param index this watchtower's position among the zone's three
 */
record Schedule(int index, int blockIntervalMillis) {

  /** Returns how many watchtowers precede this one for the claim with {@code hash}. */
  int getRank(long hash) {
    return (Math.floorMod(hash, Topology.WATCHTOWERS_PER_ZONE) + index)
        % Topology.WATCHTOWERS_PER_ZONE;
  }

  Duration getDelay(long hash) {
    return getStep().multipliedBy(getRank(hash));
  }

  /** Returns the time that the ledger needs to include a claim and to report it. */
  Duration getStep() {
    return Duration.ofMillis(Math.max(500, 2L * blockIntervalMillis));
  }

  Duration getRetryPeriod() {
    return getStep().multipliedBy(2);
  }

  long getStepBlocks() {
    return Math.ceilDiv(getStep().toMillis(), blockIntervalMillis);
  }
}
