package io.nereid.cli;

import io.nereid.client.Connection;
import io.nereid.cluster.operator.AuditClient;
import io.nereid.protocol.core.SigningKey;
import io.nereid.protocol.evidence.TitleList;
import io.nereid.runtime.config.JsonFiles;
import io.nereid.runtime.config.KeyFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nereid operator export-titles}. */
@Command(
    name = "export-titles",
    description = "Saves every title of a zone's last checkpoint, for 'nereid audit --titles'.")
@SuppressWarnings("NullAway.Init")
final class ExportTitlesCommand implements Callable<Integer> {
  private record Result(int zone, long epoch, int titleCount) {}

  @Mixin Output output;
  @Mixin OperatorOptions options;

  @Option(names = "--zone", required = true, description = "The zone's number.")
  int zone;

  @Option(
      names = "--output",
      paramLabel = "FILE",
      required = true,
      description = "A new file. It discloses every balance of the zone.")
  Path outputFile;

  @Option(names = "--timeout", defaultValue = "1m", description = "Default: ${DEFAULT-VALUE}.")
  Duration timeout;

  @Override
  public Integer call() {
    if (Files.exists(outputFile)) {
      throw new CommandException("--output " + outputFile + " already exists");
    }
    SigningKey key = KeyFiles.read(options.getDeployment().getOperatorKeyFile());
    try (Connection connection = options.openConnection()) {
      TitleList list =
          connection.await(
              () -> new AuditClient(connection.getNetwork()).fetchTitles(zone, key, timeout));
      if (options.isDryRun) {
        return options.printPlan(
            output, "save " + list.leaves().size() + " titles to " + outputFile);
      }
      JsonFiles.writeSecret(outputFile, list);
      Result result = new Result(zone, list.getEpoch(), list.leaves().size());
      output.printResult(
          result,
          "Saved %d titles of zone %d at epoch %d."
              .formatted(result.titleCount, zone, result.epoch));
      return 0;
    }
  }
}
