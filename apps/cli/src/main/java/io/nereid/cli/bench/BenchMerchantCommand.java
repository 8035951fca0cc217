package io.nereid.cli.bench;

import io.nereid.cli.Output;
import io.nereid.cluster.ClusterOptions;
import io.nereid.crypto.Ed25519;
import io.nereid.testkit.bench.BenchTarget;
import io.nereid.testkit.merchant.MerchantBenchmark;
import io.nereid.testkit.merchant.MerchantReport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nereid bench merchant}. */
@Command(
    name = "merchant",
    showDefaultValues = true,
    description =
        "Measures two merchant servers, four shops and PostgreSQL. Starts a cluster unless an option names a network.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class BenchMerchantCommand implements Callable<Integer> {
  private static final int ZONE_COUNT = 2;

  @Mixin private Output output;
  @Mixin private TargetOptions targetOptions;

  @Option(
      names = "--rate",
      paramLabel = "N",
      defaultValue = "5000",
      description = "Orders a second.")
  private int rate;

  @Option(
      names = "--warm-up",
      paramLabel = "DURATION",
      defaultValue = "60s",
      description = "Unmeasured load before the orders.")
  private Duration warmUp;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      defaultValue = "10m",
      description = "How long the orders arrive.")
  private Duration duration;

  @Option(
      names = "--payout-rows",
      paramLabel = "N",
      defaultValue = "200000",
      description = "The payout that the refunds compete with.")
  private int payoutRowCount;

  @Option(
      names = "--backlog",
      paramLabel = "N",
      defaultValue = "2000000",
      description = "Payments that arrive while no server runs.")
  private int backlogCount;

  @Option(
      names = "--history",
      paramLabel = "N",
      defaultValue = "10000000",
      description = "Synthetic rows fill the tables to this many payments before the restart.")
  private int historyCount;

  @Override
  public Integer call() throws IOException {
    MerchantBenchmark.Options options =
        new MerchantBenchmark.Options(
            rate, warmUp, duration, payoutRowCount, backlogCount, historyCount);
    Ed25519.startBatchWarmUp();
    try (ScratchDirectory directory = ScratchDirectory.open(null, "nereid-merchant-")) {
      MerchantReport report =
          MerchantBenchmark.run(
              options,
              openTarget(targetOptions, directory, output),
              directory.getPath().resolve("merchant"),
              getLauncher(),
              output::printProgress);
      output.printResult(report, report.toText());
    }
    return 0;
  }

  static BenchTarget openTarget(TargetOptions options, ScratchDirectory directory, Output output)
      throws IOException {
    BenchTarget target = options.openTarget();
    if (target != null) {
      return target;
    }
    output.printProgress("Starting a cluster in " + directory.getPath());
    return BenchTarget.of(
        directory.startCluster(ClusterOptions.ofZones(ZONE_COUNT).withJvmOptions(_ -> List.of())));
  }

  static Path getLauncher() {
    return Path.of(System.getProperty("nereid.launcher", "nereid"));
  }
}
