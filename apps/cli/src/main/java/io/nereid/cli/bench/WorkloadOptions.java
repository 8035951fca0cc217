package io.nereid.cli.bench;

import io.nereid.cli.CommandException;
import io.nereid.protocol.core.Ranges;
import io.nereid.testkit.load.AccountTable;
import io.nereid.testkit.load.GeneratedWorkload;
import io.nereid.testkit.load.TraceReader;
import io.nereid.testkit.load.TraceWorkload;
import io.nereid.testkit.load.TrafficPattern;
import io.nereid.testkit.load.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that describe a load, for every command that offers one. */
public final class WorkloadOptions {
  private static final int DEFAULT_ZONES = 4;

  @Option(names = "--zones", paramLabel = "N", description = "Zones (default: 4).")
  private @Nullable Integer zones;

  @Option(
      names = "--shoppers",
      paramLabel = "N",
      defaultValue = "97000",
      description = "Shoppers (default: ${DEFAULT-VALUE}).")
  private int shopperCount;

  @Option(
      names = "--merchants",
      paramLabel = "N",
      defaultValue = "3000",
      description = "Merchants (default: ${DEFAULT-VALUE}).")
  private int merchantCount;

  @Option(
      names = "--rate",
      paramLabel = "N",
      defaultValue = "10000",
      description = "Payments a second (default: ${DEFAULT-VALUE}).")
  private double rate;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      defaultValue = "60",
      description = "Measured seconds (default: ${DEFAULT-VALUE}).")
  private double seconds;

  @Option(
      names = "--hot-rate",
      paramLabel = "N",
      description = "Payments a second to one merchant, as part of --rate.")
  private double hotRate;

  @Option(
      names = "--hot-send-rate",
      paramLabel = "N",
      description = "Payments a second sent by that merchant, as part of --rate.")
  private double hotSendRate;

  @Option(
      names = "--skew",
      paramLabel = "EXPONENT",
      description = "The merchants' Zipf exponent (default: 1). 0 makes them equally busy.")
  private double skew = GeneratedWorkload.DEFAULT_SKEW;

  @Option(
      names = "--warmup-seconds",
      paramLabel = "N",
      description = "Unmeasured load before the measured interval (default: 0).")
  private double warmupSeconds;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Selects the payments and the accounts (default: 1).")
  private long seed = 1;

  @Option(
      names = "--trace",
      paramLabel = "FILE",
      description =
          "Replay a CSV file with the header offset_us,sender,recipient,amount instead of"
              + " generating payments.")
  private @Nullable Path traceFile;

  @Option(
      names = "--pattern",
      paramLabel = "NAME",
      description =
          "Make the generated payments uneven, and replay them like a --trace:"
              + " ${COMPLETION-CANDIDATES}.")
  private @Nullable TrafficPattern pattern;

  public long getSeed() {
    return seed;
  }

  int getShopperCount() {
    return shopperCount;
  }

  int getMerchantCount() {
    return merchantCount;
  }

  public boolean isTrace() {
    return traceFile != null || pattern != null;
  }

  /** Returns the zone count of a new cluster. */
  public int getZoneCount() {
    return Objects.requireNonNullElse(zones, DEFAULT_ZONES);
  }

  /** Returns the workload for a cluster of {@code zoneCount} zones. */
  public Workload createWorkload(int zoneCount) throws IOException {
    if (zones != null && zones != zoneCount) {
      throw new CommandException("--zones is " + zones + ", but the cluster has " + zoneCount);
    }
    if (traceFile != null && warmupSeconds != 0) {
      throw new CommandException(
          "--warmup-seconds is " + warmupSeconds + ", but a --trace has no warm-up");
    }
    if (traceFile == null) {
      GeneratedWorkload generated =
          new GeneratedWorkload(
              zoneCount,
              shopperCount,
              merchantCount,
              rate,
              hotRate,
              hotSendRate,
              skew,
              toDuration("--warmup-seconds", warmupSeconds, 0),
              toDuration("--seconds", seconds, 0.001),
              seed);
      return pattern == null ? generated : pattern.applyTo(generated);
    }
    if (pattern != null) {
      throw new CommandException("--pattern excludes --trace");
    }
    Ranges.require("shoppers", shopperCount, 0, AccountTable.MAX_ACCOUNTS);
    Ranges.require("merchants", merchantCount, 0, (long) AccountTable.MAX_ACCOUNTS - shopperCount);
    int accountCount = shopperCount + merchantCount;
    return new TraceWorkload(
        TraceReader.readRows(traceFile, accountCount), zoneCount, accountCount);
  }

  private static Duration toDuration(String option, double value, double min) {
    if (!(value >= min && value <= 1_000_000)) {
      throw new CommandException(option + " is " + value + ", expected " + min + " to 1000000");
    }
    return Duration.ofMillis(Math.round(value * 1e3));
  }
}
