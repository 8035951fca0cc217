package io.nereid.cli;

import io.nereid.client.Connection;
import io.nereid.cluster.deploy.Deployment;
import io.nereid.cluster.operator.KeyReplacement;
import io.nereid.cluster.operator.ZoneMover;
import io.nereid.cluster.operator.ZoneOperator.KeyChange;
import io.nereid.runtime.config.Topology;
import io.nereid.runtime.net.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A rebuild and a key rotation are one procedure: a new key generation starts at a cut. */
@SuppressWarnings("NullAway.Init")
abstract class ReplaceKeyCommand implements Callable<Integer> {
  /** {@code nereid operator rebuild}. */
  @Command(
      name = "rebuild",
      description =
          "Restores zones from their watchtowers under new keys, and fences their old replicas.")
  static final class Rebuild extends ReplaceKeyCommand {
    @Override
    KeyChange getChange() {
      return noWait ? KeyChange.REVOCATION : KeyChange.REBUILD;
    }
  }

  /** {@code nereid operator rotate-key}. */
  @Command(
      name = "rotate-key",
      description = "Retires a zone's key and registers a new one, if the zone can resume at once.")
  static final class Rotate extends ReplaceKeyCommand {
    @Override
    KeyChange getChange() {
      return KeyChange.ROTATION;
    }
  }

  /** The zones whose keys are replaced. */
  static final class Selection {
    @Option(names = "--zone", split = ",", paramLabel = "ZONE", description = "Zone numbers.")
    List<Integer> zones = new ArrayList<>();

    @Option(
        names = "--server",
        paramLabel = "SERVER",
        description = "All unsealed zones of this server, for example server-3.")
    @Nullable String server;

    List<Integer> listZones(Topology topology, Deployment deployment) {
      if (server == null) {
        return zones;
      } else if (!topology.listServers().contains(server)) {
        throw new CommandException(
            "--server is '" + server + "', expected one of " + topology.listServers());
      }
      return KeyReplacement.listServerZones(
          topology, ZoneMover.findUnfinished(deployment).orElse(null), server);
    }
  }

  @Mixin Output output;
  @Mixin OperatorOptions options;

  @ArgGroup(multiplicity = "1")
  Selection selection;

  @Option(
      names = "--lost-watchtower",
      paramLabel = "NODE",
      description = "One of the zone's watchtowers whose disk is gone; its head is not awaited.")
  @Nullable String lostWatchtower;

  @Option(
      names = "--prepare",
      description = "Only write the next key's files, to copy them to the replicas' hosts first.")
  boolean prepareOnly;

  @Option(
      names = "--no-wait",
      description =
          "Return once the key is registered, without waiting for the zone's leader. A rebuild then does not check the replicas, and ignores a key that another command has prepared.")
  boolean noWait;

  @Option(names = "--timeout", defaultValue = "2m", description = "Default: ${DEFAULT-VALUE}.")
  Duration timeout;

  @Override
  public Integer call() {
    try (Connection connection = options.openConnection()) {
      KeyReplacement.Request request =
          new KeyReplacement.Request(
              getChange(),
              selection.listZones(connection.getNetwork().getTopology(), options.getDeployment()),
              lostWatchtower == null ? null : NodeId.parse(lostWatchtower),
              timeout);
      KeyReplacement replacement =
          new KeyReplacement(options.getDeployment(), connection, request, output::printProgress);
      if (options.isDryRun && !prepareOnly) {
        return options.printPlan(output, replacement.checkPlan());
      } else if (options.isDryRun) {
        return options.printPlan(output, "write the next keys of the zones " + request.zones());
      } else if (prepareOnly) {
        printResults(
            replacement.prepareKeys(),
            "Copy each file to its replica, then repeat this command without --prepare:\n",
            it -> "  " + String.join("\n  ", it.keyFiles()));
      } else {
        printResults(
            replacement.registerKeys(!noWait),
            "",
            it ->
                "Zone %d signs with the key of generation %d after block %d."
                    .formatted(it.zone(), it.generation(), it.cutHeight()));
      }
      return 0;
    }
  }

  abstract KeyChange getChange();

  private <T> void printResults(List<T> results, String heading, Function<T, String> formatResult) {
    output.printResult(
        selection.zones.size() == 1 ? results.getFirst() : Map.of("zones", results),
        results.stream().map(formatResult).collect(Collectors.joining("\n", heading, "")));
  }
}
