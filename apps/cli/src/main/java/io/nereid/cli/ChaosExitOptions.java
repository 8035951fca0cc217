package io.nereid.cli;

import io.nereid.testkit.chaos.exit.ExitOptions;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the chaos scenarios in which money leaves. */
final class ChaosExitOptions {
  @Option(
      names = {"--exits", "--channels"},
      paramLabel = "N",
      description =
          "Funded channels in the zone of mass-exit (default: 250000), exit-flood (50000) or"
              + " lost-zone-rebuild (260000).")
  private @Nullable Integer channelCount;

  @Option(
      names = "--stale-share",
      paramLabel = "FRACTION",
      description = "The share of mass-exit's exits with an old state (default: ${DEFAULT-VALUE}).")
  private double staleShare = ExitOptions.DEFAULT.staleShare();

  @Option(
      names = "--filing-only",
      description = "Run mass-exit with 2 s blocks, and end it once the exits are on the ledger.")
  private boolean filingOnly;

  @Option(
      names = "--block-interval",
      paramLabel = "DURATION",
      description = "For the scenarios from drain on, most of which shorten it by default.")
  private @Nullable Duration blockInterval;

  @Option(
      names = "--challenge-window",
      paramLabel = "BLOCKS",
      description = "For the scenarios from drain on (default for mass-exit: 3600).")
  private @Nullable Integer challengeWindow;

  ExitOptions toExitOptions() {
    return new ExitOptions(channelCount, staleShare, blockInterval, challengeWindow, filingOnly);
  }
}
