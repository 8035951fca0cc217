package io.nereid.cli.bench;

import io.nereid.cli.Output;
import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.crypto.Ed25519;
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
        "Measures two merchant servers and four shops, on a cluster and a PostgreSQL of its own.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class BenchMerchantCommand implements Callable<Integer> {
  private static final int ZONE_COUNT = 2;

  @Mixin private Output output;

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
      output.printProgress("Starting a cluster in " + directory.getPath());
      LocalCluster cluster =
          directory.startCluster(ClusterOptions.ofZones(ZONE_COUNT).withJvmOptions(_ -> List.of()));
      MerchantReport report =
          MerchantBenchmark.run(
              options,
              cluster,
              directory.getPath().resolve("merchant"),
              Path.of(System.getProperty("nereid.launcher", "nereid")),
              output::printProgress);
      output.printResult(report, report.toText());
    }
    return 0;
  }
}
