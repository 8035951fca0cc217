package io.nereid.testkit.chaos.exit;

import io.nereid.cluster.ClusterOptions;
import io.nereid.protocol.core.Ranges;
import io.nereid.runtime.config.Topology;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of the scenarios in which money leaves. Null selects each scenario's default.
 *
 * @param channelCount the funded channels of the zone that exits or is rebuilt
 * @param staleShare the share of a mass exit that files an old state
 * @param filingOnly true to end a mass exit once its claims are on the ledger
 */
public record ExitOptions(
    @Nullable Integer channelCount,
    double staleShare,
    @Nullable Duration blockInterval,
    @Nullable Integer challengeWindow,
    boolean filingOnly) {
  public static final ExitOptions DEFAULT = new ExitOptions(null, 0.1, null, null, false);

  /** The capacity of the ledger's exit lane. */
  private static final int MAX_CHANNELS = 400_000;

  public ExitOptions {
    if (channelCount != null) {
      Ranges.require("exits", channelCount, 1, MAX_CHANNELS);
    }
    if (!(staleShare >= 0 && staleShare <= 1)) {
      throw new IllegalArgumentException("stale-share is " + staleShare + ", expected 0 to 1");
    }
  }

  int getChannelCount(int defaultCount) {
    return Objects.requireNonNullElse(channelCount, defaultCount);
  }

  Duration getBlockInterval(int defaultMillis) {
    return Objects.requireNonNullElse(blockInterval, Duration.ofMillis(defaultMillis));
  }

  /** For a fault of one zone's watchtowers: each zone gets its own, so that the others go on. */
  ClusterOptions configureSeparateWatchtowers(ClusterOptions cluster) {
    return configureLedger(cluster, 100, 80)
        .withWatchtowers(Topology.WATCHTOWERS_PER_ZONE * cluster.zoneCount());
  }

  /** For a zone that is lost with its watchtowers, whose exits wait for the fallback. */
  ClusterOptions configureLostWatchtowers(ClusterOptions cluster) {
    ClusterOptions separate = configureSeparateWatchtowers(cluster);
    return separate.withFallbackWindow(separate.challengeWindow());
  }

  ClusterOptions configureLedger(ClusterOptions cluster, int defaultMillis, int defaultWindow) {
    return cluster
        .withBlockInterval(getBlockInterval(defaultMillis))
        .withChallengeWindow(Objects.requireNonNullElse(challengeWindow, defaultWindow));
  }
}
