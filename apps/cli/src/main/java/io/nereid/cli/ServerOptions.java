package io.nereid.cli;

import io.nereid.cluster.ClusterOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that put the zones of a new local cluster on zone servers. */
public final class ServerOptions {
  @Option(
      names = "--servers",
      paramLabel = "N",
      description =
          "Zone servers, a multiple of 3; with 0, each replica is a process. Default: 0, except"
              + " that bench takes 3 for every 16 zones if there are more than 4, and with wallets at most 3"
              + " for every 12,000 payments a second.")
  private @Nullable Integer serverCount;

  @Option(
      names = "--hot-zone",
      paramLabel = "ZONE",
      description = "Give this zone a group of its own on the servers. Repeatable.")
  private List<Integer> hotZones = new ArrayList<>();

  public boolean isGiven() {
    return serverCount != null || !hotZones.isEmpty();
  }

  public ClusterOptions applyTo(ClusterOptions options, int defaultServerCount) {
    return options.withServers(
        Objects.requireNonNullElse(serverCount, defaultServerCount), hotZones);
  }
}
