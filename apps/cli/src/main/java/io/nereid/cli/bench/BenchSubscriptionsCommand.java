package io.nereid.cli.bench;

import io.nereid.cli.Output;
import io.nereid.crypto.Ed25519;
import io.nereid.testkit.merchant.SubscriptionBenchmark;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nereid bench subscriptions}. */
@Command(
    name = "subscriptions",
    showDefaultValues = true,
    description =
        "Measures how long one merchant server bills subscribers who are due at once. Starts a cluster unless an option names a network.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class BenchSubscriptionsCommand implements Callable<Integer> {
  @Mixin private Output output;
  @Mixin private TargetOptions targetOptions;

  @Option(
      names = "--subscribers",
      paramLabel = "N",
      defaultValue = "100000",
      description = "Each has its own channel and mandate.")
  private int count;

  @Option(
      names = "--lead-time",
      paramLabel = "DURATION",
      defaultValue = "4m",
      description = "From the first enrollment to the start of the mandates.")
  private Duration leadTime;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Ed25519.startBatchWarmUp();
    try (ScratchDirectory directory = ScratchDirectory.open(null, "nereid-subscriptions-")) {
      SubscriptionBenchmark.Report report =
          SubscriptionBenchmark.run(
              count,
              leadTime,
              BenchMerchantCommand.openTarget(targetOptions, directory, output),
              directory.getPath().resolve("merchant"),
              BenchMerchantCommand.getLauncher(),
              output::printProgress);
      output.printResult(report, report.toText());
    }
    return 0;
  }
}
