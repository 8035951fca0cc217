package io.nereid.cli.bench;

import io.nereid.cli.Output;
import io.nereid.cluster.ClusterOptions;
import io.nereid.cluster.LocalCluster;
import io.nereid.crypto.Ed25519;
import io.nereid.testkit.calls.CallBenchmark;
import io.nereid.testkit.calls.CallReport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nereid bench calls}. */
@Command(
    name = "calls",
    description =
        "Times each call that users make through HTTP, the Java SDK and the CLI, and a replica's restart.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class BenchCallsCommand implements Callable<Integer> {
  @Mixin private Output output;

  @Option(
      names = "--chain-length",
      paramLabel = "N",
      defaultValue = "1000000",
      description =
          "The longest history. Payout files have a tenth as many rows (default: ${DEFAULT-VALUE}).")
  private int chainLength;

  @Option(
      names = "--channels",
      paramLabel = "N",
      defaultValue = "260000",
      description = "The channels of the zone that restarts (default: ${DEFAULT-VALUE}).")
  private int channelCount;

  @Option(
      names = "--launcher",
      paramLabel = "FILE",
      defaultValue = "${sys:nereid.launcher:-nereid}",
      description = "The script whose commands are timed (default: this one).")
  private Path launcher;

  @Override
  public Integer call() throws IOException {
    CallBenchmark benchmark = new CallBenchmark(chainLength, channelCount, launcher);
    Ed25519.startBatchWarmUp();
    try (ScratchDirectory directory = ScratchDirectory.open(null, "nereid-calls-")) {
      output.printProgress("Starting a cluster in " + directory.getPath());
      LocalCluster cluster =
          directory.startCluster(
              ClusterOptions.ofZones(CallBenchmark.ZONE_COUNT).withJvmOptions(_ -> List.of()));
      CallReport report =
          benchmark.run(cluster, directory.getPath().resolve("wallets"), output::printProgress);
      output.printResult(report, report.toText());
    }
    return 0;
  }
}
